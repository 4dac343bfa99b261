# E3 and E8: two of TCP's timers still end a connection that is made to wait (open)

**Found by:** a tester of 63ae1b46.

**E3.** With `tcp_retries2=5`, or a small `TCP_RTO_MAX_MS`, an agent that paused for 45 s in a handoff cost its slow readers their connections.
Linux gives up after `tcp_retries2` unanswered probes of a shut window, whatever the user timeout by which a freeze suspends the other timers. A probe counts whether it is lost or refused.

**E8.** A server with a `TCP_USER_TIMEOUT` of 10 s wrote while its gateway had no lease, and its sockets timed out. Plain Linux does the same in a cut.

**Options.** None was built.

| for | option | what is in its way |
|---|---|---|
| E3 | The gate answers each probe that it keeps in, with a shut window | Only an ACK resets the count, so this is the likely fix. But a thaw reads that count to know which sockets to revive, and whose user timeouts to keep suspended. It needs another sign first |
| E3 | Raise `tcp_retries2` in a freeze | That is the whole host's setting, and stays raised if the agent dies |
| E8 | The gate acknowledges what it keeps in | Those bytes would be lost |
| E8 | Suspend user timeouts while there is no lease | The agent has no socket outside a handoff, so each worker would have to be told, by an agent that may be stopped |

**Tests,** which are expected to fail: `TestALongFreezeOutlastsTheProbesOfAShutWindow`, `TestALapsedLeaseOutlastsAUserTimeout`.
