# M1: a cession filled the gate's map of flows, and ended the agent

**Found by:** a tester of the limits, on real fleets. The simulation with small maps found three ways in which the first drafts of the fix could wait for ever.

**How it showed.** A gateway with 540,000 clients was cut off for 5 s. On its return its agent ended with "no space left on device", and again at every start. Exactly 524,288 clients were answered.
One with 1,000 clients did the same after 100 s of 6,000 short requests a second.

**Cause.** A cession gave a route to every connection of every lost bucket in one step, and to every one that had lately ended. Only handoffs looked at the count of routes.
A new agent called the cession off, and then began it again. A successor had the same fault, since it gave a route to whatever a holder listed.

By reading, there was a second way to the same end. Until a fix of December 2024, Linux refused any write to a full trie, even to a key that it has. The core lets the maps of ended connections and of reserved tuples fill exactly, and then renews their entries.

**Fix.** Whatever gives a flow its first route asks `hasRoom` first, and a cession goes in parts. [The decision](../decisions/room-in-the-gate.md) has the options. `putInTrie` replaces an entry of a full trie in two steps where the kernel needs that.

**What the first fix hid.** With only that, the script of 1,000 clients passed, but its gateway never got a bucket back, and showed as down. A successor repeats each question every second, and takes only an answer to the latest.
The holder needed 10 µs for each of 400,000 flows, so it fell seconds behind, and no answer counted. We saw it only because we printed the status as the script ran.
A holder now lists about 4,096 flows between two ticks, and ignores the other questions. That keeps its answers fresh on a machine of any speed, and needs nothing of the successor. The gateway then had all its buckets back in 49 s, on a very busy host.

**Tests.** `budget_routes_test.go` has one for each path, and for a start from a full map. `TestFullMaps` and `TestTinyMaps` run the simulation with maps of a few routes.
`TestAGatewayWithMoreClientsThanRoutesComesBack` does it on a fleet, whose sabotaged agents have 128. `TestAnEntryOfAFullTrieCanBeReplaced` could fail only on such a kernel. Debian's 6.1 has the fix, so we have not seen it fail.

**Cost.** A gateway with over 62,000 routes to give takes one more review of the store for each further part. With 540,000 clients in 32,768 buckets, on a busy host, it had them all back 52 s after the cut healed, and lost nobody.
A handoff now counts the connections of those that are under way, so it is refused a little sooner near 400,000.

We also let the last build fill its map and end, and then started this one on that gate. It served all 540,000, and had every bucket back once its successor's agent was upgraded too.

**Left.** A successor of 6ddb613d asks no returning gateway for its lists. So beside one, a gateway that needs over 400,000 routes stays returning until that agent is upgraded. Its clients are served by the copies.
A handshake that was forgotten in a flood, and finishes after its bucket has left, is lost if all 524,288 routes are then in use. It cannot wait, since its socket is already made.
