# H27: a second loss of the store left its restore hanging

**Found by:** the first check of the promises.

**How it showed.** The [check of the promises](../reviews/promise-check-1.md) wiped the store three times in 17 s, once while a front was paused. Minutes later, every drain still failed.

**Cause.** To end a restore, a front waits for the others, in one generation of the store. When that generation was lost, it set its barrier again, in the same
generation, for ever. It did nothing else for the next restore meanwhile, and the paused front had kept all the others in that wait.

**Fix.** A wait that is tied to a generation ends with `ErrLost` when that is lost. The front then starts again in the new one.

**Test.** `TestTheWaitToAdoptEndsIfTheStoreIsLostAgain`, which was written first, and failed.

**Cost.** None.

**Review.** A second engineer wiped a lab's store three times, 4 s apart, with a front's daemon paused. Once that ran again, a drain succeeded, and no client was lost.
