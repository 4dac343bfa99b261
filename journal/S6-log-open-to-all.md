# S6: the log's port went round the proxy's secret

**How it showed.** Any local user read a private channel, forged a message and closed a connection.

**Cause.** The embedded NATS had no authentication.

**Fix.** A log that has `$RELAY_PROXY_SECRET` wants a token that is derived from it, which each proxy offers. One that has none refuses a public or
wildcard address. A stock NATS with `no_auth_user` refuses any token, so a client that is refused tries again with none.

Still open: a log on a private address that was never given the secret admits anybody, and warns. The guide of 0.1.0 set it up that way, and to refuse
would stop those fleets. `TestALogWithoutTheSecretIsClosedByProxiesThatHaveIt` shows it. Tidewater's backbone has no token, as its protocol has no
private topics.

**Tests.** `TestOnlyProxiesWithTheSecretReachTheLog`, `TestALogThatTheInternetMayReachNeedsAKey`, `TestALogWithATokenRefusesOthers`,
`TestTheSecretDoesNotKeepAProxyOutOfYourOwnNATS`.

**Cost.** Proxies must be upgraded before their log, and a new secret given to all at once. The token crosses the network unencrypted, as the messages
do.

**Review.** The case with no secret stays open: an honest proxy that has none looks just like a stranger, and to adopt the first token offered would lock out the rest of
a fleet that is being given its secret host by host. With no secret, the publish port admits every local user too.

New, and open as S6b: a proxy offers its token to whatever listens at the log's address (`TestAStrangerAtTheLogsAddressLearnsNoToken`). The log would have to prove
itself, and proxies to refuse one that does not, which again stops those fleets.
