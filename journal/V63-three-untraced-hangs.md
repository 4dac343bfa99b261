# V63: three hangs that were never traced (open)

**Found by:** earlier audits and checks, once each: [a moved, half-closed client](late-syn-acks.md) that hung; [one that got its bytes 122 s after a thaw](promise-check-6-review.md); [a drain of 102 s](T16-a-drain-outlasts-the-linger.md).

**Tried.** The audit's round in which the first showed, `overloaded-link`, ran with seeds 1 to 4: 12,750 connections, and 3,644 changes of sender. Nothing hung, and every round passed.
Each took under 55 s, where the drains alone took 184 s when it showed, so the runs were not as hard. The other two were not tried.

No cause is known, so there is no test.
