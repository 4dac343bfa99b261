# R17: a roll filled gateways whose firewall stopped only their legs

**Found by:** a tester, whose patch loaded a rule that let only the host's own address call the backends.

**How it showed.** "Patched 3 of 3 hosts", exit 0, and 0 of 30 clients were answered.

**Cause.** The edge's checks leave from the host's own address, and legs from an egress address. A check cannot be a real leg just when it matters: a drained gateway owns no bucket, so no answer to an egress address would reach it.

**Fix.** The edge already asks the agent every 2 s whether its backends are allowed. The agent now also sends a SYN to each, from an egress address, on a raw socket. Unlike TCP, that reports a firewall's verdict.
The gate drops the SYN by its mark, so nothing leaves the host. A backend that is blocked is down and does not count as reached, so rolls, drains, loans and `status` all heed it by the rule that they had.

| option | verdict |
|---|---|
| Check by a real leg whenever the gateway has buckets | It sees the whole path, but only after the gateway has been filled. It would then lend its buckets, lose the means to check, and take them back. |
| Let a drained gateway send from another's bucket, and have that one listen | It needs a hole in the fence, which is what promises one sender. |
| Have a trial wait for the backend to answer each leg that has arrived | It sees the whole path, and costs only the first few clients. But one backend that is off would fail a sound drain, unless the source compares. Not built, and the best next step. |
| Use a port that no leg has, for the sake of connection tracking | Written first. But the agent keeps the egress addresses untracked, and a firewall may pass only the legs' ports. |

**Tests.** `TestARehearsalMeetsTheFirewallAndNeverLeaves`, in both families, and on a fleet `TestARollStopsAtAHostWhoseFirewallBlocksOnlyItsLegs`.

**Cost.** One raw socket and one SYN for each backend, at most once a second. A firewall that passed legs only by their mark, which no document names, would stop this SYN too.

**Still open,** as R17b: a fault on the way in, or beyond the host. An application that calls `relay.Dial` itself makes no checks at all.
