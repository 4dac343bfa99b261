# V5e: `Retire` went on feeding a worker that cut its clients off

**Found by:** a tester of 9481d928, with a release whose handler panics on every resumed connection. `Retire` gave it all 4,000 clients, and returned nil. A drain stopped after 370.

**Cause.** Only drains looked at what had ended on arriving.

**The attempt,** [now undone](../patches/V5e-barring-a-worker.patch). A worker that has cut off 32 connections, and over half of those it was given, gets no more from a retiring one. A single loss does not stop that, since the old worker is usually about to be killed.
The tester's old worker now keeps 3,103, and its `Retire` fails at its deadline. They are saved only if it does not then exit.

**Test.** `TestARetiringWorkerStopsFeedingOneThatCutsMostClientsOff` is expected to fail.

**The fix lost clients,** a tester found: losses from long before barred a sound worker for good. The count now starts with each `Retire`.

**It lost more,** so it is undone. A new worker that could not resume for half a second was barred for that whole `Retire`. The old one then exited with all 4,000 clients, where 198 to 304 had been lost without the fix.
Nor did it save anybody from a release that stayed bad, since the old worker exits at its deadline.

**Left to try:** a bar that lapses, with a trial of one client; or lending the rest to another gateway.
