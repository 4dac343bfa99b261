# Tests that failed only sometimes

The suite must pass the first time. So we ran it over and over, several copies at once, at loads of 100 to 250 on 32 cores,
and traced each failure. Most were the system's. Four came from RTNL, the kernel's one lock for the links and routes of all
namespaces, which labs that start and stop can hold for a second.

| failure | cause | fix |
|---|---|---|
| A dead gateway's buckets were unserved for 20 s | The router read its route under RTNL in every round. See [the router](router.md). | A round does not wait for the answer. |
| A healthy gateway was shown as down | As far as we can tell, its status was over a second late. It read the TAP's drops under RTNL, which was then at its busiest. | It reads them from `/proc/net/dev`. |
| A new lab lost a packet | The kernel starts a link's queue in the background, under RTNL. | The lab waits for the carrier. |
| The same, for IPv6 | So too an address's local route, even with no DAD. With only the first fix, 4 stress runs of 4 failed. | It waits for that as well. Then 240 tests of 240 passed. |
| An agent with two spare descriptors never kept a worker's link | Each new link was asked for as many sockets as had broken the last. It got through by luck: six passes took 15 to 52 s. | For 10 s it borrows one at a time. 40 passes took 5 to 9 s. |
| A drain blamed the application for a socket that can never move | Two late yields in a row, of 20 to 40 ms, displaced the real reason. | It takes four. |

Four tests were themselves wrong. They are in [the list of changed tests](changed-tests.md).

The tests now run one lab for every four cores, not two.

## A drain that blamed its target for its own deadline

`TestEmptyBucketsStayIfTheOnlyTargetIsSick` once got "it did not answer in time" in place of the target's real trouble. A probe had seen the deadline pass before the context's
timer ran, so the drain took that round for a real one. The probe now waits for the timer (`TestAProbeThatTheDeadlineCutsShortEndsOnceTheDrainCanTell`).

## A read that hung at an urgent byte

`TestEveryStateSurvivesADrain` once waited 90 s for the bytes behind an urgent one, and then passed 42 times. Nothing in the dump could have lost them
without a trace, so we read `tcp_recvmsg`. At the urgent mark, with a signal pending, it says `EAGAIN` though it has data. Go signals its own threads, and its
poller reports each arrival only once. So that read waits until the client sends again, with or without a move.

The library now checks each `EAGAIN` with `poll`. That is one more system call for each wait, and came after the measurements in [targets.md](targets.md).
`TestASignalDoesNotHideWhatFollowsAnUrgentByte` failed within 100 rounds without it. That the one failure was this is inferred: it left no trace.

**`TestHTTP2WorksIsNamedAndMayBeAskedToLeave`** counted three connections in 4 runs of 3,830, on a busy machine. Go's client can put its first connection in the HTTP/1 pool late, hand it to the second
request when it is dead, and dial again. The test's client now has no such pool, and its checks are the same: no failure in 3,660 runs.
