# S6: the log's port went round the proxy's secret

**Found by:** S6: the review of 10ca791. S6b: a reviewer of the fix.

**How it showed.** Any local user read a private channel, forged a message and closed a connection.

**Cause.** The embedded NATS had no authentication.

**First fix.** A log that has `$RELAY_PROXY_SECRET` wants a token that is derived from it, which each proxy offers. One that has none refuses a public or
wildcard address. A stock NATS with `no_auth_user` refuses any token, so a client that is refused tries again with none.

Left open then: a log on a private address that was never given the secret admits anybody, and warns. The guide of 0.1.0 set it up that way, and to refuse
would stop those fleets. See the last section. Tidewater's backbone has no token, as its protocol has no
private topics.

**Tests.** `TestOnlyProxiesWithTheSecretReachTheLog`, `TestALogThatTheInternetMayReachNeedsAKey`, `TestALogWithATokenRefusesOthers`,
`TestTheSecretDoesNotKeepAProxyOutOfYourOwnNATS`.

**Cost.** Proxies must be upgraded before their log, and a new secret given to all at once. The token crosses the network unencrypted, as the messages
do.

**Review.** The case with no secret stays open: an honest proxy that has none looks just like a stranger, and to adopt the first token offered would lock out the rest of
a fleet that is being given its secret host by host. With no secret, the publish port admits every local user too.

## An impostor (S6b)

A proxy offered its token to whatever listened at the log's address, and believed what that said.

**Fix.** The token is gone. The log and the proxy make a TLS session, and each proves the secret with an HMAC of that session (now `fanout/door`). The proxy goes first.
A key pair derived from the secret would have been shorter, but would give any caller something against which to try guesses. A proxy that has seen the proof once requires it from then on,
also after a restart, if it has a data directory, as under its unit.

**Tests.** `TestAStrangerAtTheLogsAddressLearnsNoToken`, `TestAProxyThatHasMetItsLogRefusesAnImpostor`, `TestAProofCanBeNeitherReflectedNorPassedOn`.

**Cost.** TLS on each link. An impostor gets one proof, against which it can try guesses, so the secret should be long. A log cannot go back to 0.1.0 under newer proxies without a step by the operator.

**Left open then.** A proxy that has never met its log. The guide gives it the same `--nats ADDRESS` and secret for a NATS of your own, which can prove nothing, so to refuse the impostor is to refuse those fleets.
Whatever the server says of itself, an impostor can say too.

## No secret

**Fix, for the default address.** On loopback the kernel says whose socket is calling. The log admits its own user, root and services' users, by the same rule as an agent's workers
(`TestALogWithNoSecretAdmitsOnlyServicesOnLoopback`). A socket that has been closed counts as nobody's, since the kernel may call it root's. The cost: a second proxy that runs as another login user needs a secret.
The publish port still takes any local user's calls, as the guide promises to a backend with no key; it lets nobody read.

**Left open then, on a private address.** A proxy with no secret holds nothing that a stranger lacks, so no rule admits one and not the other. Where the proxies have a secret and the log has not, it could adopt the first that
is proved to it. But a stranger could be first, and lock the fleet out; so would the first proxy to be given a secret, or a new one, which works today.

## Second review

A log and two proxies, under two users of the units' dynamic range and with a state directory each, were taken from 0.1.0 to this build one process at a time and back, with a secret and without. Streams missed nothing. systemd itself was not run.

- **Going back had no order without an outage.** Old proxies cannot join the new log, and new ones refused the old log until they were restarted, though the file had been removed. After that they never wrote it again.
  The file alone now decides, and each proof writes it (`TestAProofIsRequiredForAsLongAsItsFileIsThere`).
- **A kernel without `sock_diag` stopped a lone proxy,** whose log refused even itself. Such a log now warns and admits anybody, as before (`TestALogServesOnAKernelThatDoesNotSayWhoCalls`).
- **First contact is fixed on loopback.** A proxy that has the secret asks the kernel who has answered without proof, and refuses another login user (`TestANewProxyRefusesAStrangerOnLoopback`). The cost: a NATS of your own there must run as the proxy's user, root or a service's.
- **The fleet's certificates are no safe default,** by reading. The log's host need not be a member. A node's key opens every control port, so it must not go to a process that faces the internet. And an impostor would claim to be a NATS of your own, which has no such certificate.
- A lobby would not help the examples' logs: with no secret, a stranger leaves it by saying one line.

## Refusing what is unsafe

