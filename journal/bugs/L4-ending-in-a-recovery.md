# L4: a connection that ended during a recovery lost its input

**Found by:** the review of 10ca791.

**How it showed.** A socket was suspended when its agent restarted, or when only its worker's link dropped. If the client then sent
bytes, saw them acknowledged, and closed or reset, no application read them.

**The causes.** After both FINs the agent thought that there was nothing to wake, and gave the socket back in repair mode, where it cannot be read.
And it took any socket with an error for one that had lost its handoff, so a client's reset drew `Release`.

**The fix.** A socket that has ended is woken like any other; `SO_PEERNAME` still gives its addresses. It is released only if an agent gave it up:
it was discarded, or it was destroyed while frozen. Before an agent destroys a socket that somebody holds, it notes the cookie in a pinned map, `destroyed`.

**What would not do.** "It has an error and is frozen" still loses the input of a socket that is reset while it waits, frozen, for its worker.
`SO_ERROR` tells a reset from a destruction, but clears the error, and the application would then see a clean end.

**Tests.** `TestInputSurvivesAResetDuringARecovery` (a dropped link, a frozen source, a dormant target, and the copy that a commit leaves) and
`TestInputSurvivesAFINDuringARecovery`, in `lab/test/crash`. In one run under load, with 527 dropped links among 181 moves, each of 49,095 acknowledged messages was read once.

**The cost.** One more lookup for each socket that is destroyed, and a map of 65,536 entries, about 4 MB.

**Review.** A copy that ended after its dump could not be destroyed by its addresses, so if the agent died between its commit and the discard, the input was read on both gateways.
Now the next agent notes each handoff that it finds committed, and releases its ended sockets, except those noted as left behind. A handoff that leaves none behind pays nothing.
`TestInputIsNotReadTwiceFromACopyThatEndedAfterItsDump` shows it.
