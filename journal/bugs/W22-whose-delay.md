# W22: a drain charged clients with delays that were not theirs

**Found by:** the review of 10ca791, which reproduced a partly known issue.

**How it showed.** A drain cut off a response of `relayws.Config.Handler` after 15 s. Behind a full link it closed TLS handshakes.

**Cause.** All the time for which a handshake held up a drain counted against its client.

**Fix.** While the handler runs, only a wait for the client counts, in a write or for the body, and any progress starts the count again (`layer.Tab`). Nor does a wait count for output that this host has refused to send.
Linux adds a refused segment to `tcpi_bytes_sent` though the stream does not advance, and no client can cause that. Excusing all unacknowledged output would have let one vanished client fail a drain.

**Tests.** `TestADrainChargesAPageOnlyWithItsClientsDelay`, `TestOutputThatThisHostRefusesIsNotTheClientsDelay`.

**Cost.** Either can now hold a drain for the handshake's whole timeout, two minutes by default, so the drain may give up and have to be run again. A full link beyond the host still counts against the client.

**Review.** A second engineer tried to get a client excused by shutting its window, by shrinking it, and by a move with a backlog. Each was charged in full.
