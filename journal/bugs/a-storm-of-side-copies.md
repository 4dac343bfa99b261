# A storm of side copies

**The problem.** In one schedule of the simulation a stale reset multiplied without end among three quiet owners of a bucket.
A side copy has no hops left. But if it reached a socket that it did not fit, it was copied like any other segment, and each new side copy was given a hop.

**The real gate did it too.** In `TestASideCopyIsNotCopiedAgain` two gateways have a socket on one tuple, and each takes the other for a second holder. Two resets had drawn 2,278 copies from one of them when we stopped it.

**The fix.** A packet with no hops left is not copied. Its maker sends one to every holder that it knows of, and the first copy of it was always dropped at the hop limit.
A side copy could have kept its own count of hops instead. That was not built: the count is what marks it, and among several holders it would still multiply for 32 rounds.
