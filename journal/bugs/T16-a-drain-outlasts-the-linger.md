# T16: an emulated drain outlasted a server's linger

**Found by:** a run of CI, on a host that emulates slowly. [T11](T11-two-tests-in-guests.md) had probably met it before.

In `TestUpgradingTheKernel`, one drain of the guest took 102 s, with 704 aborted handoffs. Most take under 15 s; why that one was so slow is not known. A half-closed client, which reads nothing during a move, was reset.

A closed connection waits one minute for a client that takes nothing (`Config.Linger`). With no move at all, such a client was reset in the same way. So the test demanded more than is promised.

Those clients now read a little every 45 s, which starts that minute again. Every byte is still demanded, and a client that has caught up before the move's end fails the test. A move of under 45 s is tested as before.

**What failed.** Second readers turned down two other ways. To excuse a late reset would excuse a faulty one too. To read everything at 50 s would hide a connection that never moves.
The third reader accepted this one, and named its gap: a connection that could move only once its client had read would now pass, unless its drain gave up first. The test logs each such read.