No rule can admit a proxy that has no secret and keep out a stranger. So those configurations are no longer the default.

**Fix.**

- A log on a private address does not start without the secret (`TestALogThatAnotherHostMayReachNeedsAKey`).
- A proxy that has the secret requires the proof from its first link (`TestANewProxyRefusesAnImpostor`). What its own flags say decides that, never what the server says: the guide's `--nats A,B,C` cannot be the embedded log, so such fleets need no step.
- A proxy with no secret also refuses another login user's listener on loopback (`TestANewProxyRefusesAStrangerOnLoopback`).
- `RELAY_PROXY_OPEN_LOG=yes` undoes the first two (`TestAProxyWithTheSecretUsesAnOpenLogOnlyIfItIsToldTo`, which replaces the test that wanted proxies to close their log). The lab sets it, since it shares Tidewater's log.
- A log with no door, as the examples' are, keeps a quarter of its connections free. Every 50 ms it hangs up on the newest from any address with over 64 (`TestAStrangerCannotFillTheLogWithConnections`).
  A flood that refills that quarter sooner delays a new worker, which keeps trying, and one from some 150 addresses can still keep it out. A lobby in front would be exact, and would copy every byte.

**Cost.** An upgrade from 0.1.0 has a step before it, unless the package makes it (see below). A NATS of your own on loopback must run as the proxy's user, root or a service's, now also with no secret.

**What is left.** The examples' logs have no key, and `lab/machines` starts their workers with none, so these hold nothing that a stranger lacks, nor the log anything that an impostor does.
`TestALogWithNoKeyRefusesStrangers` and `TestAProxyWithNoSecretRefusesAnImpostor` are expected to fail.

**Review of the refusals.** Real fleets of two earlier builds, with the secret nowhere, on the proxies or everywhere, were upgraded a process at a time, in both orders. Publishing stopped in 10 of the 12.
A refusal comes only after the old process has gone, and under the units a crash or a reboot is enough to bring it on. So it must fall on new fleets alone:

- A log that finds an earlier release's data stays open, until it has once run in another way (`TestAnOpenLogOfAnEarlierReleaseGoesOnUntilItHasHadAKey`).
- A proxy of 0.1.0 leaves nothing on disk, so its successor cannot tell an old log from an impostor. The package knows, and sets the variable (`TestOnlyAnUpgradeLetsProxiesUseAnOpenLog`). Such a proxy still requires the proof once it has seen it.

With both, 11 of the 12 never stop. Two things still do. A proxy with the secret that is upgraded by hand, without the variable, exits and says why; its siblings have its clients. And a log that has the secret refuses proxies of 0.1.0, which is the fix itself, so those go first.

**Review of the package,** with real dpkg and both releases' scripts, in twelve histories. If the operator deleted `proxy-defaults.env`, the next upgrade wrote it again with the setting, even in a fleet that was new.
A separate mark now says that it has been written (`TestAnUpgradeDoesNotOpenWhatTheOperatorHasClosed`). After a way back to 0.1.0 the package does not set it again, so keep the setting that the way back needs.

## A program's own log

**Fix.** `backbone.Start` now has the proxy's rules (`admit.go`; the kernel is asked by package `loopback`, which the door shares). On loopback it admits its own user, root and services.
Any other address is refused without `RequireToken`, `Behind` or `AdmitAnybody`. A client refuses another login user's listener on loopback, before it has sent its token. Both examples take a token from the environment.

**Found on the way.** An impostor that shut its own half after its greeting was not found among the established sockets, and so was believed, by proxies too. It could still read.

**Tests.** `TestALogWithNoKeyRefusesStrangers` has moved to `backbone` and lost its mark. Its stranger was the log's own user, who can read the log's files, and is now another.
Also `TestALogThatOtherHostsMayReachNeedsASecret` and `TestAClientSaysNothingToAStrangerOnLoopback`.

**Cost.** A program with an open log on a private address no longer starts until it chooses. One whose workers run as another login user needs a token on loopback too.

**What is left.** `lab/machines` starts Tidewater's backbone with no key, and its workers and proxies on other hosts with none. Any default that admits those admits a stranger, so Tidewater passes `AdmitAnybody` there, and warns.
`TestABackboneWithNoTokenRefusesStrangers` is expected to fail. To close it, those scripts must hand out a token, and the proxies must be able to send one.
A token does not prove the log to a client on another host (S6b). The proxy's door does. Moving that into `fanout` would cure it, and would make that module depend on the library's: that has not been tried.

