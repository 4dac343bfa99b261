# W28: a dry run names a blocker that is none

**Open.** No fix has been tried.

**How it showed.** In [the second check of the promises](promise-check-2.md), with no fault and with clients coming and going, `relay drain gw2 --dry-run` exited 1: "no worker answers for 1 sockets".
The drain itself, three seconds later, took 0.2 s.

**Cause,** by reading. A connection that its worker closes is `unattended` until a sweep finds it gone, and `Inventory` counts every such socket. The code was the same at 10ca791.
The record does not say which socket it was.

**Test.** `TestAConnectionThatWasJustClosedIsNoBlockerInADryRun`, which is expected to fail.

**The fix to try.** Count only those that have been unattended for some seconds, or whose worker lost its link.
