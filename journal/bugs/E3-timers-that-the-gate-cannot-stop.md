# E3: a long freeze used up the probes of a shut window

**Found by:** a tester of 63ae1b46.

**How it showed.** With `tcp_retries2=5`, or a small `TCP_RTO_MAX_MS`, an agent that paused for 45 s in a handoff cost its slow readers their connections.

**Cause.** Linux gives up after `tcp_retries2` unanswered probes, whatever the user timeout by which a freeze suspends the other timers. Only an ACK resets that count.

**Fix.** The gate answers each probe that it keeps in, in a freeze or without a lease: the window is still shut (`bpf/timers/stand_in.h`). It needs no agent. Two more inputs of the kind turned up:

- A socket with unsent data was [muted](K27-another-program-first.md), so its probes were counted and never reached the gate. That was so with an open window too, if nothing was in flight.
  Such a socket now gets a shut window instead. A target opens it again from the snapshot, and a thaw asks the client.
- A dormant socket had no user timeout, so `tcp_retries2` limited its retransmissions. It now has a suspended one.

A thaw used to read the count to know which sockets to revive. It now reads the backoff too.

| also weighed | why not |
|---|---|
| Raise `tcp_retries2` in a freeze | That is the whole host's setting, and stays raised if the agent dies |
| Mark the unsent data as sent, so that no probe is due | Linux marks all of it or none, and an abort would have to retransmit it |

**Tests.** `TestALongFreezeOutlastsTheProbesOfAShutWindow`, which moved to `datapath` since it needs a gate; `TestTheProbesOfAWaitingSocketReachItsFence`; `TestADormantSocketOutlastsTheRetriesOfItsHost`.

**Cost.** After an abort, a socket that had something unsent and nothing in flight waits a round trip. After a freeze of over half a second, a slow reader with a user timeout waits up to 3 s for its verdict.