## Review, and the door for every log

Each part of the last fix was undone, and its test failed. The changed tests were read, and are as strict: a stranger that is the log's own user can read its files anyway. Another user tried 8,400 times to publish, on IPv4, IPv6 and a mapped address: with a reset, a half-close, a bound device, or no `CONNECT`. None got in, and a service did. Two faults:

- **A program of 0.1.0 with a log on a private address no longer started,** though the proxy's was spared. Now a log that finds an earlier release's data stays open, and warns, until it has once run in another way (`TestAnOpenLogOfAnEarlierReleaseGoesOnUntilItHasBeenGuarded`).
- **A token did not let two login users share a log on loopback,** as we had said: the client refused the listener all the same. A secret does (`TestWithASecretALogOnLoopbackMayBeAnotherUsers`).

**Fix (S6b).** The door has moved to `fanout/door`, and `RequireSecret` and `Secret` replace the token, which no release had (`TestAClientWithASecretBelievesNoImpostor`, and `TestALogWithASecretRefusesOthers` for the token's test).
`fanout` has a copy of the lobby, which a test compares, so that it needs no other module of ours.

**Fix (S6).** Tidewater no longer asks for an open log (`TestABackboneThatOtherHostsMayReachNeedsASecret`). The exception is now the labs' addresses, which are set aside for tests, for any program (the next review undid that). So `lab/machines` is as it was, and so is what people run on a lab.

**Run with real processes.** The chat of 0.1.0, then its source with this library, then a secret, then none (refused), then 0.1.0 again. That source with a new log at a lab's address, and at another (refused). Tidewater's worker of 0.1.0 on a lab.
With a secret, a worker and a proxy joined during 24,000 silent calls from 2,000 addresses, for which the log held 526 descriptors. The worker refused a log of 0.1.0 at that address, and went on when its own was back. `lab/machines` itself was not run.

**Cost.** TLS and one more copy of each byte, with a secret. A fleet that takes one must restart its log and its workers together. A new log of an older program, on a real network, needs one more option.

**What is left has no fix.** A client with no secret sends the same bytes as a stranger on its host, from the same address, and a log with none says the same as an impostor. So to refuse the one is to refuse the other, and a lab's workers
and an upgraded fleet's must go on working. `lab/machines` does give its programs the node's certificate, but `relay lab` does not, and a worker of 0.1.0 would not show it. `TestALabsLogRefusesStrangers`, which replaces Tidewater's known test, is expected to fail.

## Review: an address does not make a lab

Real networks use 198.18.0.0/15, and people copy the addresses of examples. A new log there was open, though nobody had asked for that. So was one on all addresses, if the host's other links came up later.

**Fix.** The library knows no addresses. `relay lab` gives each node's `lo` the alias `relay-open-log`, which only root can do, and `backbone.Start` takes that for `AdmitAnybody`. A variable would not reach a program that came by `ip netns exec`.
The scripts of `lab/machines` set no alias, so Tidewater knows them itself, by `$FLEET/machines` and their subnet. `TestALogThatOtherHostsMayReachNeedsASecret`, with three more addresses, and `TestOnlyTheScriptsOfLabMachinesGetAnOpenLog` failed before. No lab starts without the alias.

**Cost.** Another program's new log on `lab/machines`, or on a lab that an older build has made, needs that alias or an option.

**Run.** The chat of 0.1.0, built with this library, on a node by `ip netns exec`, at its address and at all. The backbone's machine of `lab/machines`, alone, which took a publish call.
Tidewater's log on a private address, from 0.1.0 and from a later build, to this one, back and forward again: each time it served workers and proxies of all three builds.
With a secret, Tidewater's log and the proxy's served this build's proxies and that later build's. Tidewater's refused a proxy of 0.1.0, as it must.

**The copy of the lobby stays.** With an import instead, a program that uses `fanout` alone, from a checkout, no longer built: it could not find the library's module. The other way round, every daemon's module would require NATS's.

The changed tests were read. One had gone with no heir: that Tidewater hands its secret to its log. `TestABackboneWithASecretRefusesStrangers` has it again.

**Review of the alias.** Nothing was found. Both tests that demand a secret fail if the log is left open, and labs with a backbone start. The rest was read: the alias takes `CAP_NET_ADMIN` in that very namespace, and a failure to read it refuses the log.

**Closed later,** with [its cause](cause-4-a-log-taken-on-trust.md).
