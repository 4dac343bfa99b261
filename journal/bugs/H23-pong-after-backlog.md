# H23: a ping during a backlog got no pong

**Found by:** the review of 10ca791.

**Cause.** Behind 64 KiB of backlog a pong is left to the next write, so that pings cannot fill memory. A server with nothing more to say never made one.

**Fix.** The pong looks again every 100 ms. `TestAPingIsAnsweredOnceTheBacklogHasBeenSent` shows it. It costs a timer for each connection that is in that state.

**Review.** A second engineer pinged over TLS behind 7 MiB, both before and after a further move. The pong came.
