# V26: a server that closed on a move lost whole handoffs

**Found by:** a reader of [this journal](../decisions/awkward-servers.md).

**How it showed.** A server closed on `ErrMoving`. The drain stopped at the first report, but by then every connection of up to three handoffs had been asked, and was lost.

**Cause.** The first close is the only sign, and a handoff asks for all its connections at once.

**Fix.** Until its application has handed one connection off, a listener tells only one of a move (`internal/worker/trial.go`). The others' requests stay pending, and their clients are served as ever.
A `Handoff` releases them all, so a sound server's first handoff still moves whole. Each 250 ms with none admits twice as many again, so a stuck handler holds up no drain.

**What failed.** The first attempt declined the other requests. A healthy server's first handoff then moved one client, which failed users' own tests, and handlers that waited for one another hung.
This one's tester found that after one failure, connections that were nearly always in a `Stay` were never told again. And of a sound server's 200 Stays that ended together, as few as one began its move. So a release is now exempt.

**Tests.** In `trial_test.go`. `TestAServerThatClosesOnAMoveLosesOnlyOneClient` replaces an expected failure whose fake gateway had no worker in it.

**Cost.** A listener's first handoff takes its handlers' time to answer twice. If that passes 20 ms, its clients follow as stragglers. One run each, on a busy host:

| server | before | after |
|---|---|---|
| closes at once, with 2,000 clients | 18 lost | 1 |
| closes after 300 ms, with 1,000 | 180 lost | 3 |
| closes 990 of 1,000, under `--deadline 5s` | the other 10 moved, in 1.6 s | in 3.0 s |
| hands off after 100 ms, with 1,000 | drained in 25 s | 26 s |

**What no trial can do.** The first client is lost, since only its close shows the fault. And once one handler has passed, a faulty one beside it is found only in the handoffs under way, unless every connection moved by itself.
So is one whose connections were in a `Stay` (`TestAServerThatClosesAfterEachStayLosesOnlyOneClient`, expected to fail). Those losses are counted, and fail the drain.
