# Tests that failed only sometimes

The suite must pass the first time. So we ran it over and over, several copies at once, at loads of 100 to 250 on 32 cores,
and traced each failure. Most were the system's. Four came from RTNL, the kernel's one lock for the links and routes of all
namespaces, which labs that start and stop can hold for a second.

| failure | cause | fix |
|---|---|---|
| A dead gateway's buckets were unserved for 20 s | The router read its route under RTNL in every round. See [the router](../decisions/router.md). | A round does not wait for the answer. |
| A healthy gateway was shown as down | As far as we can tell, its status was over a second late. It read the TAP's drops under RTNL, which was then at its busiest. | It reads them from `/proc/net/dev`. |
| A new lab lost a packet | The kernel starts a link's queue in the background, under RTNL. | The lab waits for the carrier. |
| The same, for IPv6 | So too an address's local route, even with no DAD. With only the first fix, 4 stress runs of 4 failed. | It waits for that as well. Then 240 tests of 240 passed. |
| An agent with two spare descriptors never kept a worker's link | Each new link was asked for as many sockets as had broken the last. It got through by luck: six passes took 15 to 52 s. | For 10 s it borrows one at a time. 40 passes took 5 to 9 s. |
| A drain blamed the application for a socket that can never move | Two late yields in a row, of 20 to 40 ms, displaced the real reason. | It takes four. |

Four tests were themselves wrong. They are in [the list of changed tests](../reviews/changed-tests.md).

The tests now run one lab for every four cores, not two.

## A drain that blamed its target for its own deadline

`TestEmptyBucketsStayIfTheOnlyTargetIsSick` once got "it did not answer in time" in place of the target's real trouble. A probe had seen the deadline pass before the context's
timer ran, so the drain took that round for a real one. The probe now waits for the timer (`TestAProbeThatTheDeadlineCutsShortEndsOnceTheDrainCanTell`).

## A read that hung at an urgent byte

`TestEveryStateSurvivesADrain` once waited 90 s for the bytes behind an urgent one, and then passed 42 times. Nothing in the dump could have lost them
without a trace, so we read `tcp_recvmsg`. At the urgent mark, with a signal pending, it says `EAGAIN` though it has data. Go signals its own threads, and its
poller reports each arrival only once. So that read waits until the client sends again, with or without a move.

The library now checks each `EAGAIN` with `poll`. That is one more system call for each wait, and came after the measurements in [targets.md](../measurements/targets.md).
`TestASignalDoesNotHideWhatFollowsAnUrgentByte` failed within 100 rounds without it. That the one failure was this is inferred: it left no trace.

**`TestHTTP2WorksIsNamedAndMayBeAskedToLeave`** counted three connections in 4 runs of 3,830, on a busy machine. Go's client can put its first connection in the HTTP/1 pool late, hand it to the second
request when it is dead, and dial again. The test's client now has no such pool, and its checks are the same: no failure in 3,660 runs.

## A trap that another handoff sprang

`TestAWorkerThatCrashesWithADormantSocket` once found its client alive, though it had killed the worker "after the commit". The crash tests were written when one handoff took all
their clients. Now two or three run at once, and one may carry nobody. Another had reached its activation while the doomed worker was still adopting. That one's handoff aborted, and its client rightly survived.

| option | with the worker's first adoption held up for 150 ms |
|---|---|
| as it was: look for the socket on the target | 11 of 12 runs failed |
| look at the gate's record too, and drain again if it is wrong | Not built. The record is the same before the vote and after it. |
| **the trap waits for a handoff that carries a connection to a given port** | 0 of 12 failed |

The trap also says which connections it caught. Two tests had taken every socket on the target for a committed one. Three fallbacks for a late worker could go.

## Reboots that outlast a successor

Three tests assumed that a gateway reboots before the fleet acts on its silence. After 3 s the holders of stragglers inherit its buckets. In two tests their workers are stopped on purpose, so the
first 64 new clients waited for them until the test gave up. We first blamed the load, but the log had exactly 64 more stragglers. Those tests now see the buckets to the rebooted gateway first.
In the third, a holder was declared dead after 5 s, and so never made the report at which its owner was to crash. It now has a long grace period.

To look for more, we ran the crash, pairs, endings, tcp, egress and known suites with random delays: up to 130 ms on workers' links, 70 ms in `Handoff`, 150 ms before an agent's message, and 7 s before a reboot.

## The quiet fleets, with RTNL full

Two copies of the quiet suites at once, at a load of 900, failed 50 tests. Nearly all came from RTNL, on which a call waited up to 4 s.

| failure | cause | fix |
|---|---|---|
| A finished drain could not reach its agent; a roll took gateways for absent | `Describe` listed addresses with package `net`, under RTNL. In one sample, that or a list of all families took up to 1.7 s, and a list of one family 0.5 ms. | `nic.Addrs` lists one family at a time. No test holds the lock, so none fails without it. |
| After a wipe, a drain said that there was no other gateway (1 of 24) | It read the members between a restoring's first write and its second. | It waits for a list that has somebody. |
| A rebooted gateway's clients were not reset (2 of 2) | Three were killed in turn, and the third succeeded the first before it died. Silence was right. | The rig silences them all first. |
| One of three keepalived masters could not be drained (2 of 2) | Each claims the VIPs every 5 s. One that does so just after the others is never idle for 0.5 s. Forced 0.3 s after them it failed 2 of 2, and at 1.4 s 0 of 2. | The test staggers them, and the case is in the limits. The front could mute its claims, but nothing shows that the router reaches another master. |
| A worker outlived its replacement (1 of 15) | Its ID had been reused, as far as we can tell. | The tests hold pidfds. |
| A daemon was not ready in 20 s, or a set-up in 8 s | A start makes many calls under RTNL. | Tests give a restart a minute. That set-up holds other labs back, and is repeated if it was slow. Repeating alone was not enough: 8 tries in a row failed once. |

Wrong guesses: that the stores' syncs stall on a shared disk (9 ms at worst), and that tests starve because they share a scheduling group (0.16 ms a slice, against 0.10).

`TestAFleetRestoresAWipedStore` has little to spare. Its drain ended 2.0 to 3.6 s after the store's return, and may take 4.
