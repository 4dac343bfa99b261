# H24: the Python worker stalled its clients while the agent was paused

**Found by:** the review of 10ca791.

**How it showed.** With 500 clients and an agent that read nothing, a client spent most of its time in waits of a second.

**Cause.** The worker has one thread, and a send on the link waited up to a second. It then dropped the link, made a new one, and filled that too.

**Fix.** The link never waits. Messages queue, up to 256 MiB as in Go, and go out when there is room.

**Test.** `TestAnAgentThatDoesNotReadHoldsUpNoClient`.

**On the way.** The queue first duplicated descriptors, which a worker near its limit could not have done for a greeting. It now only keeps them open.

**Cost.** The queue's memory, and about 30 lines of the example.

**Review.** 4,500 clients came, and most went, while the agent read nothing, read 7 bytes at a time, or hung up on a full queue. No answer took over 13 ms, and no descriptor leaked.
