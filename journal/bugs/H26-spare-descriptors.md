# H26: a worker with no descriptor left could not be drained

**Found by:** the review of 10ca791.

**How it showed.** A worker had spent most of its descriptors on other things, and clients had taken the rest. Not one connection moved.

**Cause.** Lending a socket duplicates its descriptor, and accepting took each one that came free.

**Fix.** A listener keeps 16 spares, and duplicates onto one with `dup3`, so nobody can take its place meanwhile. They are refilled before any accept. `TestAWorkerWithNoDescriptorLeftCanStillLend` shows it.

**Cost.** 16 descriptors for each listener. How fast an agent asks again for connections that were declined is unchanged.

**Review.** A second engineer found that moves which failed used the spares up, and that the rest of the process could then take their places. They are now refilled when a socket comes back too, and the test makes 20 such moves.
