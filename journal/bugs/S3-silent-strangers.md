# S3: strangers used up descriptors

**Found by:** S3: the review of 10ca791. S3b: a reviewer of the fix.

**How it showed.** 9,000 silent connections made a store exit, or left an agent unable to drain. 2,000 half-sent hellos cost an agent 260 MB.

**Cause.** Nothing bounded unfinished TLS handshakes, and gRPC gave each two minutes. The store took a failure to check its seal for fatal.
The metrics' ports were bounded, but by making the newest caller wait, so 32 silent ones kept health checks out.

**Fix.** One `lobby` for the agent's, the front's and the store's ports: 512 handshakes, each of 10 s and 32 KiB. When it is full, the oldest from the address with
the most is closed, and addresses from which members have called are spared. The metrics use one of 32. There, only the first in line books a turn, since
a flood of abandoned bookings ran the limiter into debt. A seal that cannot be written is a warning.

**Tests.** `TestSilentStrangersKeepNoMemberOutAndTakeFewDescriptors` fails without the fix. Those in `internal/lobby` have the rules.

**Not chosen.** Freeing a seat in `VerifyConnection`. That runs before the caller has proved that it has the key.

**Cost.** If over 512 members call one node in the same instant, some must call again. A chain of certificates must fit in about 30 KiB.
A flood from a member's own address, or from over 512 addresses before a member's first call, can still displace it if it is faster than a handshake.

**Review.** The proxy's ports for metrics and publishing had no bound, and took the descriptors of its clients. They now have lobbies, of 32 and 1,024, and 16 KiB for a head.
A connection gives up its seat with its first request that may publish. `TestStrangersTakeFewOfAProxysDescriptorsAndKeepNoPublisherOut` fails without that.

**Second review.** With no key, one request let any number of callers stay. Nobody gives up a seat now without the key, and there are 2,048
(`TestPublishersWithNoKeyTakeFewOfAProxysDescriptors`). A keyless publisher with more connections than that sees its oldest closed.
Silent callers at the log's port took every descriptor of a proxy that embeds it, and its new clients hung. The log now takes half at most.
But NATS has no lobby, and refused the newest, which might be a proxy.

**S3b.** So the proxies' NATS no longer listens. Package `door` does, with a lobby, and joins those whom it admits to NATS in memory. `TestSilentCallersAtTheLogKeepNobodyOut` checks that
with a secret and without. It costs a copy of each byte, which did not show in the rate of publishing: 36,000 to 51,000 a second on a busy machine, with the door or without. A caller that says a line to a log with no secret is a member, for all that anybody can tell (S6).
Tidewater's backbone, an example with no secret, still lets NATS listen.

**Review of S3b, by running.** 2,000 callers, from one address or from 2,000, stayed silent or stopped inside a TLS hello. The log kept 512, and each of 20 members got in meanwhile, with a secret or, against silence, with none.
