# J10: after a restart in turn, an edge refused clients at 60% of its host's limit

**Found by:** a tester, a model, following the guide's upgrade on the real programs.

**How it showed.** Each host had two edges with `max-connections: 300`. After they were restarted in turn, one had 350 pairs and the other none. Then 22 of 40 new clients were reset.

**Cause.** A process that stops gives its pairs to the other, and nothing gave any back. New clients are shared by hash, whatever each has.

**Fix.** An edge tells its agent when a listener is within an eighth of its limit, until it is a quarter below. The agent then passes some of its pairs to a worker that has fewer, by the transfer that a retirement uses (`workers_relief.go`).
The same case now ends with 179 and 178 pairs on one host, and 182 and 181 on the other, and all 40 are served. It also covers a process that a drain or the hash has filled.

The other process may be a new release, and nobody has asked for this move. So it begins with one pair, widens only after that one's trial, and gives no more to a worker that has cut one off.
It hurries no handshake, waits for handoffs and their trials, and leaves no count of tries that would slow a later drain.

| option | why not |
|---|---|
| Count the limit over the host | Each process would need the others' counts, exactly, or the host passes the sum. One process would still have all the work |
| Leave inherited pairs out of the count | The limit would no longer bound anything after a restart |
| Steer new clients away from a full process | The agent's program names a listener by its place in the kernel's list, which the agent cannot read |
| Pass on only the client that would be refused | Each costs a transfer, and on a full host it would wait for one before its reset |
| Even out every port's workers, crowded or not | It would move the clients of every server at each restart, for no gain to most |

**Wrong guess.** The first version gave each batch to whichever worker had the fewest. With two new ones it alternated, began a new trial each time, and so never learned of a bad release. It now stays with one until its trial is over.

**A bug that it caused.** A tester, a model, started a second edge with a wrong backend beside one that had 270 idle HTTP clients. It was given 73, and each got a 503 for its next request. The trial saw nothing, since none spoke in it.
A taker must now have said that it reaches whatever the crowded one does.
**J10b is open:** a backend that accepts connections and fails `check-http` counts as reached, so the same tester's 73 clients got its 500s. We kept the fix, since J10 followed every restart in turn near the limit, and this needs a bad backend too.

**Tests.** `workers_relief_test.go`, and `TestAnEdgeAtItsLimitPassesPairsToAnotherOfItsHost` on a fleet.
The simulation's workers are never crowded. With every other one made so by a patch, 5,000 schedules had 1,228 such transfers, and broke no rule.

**Cost.** A field in the worker protocol, which an older agent ignores. Pairs of a crowded edge pause once, as in a restart. The first trial takes a second, and a process that is already past its limit refuses its share until enough have left.
A release that cuts arrivals off, and keeps restarting, costs one client at each start.
A process that has no `max-connections`, and is short only of descriptors, is not relieved.
