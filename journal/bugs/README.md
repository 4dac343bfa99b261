# The bugs

Each entry says how a bug showed, and what its cause, its fix and its test are. Those that are still open are among the [known issues](../../docs/known-issues.md).

<!-- Written by scripts/index-journal.sh. -->

- [A1c: Tidewater reset a dismissed subscriber that was still reading](A1c-a-dismissed-reader.md)
- [A1: a closed connection swallowed its input for a minute](A1-input-after-close.md)
- [A2: a move left holes in a stream behind middleware whose Flush does nothing](A2-a-flush-that-does-nothing.md)
- [A3: cut downloads ended cleanly](A3-a-crash-after-the-vote.md)
- [A4: the library's own `SO_LINGER` came back as the application's](A4-a-linger-that-came-back.md)
- [A5: the chat dropped lines while its log was paused](A5-the-chat-gave-up-on-its-log.md)
- [A6: a client that nobody had served arrived as `Resumed`](A6-resumed-but-never-served.md)
- [A7: a connection moved into another service on its port](A7-another-service-on-the-port.md)
- [A8: a target with no TLS took TLS connections](A8-a-target-without-the-layer.md)
- [A9: a moved WebSocket got another route's handler](A9-two-upgraders.md)
- [A10: the next host's page was written into a stream](A10-a-page-in-a-stream.md)
- [A11: a parked write that failed had sent a part](A11-a-parked-write-in-part.md)
- [A12: a PUB was sequenced twice after a long handoff](A12-a-pub-twice-after-a-long-handoff.md)
- [A13: a move's own flush closed streams](A13-a-moves-own-flush.md)
- [A14: Gin's streams panicked under Resumable](A14-resumable-hid-methods.md)
- [A15: a handler that said "chunked" pinned its stream](A15-a-chunked-header-pinned-a-stream.md)
- [A16: a page was cut while its client was reading](A16-a-page-was-cut.md)
- [B1: a host that is cut off spins in its kernel](B1-a-cut-host-spins.md)
- [B3, B4: a client's place in the edge includes its leg](B3-B4-a-place-includes-the-leg.md)
- [B5: a backend's last words were lost in the dial](B5-last-words-in-the-dial.md)
- [B6, B7: a pair's sockets need their options from the first segment](B6-B7-options-from-the-first-segment.md)
- [B9: a reload that narrowed `listen` reset handshakes](B9-a-reload-that-narrows.md)
- [B10: a reload accepted a backend that the agent does not allow](B10-a-backend-that-is-not-allowed.md)
- [B11: a ticket resumed under another server name](B11-a-ticket-has-a-name.md)
- [B12: a changed `backend-ca` was not read](B12-every-file-is-followed.md)
- [B13: a leg that was routed by another link could pass the fence](B13-a-leg-by-another-link.md)
- [B14 to B18: legs left from the host though a tuple could be had](B14-legs-from-the-host.md)
- [B19: `--evict` left a pair whose backend was not reading](B19-evicting-a-stalled-pair.md)
- [B20: restarting one of two proxies dropped a few publish calls](B20-a-restart-drops-publish-calls.md)
- [D1: IDs that differed in white space made one message](D1-an-id-is-any-bytes.md)
- [D2: a router's start shrank the log](D2-a-routers-start-shrank-the-log.md)
- [D3: a backup was believed after an empty start](D3-a-backup-after-a-loss.md)
- [D4: a second member moved a running one's data away](D4-two-members-in-one-directory.md)
- [D5: `certs`, `setup` and `join` exited 0 with nothing synced](D5-nothing-was-synced.md)
- [D6: nobody was told when the log lost its only file of messages](D6-the-only-file-of-messages.md)
- [D7: a removed front came back after a wipe](D7-a-removed-front-returns.md)
- [D8: a drained front stayed `draining` after a wipe](D8-a-drained-front-after-a-wipe.md)
- [D9: the log did not start with a much smaller retention](D9-a-smaller-retention.md)
- [E1: with Fast Open, two gateways served one request](E1-fast-open.md)
- [E3: a long freeze used up the probes of a shut window](E3-timers-that-the-gate-cannot-stop.md)
- [E4 and V30: a pulled cable ended idle and new connections](E4-a-pulled-cable.md)
- [E5: a move that was run again said that nothing remained](E5-a-move-that-is-run-again.md)
- [E6: two rebalances at once overshot](E6-two-rebalances.md)
- [E7: a target that listened at fewer VIPs passed for a whole one](E7-a-target-at-fewer-vips.md)
- [E8: a user timeout ran on while the gateway had no lease](E8-a-timeout-without-a-lease.md)
- [E9: each move took 12 bytes off a client's segments](E9-moves-shrank-the-segment.md)
- [E10: a connection got another listener's options at its second move](E10-options-at-the-second-move.md)
- [E11: an interrupted list of links or addresses was an error](E11-an-interrupted-dump.md)
- [E12: the kernel's list of sockets could skip one](E12-a-list-that-skips.md)
- [E13: a leg that left by another link was not fenced](E13-legs-by-another-link.md)
- [E14: a full link ended legs, and so reset their clients](E14-legs-that-starved.md)
- [ExportKeyingMaterial panicked under relayhttp](ExportKeyingMaterial-panicked.md)
- [F3d: output waited after a lull, while a front was off](F3d-output-waits-after-a-lull.md)
- [F3g: a drained survivor reset nobody](F3g-only-drained-survivors.md)
- [F3m: nobody told a gateway that died while it was missing](F3m-dead-while-missing.md)
- [F3r: the resets of a very large gateway](F3r-resets-of-a-very-large-gateway.md)
- [F3s: a client missed its reset when two dead gateways might have had it](F3s-two-holders.md)
- [F3t: resets come late when two fronts go off in turn](F3t-two-fronts-in-turn.md)
- [G1: a proxy that stopped cut transfers, gave up ends (V9), and was killed by its unit (V4)](G1-a-stop-that-owes-something.md)
- [G3: deadlines counted the proxy's pause, and ended uploads that were moving (V20)](G3-deadlines-and-a-pause.md)
- [G4: a stop hung up on publish calls](G4-a-stop-cuts-publish-calls.md)
- [G5b: an update came before the older snapshot of a channel that the client had](G5b-an-update-before-its-snapshot.md)
- [G5: a snapshot was out of order with its channel](G5-a-snapshot-out-of-place.md)
- [G6: a publish call was given up while it was succeeding](G6-a-publish-call-given-up.md)
- [G7: the backend's early 413 became a 502](G7-an-early-refusal.md)
- [G9: a client could leave the path in `--backend`](G9-leaving-the-backends-path.md)
- [G10: headers for the proxy reached the client](G10-private-headers.md)
- [G11b: SIGHUP, or the end of the log's reader, killed a daemon](G11b-a-hangup-ends-a-daemon.md)
- [G11: SIGHUP killed the proxy](G11-sighup.md)
- [G12b: SIGHUP or a closed log ended Tidewater](G12b-the-examples-and-signals.md)
- [G12: SIGPIPE killed the proxy](G12-sigpipe.md)
- [G14: a client that was waiting for the backend got no keep-alives, and no pongs (G15)](G14-keep-alives-and-pongs.md)
- [G16: a client that closed while the log was away missed its last messages](G16-a-close-while-the-log-is-away.md)
- [G17b: a channel outlasted its `unsubscribe` in a long answer](G17b-an-unsubscribe-in-a-long-answer.md)
- [G17: an answer of over 4 MiB was dropped](G17-a-long-answer.md)
- [G18: a keep-alive that a stopping backend drops closes its client](G18-a-dropped-keep-alive.md)
- [G19: the proxy cut a steady reader, and downloads that met a short cut](G19-a-minute-is-no-stall.md)
- [G20: a short pause closed the fast readers of a busy channel](G20-a-short-pause.md)
- [G21: a half-written chain replaced a good certificate](G21-a-half-written-chain.md)
- [G22: on an older NATS, full disks erased the log](G22-full-disks-on-an-older-nats.md)
- [G23: the log discarded most of its retention if its oldest messages were its largest](G23-a-trim-below-the-retention.md)
- [G24: older updates followed a snapshot that was asked for while the log was cut off](G24-a-snapshot-in-a-cut.md)
- [G25: a prompt reply overtook what its handler had published](G25-a-prompt-reply.md)
- [G26: a client that outlasted a log was given a gap](G26-an-old-logs-number.md)
- [G27: a close frame that followed a message was not answered while the backend was away](G27-a-close-behind-a-message.md)
- [G28: `log_up` was 1 while every publish call got 503](G28-a-full-log-was-up.md)
- [G29: the time for a request's head counted a cut, and could end as one arrived](G29-the-time-for-a-head.md)
- [G30: a half-closed WebSocket got 1000 without its replies](G30-a-clean-close-without-replies.md)
- [G31: a NATS member that lost power got clients closed](G31-a-silent-member.md)
- [G33: a backend gets messages after a gap, if it dies in its answer](G33-a-gap-after-a-cut-answer.md)
- [G34: a WebSocket that half-closes gets 1000 without all its messages](G34-a-half-closed-subscriber.md)
- [H1b: a drain left a port unserved](H1b-a-port-left-unserved.md)
- [H1c: a worker that was full seemed to have room](H1c-full-of-local-connections.md)
- [H1: one sick gateway failed every other's drain](H1-a-sick-target.md)
- [H2b, H2c: a target that stays away](H2c-a-target-that-stays-away.md)
- [H2: a target that died in a drain failed it](H2-a-target-that-dies.md)
- [H3: after a cut, subscribers heard nothing for minutes](H3-one-reader.md)
- [H4: a gateway with no worker kept its new clients](H4-a-gateway-with-no-worker.md)
- [H5: a front took another's name](H5-two-fronts-one-name.md)
- [H6: a restart with a wrong setting took the gate down](H6-a-wrong-setting.md)
- [H7c: a master's claim of the VIPs waited for RTNL](H7c-a-claim-that-waited.md)
- [H7: under keepalived, a host that was cut from its peers took the VIP](H7-cut-host-takes-the-vip.md)
- [H8: a target that failed before its vote froze a follow-up's clients](H8-a-follow-up-before-its-vote.md)
- [H9: the store hung without a majority](H9-store-hangs.md)
- [H10: a stale memory brought back a removed gateway](H10-stale-memory-of-a-member.md)
- [H11: a daemon that kept restarting blocked failover](H11-daemons-that-keep-restarting.md)
- [H12f: a second loss had its floor below a lost claim](H12f-a-floor-below-a-lost-claim.md)
- [H12: a front without its daemon sent new clients to a dead gateway](H12-a-front-without-its-daemon.md)
- [H12: a gateway that went with the store's contents got no successor](H12-a-gateway-that-goes-with-the-store.md)
- [H13: a drain did not name the stopped worker that blocked it](H13-naming-a-stopped-worker.md)
- [H14: a connection with over 32 MiB queued never moved](H14-a-big-ticket.md)
- [H15: a drain failed though every download was whole](H15-finished-downloads.md)
- [H16: the log stayed broken after its disk was full](H16-log-disk-full.md)
- [H17: the fronts' daemons exited after 8,192 removals](H17-thousands-of-removals.md)
- [H18: sockets that were removed](H18-lost-sockets.md)
- [H19: systemd gave up on the proxy](H19-start-limit.md)
- [H20: a front stayed on standby after its link's MAC address changed](H20-new-mac-address.md)
- [H21: under fq, a slowly paced connection never moved](H21-paced-under-fq.md)
- [H22: a move forgot the segment size that probing had found](H22-probed-segment-size.md)
- [H23: a ping during a backlog got no pong](H23-pong-after-backlog.md)
- [H24: the Python worker stalled its clients while the agent was paused](H24-python-waits-for-its-agent.md)
- [H25: a data race as the agent stopped](H25-counters-at-a-stop.md)
- [H26: a worker with no descriptor left could not be drained](H26-spare-descriptors.md)
- [H27: a second loss of the store left its restore hanging](H27-a-second-loss.md)
- [H28: on Linux 6.1, a replay could drop held packets](H28-a-replay-overflows-the-backlog.md)
- [H29b: an offer that never fits](H29b-an-offer-that-never-fits.md)
- [H29c: what an agent's budget of descriptors left out](H29c-what-the-budget-left-out.md)
- [H29: an agent with few descriptors refused every handoff](H29-the-agents-own-descriptors.md)
- [H30: a dead gateway's client lost its tries to a roll](H30-a-lost-try.md)
- [H31: a successor went on giving buckets back to a dead gateway](H31-owed-to-the-dead.md)
- [H40: a store at rest seemed to have gone silent](H40-a-store-at-rest.md)
- [H50b: a finished download is blamed for its watcher (open)](H50b-a-watcher-takes-the-token.md)
- [H50: a drain failed because downloads were in their last piece](H50-the-last-piece.md)
- [H51: unencrypted HTTP/2 got no GOAWAY](H51-no-goaway-without-tls.md)
- [H52: all that was written on a hijacked GET was kept](H52-a-hijackers-output-was-kept.md)
- [H60: a seal outlived its handshake](H60-a-seal-outlived-its-handshake.md)
- [H61: a gate drops the copies of a successor that it has never heard of](H61-a-successor-that-is-a-stranger.md)
- [H62: nobody told a front without its daemon, if its teller had rebooted too](H62-a-teller-that-reboots.md)
- [H63: fronts without the store sent new clients to a dead gateway](H63-a-front-without-the-store.md)
- [H64: a new gateway asks no lease of a front that it has never heard from](H64-a-front-that-a-gate-never-met.md)
- [H65: a backend that hung during a large upload was never timed out](H65-a-backend-that-hangs-in-an-upload.md)
- [H66: one of several keepalived masters could not be drained](H66-a-master-that-claims-last.md)
- [H68: a drain gave up by a list of gateways that was 6 s old](H68-a-stale-list-of-targets.md)
- [J1b: a response with no length passes for whole though its backend died in it](J1b-a-response-with-no-marked-end.md)
- [J1: an answer that was cut between two events left a silent gap](J1-an-answer-with-no-marked-end.md)
- [J2: a backend's crash dropped messages that had never been sent to it](J2-later-messages-after-a-crash.md)
- [J3b: `--evict` gave up what a server on an open port had yet to read](J3b-evicting-an-open-ports-last-input.md)
- [J3: `--evict` dropped a stream that its client had ended](J3-evicting-an-ended-stream.md)
- [J4: a half-closed subscriber was closed by its backend's restart](J4-a-half-close-in-a-restart.md)
- [J5: a subscriber heard nothing while it waited for a turn](J5-waiting-for-a-turn.md)
- [J6: a reply overtook publications while the log was away](J6-a-reply-in-the-logs-outage.md)
- [J7 and J8: a cut counted as idle](J7-a-cut-counted-as-idle.md)
- [J9: a client that had half-closed escaped the limits](J9-a-closed-pair-escaped-the-limits.md)
- [J10: after a restart in turn, an edge refused clients at 60% of its host's limit](J10-a-restart-in-turn-refused-clients.md)
- [J11: a failed look-up found another domain's host](J11-a-failed-look-up-found-another-domain.md)
- [J12: a name with both families was never read again](J12-a-dual-stack-name-was-never-followed.md)
- [J13: one refused query dropped a family's addresses](J13-a-refused-query-dropped-a-family.md)
- [J14: a reload was applied before its name had an address](J14-a-reload-outran-a-slow-look-up.md)
- [J15: a reload forgot a name while DNS was down](J15-a-reload-forgot-a-name.md)
- [J16: a healthy gRPC backend was marked down](J16-a-healthy-grpc-backend-was-down.md)
- [J17: a backend took clients before its first check](J17-an-unchecked-backend-took-new-clients.md)
- [J18: reloads kept a failed backend up](J18-reloads-kept-a-failed-backend-up.md)
- [J19: one passed check brought a backend back](J19-one-passed-check-brought-a-backend-back.md)
- [J20: reloads hurried a retirement](J20-reloads-hurried-a-retirement.md)
- [J21: a reload began the round again](J21-a-reload-began-the-round-again.md)
- [J22: a removed listener forgot its idle timeout and its routes](J22-a-removed-listener-forgot-its-rules.md)
- [J23: retiring a name missed its former address](J23-retiring-a-name-missed-its-former-address.md)
- [J24: a reload without the agent took a forbidden backend](J24-a-reload-without-the-agent-went-unchecked.md)
- [J25: a name moved to an address that is not allowed](J25-a-name-moved-out-of-the-allowed.md)
- [J26: a renewal was served before it was valid](J26-a-renewal-was-served-before-it-was-valid.md)
- [J27: a limit with a leading zero was octal](J27-a-leading-zero-was-octal.md)
- [J40: the `Connection: close` that the edge adds changes what a backend does](J40-connection-close-changes-the-backend.md)
- [J42: a reload that widens a listener resets a few handshakes](J42-a-wider-listener-resets-handshakes.md)
- [K12: a lost roll was not given its own timeout](K12-a-lost-rolls-timeout.md)
- [K13: a move restarted a `PUB`'s retries](K13-pub-retries.md)
- [K14: idle clients do not show that their gateway is alive (partly open)](K14-idle-clients-prove-nothing.md)
- [K15c: an old source's segments left its full queue after the target had begun](K15c-clones-in-a-full-queue.md)
- [K15d: a closed socket's segment left a full queue after another gateway had answered](K15d-what-a-closed-socket-left.md)
- [K15: a SYN-ACK in a full queue can leave after a move (open)](K15-a-queued-syn-ack.md)
- [K17b: a restart in a drain](K17b-a-restart-in-a-drain.md)
- [K17: packets that are held for a dead agent are dropped](K17-held-for-no-agent.md)
- [K18: a silent gateway's window probes never leave](K18-window-probes-with-no-lease.md)
- [K19d: a repeated SYN-ACK after two failovers (open)](K19d-a-repeat-after-two-failovers.md)
- [K19f: a stale handshake moved, and its client was prompted](K19f-a-stale-handshake.md)
- [K19g: an exit blamed a client for a cut](K19g-an-exit-blamed-a-client-for-a-cut.md)
- [K19h and T33: two fresh schedules](K19h-T33-two-fresh-schedules.md)
- [K19i: an earlier connection's TIME_WAIT ended a handshake that its client had answered](K19i-a-time-wait-ended-an-answered-handshake.md)
- [K19: a drain ends a handshake that a fault has delayed](K19-a-delayed-handshake.md)
- [K20: a crashed worker's socket fails a drain](K20-a-crashed-workers-socket.md)
- [K21: a reset two minutes after both FINs](K21-a-reset-after-both-fins.md)
- [K22: a pacing limit outlived its agent](K22-a-brake-left-on.md)
- [K24: a move shrank a small buffer's window](K24-a-small-buffers-window.md)
- [K25: connections move with no command](K25-moves-with-no-command.md)
- [K26: a tuple went to the older socket](K26-a-lost-age.md)
- [K27: another eBPF program could bypass the fence](K27-another-program-first.md)
- [K40: a death reset connections that had closed on living gateways](K40-a-stale-waiter.md)
- [K41: a drain with a deadline waited for a move, or gave up early](K41-a-deadline-that-waited-or-gave-up.md)
- [K42: requests were evicted with time to spare](K42-evicted-with-time-to-spare.md)
- [K43: a drain of several exited 0 while one host had clients again](K43-drained-and-draining-again.md)
- [K50b, K52c: deaths that two fixes made late](K50b-K52c-late-deaths.md)
- [K50c: a store's leader that wakes ends leases early](K50c-a-leader-that-wakes.md)
- [K50: a gateway's grace period ran while a front heard it](K50-grace-used-up-while-heard.md)
- [K51: a gateway's grace period ran while it was known to live](K51-grace-used-up-while-present.md)
- [K52b, K52d: a client's proof needed the successor's agent](K52b-a-gate-speaks-for-itself.md)
- [K52: a successor's silence was taken for its word](K52-witness-without-agent.md)
- [K53: nobody watched over a gateway that had only stragglers](K53-stragglers-as-witnesses.md)
- [K60: a handshake moved to where nobody could finish it](K60-a-handshake-that-nobody-could-finish.md)
- [K61: a drain exits 0 though its target lacks an open port's server](K61-an-open-port-with-no-server.md)
- [K62: an unheard source dropped a bucket's last claim](K62-the-last-claim.md)
- [K63: a drain ended while the fronts still steered a bucket to its gateway](K63-a-bucket-ceded-to-the-dead.md)
- [K64: the simulation's fronts did not remind a wiped store of a death](K64-the-model-forgot-a-death.md)
- [K65: a new leg waits while a stale front feeds a gateway that has been bypassed (open)](K65-a-new-leg-behind-a-stale-front.md)
- [K66: what an old link had said cost a socket](K66-an-old-link-cost-a-socket.md)
- [L1: a move threw away a departed client's last messages](L1-unread-input.md)
- [L2: a power loss of the log took confirmed publications](L2-log-power-loss.md)
- [L3c: an outside NATS loses confirmed messages after three faults](L3c-a-nats-member-on-an-old-disk.md)
- [L3: a log that came back empty or older gave a silent gap](L3-log-goes-back.md)
- [L4: a connection that ended during a recovery lost its input](L4-ending-in-a-recovery.md)
- [L5: a departed client's last messages were only in the proxy's memory](L5-last-messages.md)
- [L6: the backend's orders had no place in the log](L6-places-in-the-log.md)
- [L7b and L8b: after Close, there may be no loop to return to (L7c is open)](L7b-L8b-no-loop-to-return-to.md)
- [L7: Go's usual graceful stop cut downloads short](L7-graceful-stop.md)
- [L8c: a worker's exit lost what its closed listener held (L8d is open)](L8c-the-agent-keeps-copies.md)
- [L8: a move that failed came back to a closed listener](L8-closed-listener.md)
- [L8, again: a client that was reset before a closed listener had passed it on](L8-reset-before-accept.md)
- [L9: the backlog that a move left ended the connection](L9-inherited-backlog.md)
- [L10: the store lost writes by default](L10-waiting-for-all.md)
- [L11: a repeated setup erased the operator's files](L11-repeated-setup.md)
- [L12: a message was sent to a backend that had not asked for it](L12-sent-unasked.md)
- [L13: a large message stopped its hub for ever](L13-large-message.md)
- [L14: `UNSUBBED` followed a gap](L14-unsubbed-after-a-gap.md)
- [L15: a request that met Shutdown was dropped](L15-a-request-meets-shutdown.md)
- [L16: Shutdown did not wait for HTTP/2](L16-shutdown-and-http2.md)
- [L17: the Python worker reset a client that was still receiving](L17-python-resets-a-slow-client.md)
- [L30b: one end that could not be told kept a proxy from exiting](L30b-a-proxy-that-never-exits.md)
- [L30c: the ends for a route that stayed away took every turn at the backend](L30c-ends-that-crowd.md)
- [L30: the backend was never told of a client that left in a long outage](L30-an-end-untold.md)
- [L31b: a log that was started as the last one exited was refused](L31b-a-log-that-is-exiting.md)
- [L31: a second log in one directory overwrote the first's messages](L31-two-logs-in-one-directory.md)
- [L32: an answer that changed two channels cut the old ones short](L32-two-switches-in-one-answer.md)
- [L33: an old leader gave an unsubscribe its place in the log](L33-an-old-leader-gives-a-place.md)
- [L34: a step of the log's clock dropped messages at a subscribe or an unsubscribe](L34-a-step-of-the-logs-clock.md)
- [L35d: a drain overlooked an open port's socket once its connection had ended](L35d-open-ports-sockets.md)
- [L35h: a straggler that nobody forwards](L35h-a-straggler-that-nobody-forwards.md)
- [L35: Tidewater dropped the last requests of a client that had gone](L35-requests-of-a-client-that-has-gone.md)
- [L36: the last proxy left while its clients were still reading](L36-the-last-proxy-and-a-slow-reader.md)
- [L37: a proxy took its own pause for a slow backend](L37-a-proxy-counts-its-own-pause.md)
- [L38: after a close frame, the proxy dropped what its socket held beyond 8 MiB](L38-a-socket-that-holds-more.md)
- [L39: a parked `Read` said "no input yet" of a full socket](L39-no-input-yet.md)
- [L40: the proxy cut 256 KiB out of the middle of an upload](L40-a-hole-in-an-upload.md)
- [L41: Tidewater dropped its last replies to a WebSocket client that half-closed](L41-a-half-closed-websocket.md)
- [M1b: a large gateway waits for a dead successor](M1b-a-large-gateway-waits-for-a-dead-successor.md)
- [M1c: a cession waited for its own end](M1c-a-cession-waited-for-its-own-end.md)
- [M1: a cession filled the gate's map of flows, and ended the agent](M1-a-full-map-ended-the-agent.md)
- [M2: a share of a million buckets hung its successors](M2-many-buckets-hung-the-successors.md)
- [M3: closed sockets filled the agent](M3-sweeps-fell-behind.md)
- [M4: ended connections lengthened the freeze](M4-ended-connections-lengthened-the-freeze.md)
- [M5: giving back ran out of time](M5-giving-back-ran-out-of-time.md)
- [M6: planners without the store kept a failover waiting](M6-planners-without-the-store.md)
- [N13: a store that answers reads, and takes no writes](N13-health-is-a-write.md)
- [N14: files and lists as people save and type them](N14-files-as-they-are-saved.md)
- [N17: a NATS of your own discarded young messages](N17-no-max-bytes.md)
- [N18: a retry confirmed by a copy from an earlier run](N18-a-copy-from-an-earlier-run.md)
- [O1: one more `--vip` opened every port](O1-another-vip.md)
- [O2, O3, V18: a second `setup` split the store, or left it a member short](O2-setup-moves-the-store.md)
- [O4: a dead daemon raised no alert](O4-two-daemons-one-series.md)
- [O5, O6: a drain that had cut clients off was repeated](O5-a-drain-that-is-repeated.md)
- [O6b: automatic moves repeated one that had cut clients off](O6b-balancing-repeats-a-loss.md)
- [O7: a roll overrode a cancel](O7-a-roll-overrides-a-cancel.md)
- [O8: `/readyz` was 503 on a gateway that served](O8-ready-without-the-store.md)
- [O9, O10: going back to 63ae1b46 stopped a roll, and spoiled the next upgrade](O9-going-back-and-forth.md)
- [O11: a zone's drain missed a host that was rebooting](O11-a-zone-and-a-reboot.md)
- [O20: a drain that was queued outlived a cancel; and other leads](O20-a-queued-drain-and-other-leads.md)
- [O21: a host's old disk undid an operator's drain](O21-a-hosts-disk-is-put-back.md)
- [O22: two commands that took the store away, and a host that stayed drained](O22-commands-that-cut-the-store-off.md)
- [O23: a drain overlooked a member of the store that advertises a name](O23-an-etcd-that-advertises-names.md)
- [O24: a proxy started without the secret that its file gave](O24-a-secret-that-systemd-passes-over.md)
- [O26: a front's drain failed because other fronts' went first](O26-a-front-that-lost-a-race.md)
- [P40: a loan ended a slow drain early](P40-a-loan-ended-a-slow-drain.md)
- [R1: a drain exited 0 when resumed handlers closed after a second](R1-a-timer-said-served.md)
- [R2: a failure after `Close` was not reported](R2-closing-first-hid-a-loss.md)
- [R3: a release that said goodbye to each arrival passed for a good one](R3-a-goodbye-counted-as-serving.md)
- [R4b: a drain succeeded though nobody had taken up its connections](R4b-a-commit-that-nobody-acknowledged.md)
- [R4c: a drain said that a port was unserved when it was not](R4c-a-port-that-was-served-again.md)
- [R4: a new agent's blank answer was taken for a good one](R4-a-new-agents-blank-answer.md)
- [R5: `Retire` returned nil though another gateway had cut its clients off](R5-retire-and-a-loan.md)
- [R6 and R7: buckets went back to a release that cut their clients off](R6-R7-what-returned-to-a-bad-release.md)
- [R8: a rebalance went on after clients were cut off](R8-a-rebalance-went-on.md)
- [R9, R10, R14 and R15: a loan lacked rules that a drain has](R9-R10-R14-R15-loans-that-lost-their-way.md)
- [R16: a roll passed gateways that distrusted their only backend](R16-a-lone-backends-tls-went-unchecked.md)
- [R17: a roll filled gateways whose firewall stopped only their legs](R17-a-firewall-that-stopped-only-legs.md)
- [S1: a client could forge `Resumed`](S1-forged-resumed.md)
- [S2: a health check answered itself for ever](S2-health-check-loop.md)
- [S3: strangers used up descriptors](S3-silent-strangers.md)
- [S4: any local user could write into a connection](S4-tunnel-from-a-socket.md)
- [S5: any local user was handed TLS secrets](S5-another-users-port.md)
- [S6: the log's port went round the proxy's secret](S6-log-open-to-all.md)
- [S7d: a link could still linger for a descriptor that was unread](S7d-the-last-goroutine-closes.md)
- [S7: a worker's socket hung the agent](S7-lingering-close.md)
- [S8: a worker took another user's port](S8-repair-mode.md)
- [S9: anybody could fail every drain](S9-reopened-handshakes.md)
- [S10d: a dry run named HTTP/2 connections that a drain would end](S10d-a-dry-run-and-goaway.md)
- [S10: any HTTP client could block a drain](S10-a-client-blocks-a-drain.md)
- [S11: a client could get round the proxy's filter](S11-round-the-filter.md)
- [S12: a stranger's ACKs keep a dead gateway alive](S12-a-strangers-acks.md)
- [S13: a front's UDP services could be reached at a VIP](S13-udp-at-a-front.md)
- [S14: a removed node's address could still tunnel](S14-removed-address.md)
- [S15b: a forgotten handshake was reset if it finished after a move (partly open)](S15b-latecomers.md)
- [S15d: a flood hid a TIME_WAIT](S15d-a-hidden-time-wait.md)
- [S15e: gateways that share a kernel took each other's cookies](S15e-whose-cookie.md)
- [S15g: a cookie was taken again in a second wait for latecomers](S15g-a-second-wait.md)
- [S15: a flood made the agent forget finished connections](S15-forgotten-handshakes.md)
- [S16c: in a flood, a drain's last clients wait three times in a row (open)](S16c-three-waits-in-a-row.md)
- [S16: a flood kept real connections from moving](S16-counting-a-flood.md)
- [S20 and W41: a backlog moved net/http's timeouts](S20-W41-a-backlog-and-http-timeouts.md)
- [S30: a client that broke its own TLS stopped drains](S30-a-broken-layer-stops-a-drain.md)
- [S31: a long URI kept a WebSocket from moving](S31-a-long-uri.md)
- [T1: four of the agent's tests failed on a busy machine](T1-agent-tests-on-a-busy-machine.md)
- [T2: a server was told of a drain as that drain failed](T2-told-of-a-failed-drain.md)
- [T3: three clients timed out, and their last SYN came just before its bucket](T3-a-syn-just-before-its-bucket.md)
- [T4: chaos waited five minutes for a death that had been declared](T4-a-drained-gateway-is-buried.md)
- [T5: a test demanded that a full worker fail to lend](T5-a-full-worker-that-keeps-up.md)
- [T6: relaytest counted a connection late](T6-a-late-count.md)
- [T7: the tests' own retry limit ended a socket](T7-retries-that-wrapped.md)
- [T8: a test's close waited for another test's child](T8-a-close-that-a-child-delayed.md)
- [T9: sixty dials did not fit in 40 s, on a full host](T9-sixty-dials-on-a-full-host.md)
- [T10: a guest's kernel wrote over its own memory](T10-an-oops-in-a-guest.md)
- [T11: two tests in guests](T11-two-tests-in-guests.md)
- [T12: a signal ended the bench's floor](T12-a-signal-in-the-floor.md)
- [T13: a test that ended in a move left its target a socket](T13-a-test-ends-in-a-move.md)
- [T14: a test closed a socket that it had never filled](T14-a-socket-that-was-never-filled.md)
- [T15: a test failed in a guest's sixth and seventh minutes](T15-when-jiffies-wrap.md)
- [T16: an emulated drain outlasted a server's linger](T16-a-drain-outlasts-the-linger.md)
- [T17: an overtaken ACK was taken for a clock that had gone back](T17-an-overtaken-ack.md)
- [T20: CI's last lines named no test](T20-ci-names-what-failed.md)
- [T21: six fleet tests failed in a starved run of CI](T21-a-starved-run-of-ci.md)
- [T22: two failures in a run of CI beside other loads](T22-two-failures-beside-other-loads.md)
- [T23: five failures in a run of CI, each caused by a fix](T23-five-failures-that-fixes-caused.md)
- [T24 and T25: two tests race a handshake's 10 s](T24-two-tests-race-a-cookie.md)
- [T26: a gateway was down just after its restart](T26-down-just-after-a-restart.md)
- [T27: the quiet fleets and a guest were starved](T27-two-starved-harnesses.md)
- [T28 and T29: a test that hung, and a reset after both FINs](T28-a-hang-and-a-late-reset.md)
- [T30: two tests' set-ups lacked a server that a drain now needs](T30-two-set-ups-that-lacked-a-server.md)
- [T31: a probe drew no answer in a guest with Linux 6.1](T31-a-probe-that-drew-no-answer.md)
- [T34: set-ups that went on before a fact was true](T34-set-ups-that-went-on-too-soon.md)
- [T35: a drain swamped a slow target, and then gave it up](T35-a-drain-swamped-a-slow-target.md)
- [T36: a floor of the simulation lay at its usual count](T36-a-floor-at-its-usual-count.md)
- [T37: a full worker's loans took the descriptor of a leg](T37-loans-filled-a-full-workers-table.md)
- [T39: a test failed in a guest five minutes after its boot](T39-a-guest-five-minutes-after-its-boot.md)
- [T40: a test's connection finished before its last moves](T40-a-connection-that-finished-before-its-move.md)
- [T41: closed connections vouched for a bad release](T41-closed-connections-vouched-for-a-bad-release.md)
- [T42: a stalled move blamed a sound target, and a dry run passed one over](T42-a-stalled-move-blamed-its-target.md)
- [T43: five tests that needed their cores](T43-five-tests-that-needed-their-cores.md)
- [T44: the fault that exposes a missing fence could not see one](T44-a-pause-that-could-not-see-its-bug.md)
- [T50: a slow target never got a vote through](T50-a-slow-target-never-got-to-vote.md)
- [T51: a probe met a module that was half loaded](T51-a-module-that-was-half-loaded.md)
- [T52: a drain waited for a target with no room for routes](T52-a-drain-and-a-full-map-of-routes.md)
- [U2: the judge took a late `PUB` for a repeat](U2-a-pub-outlives-its-connection.md)
- [U3: clients wait for seconds in the roll of 500](U3-the-roll-of-500.md)
- [U4: the audit starved its own clients](U4-the-audit-starved-itself.md)
- [U8: the backbone's memory rose for an hour](U8-the-backbones-memory.md)
- [U9: a drain gave the store 5 s for its plan](U9-a-plan-and-a-slow-store.md)
- [V1: one error from the backend dropped every later message, and an end counted as told (V9)](V1-the-backends-errors.md)
- [V5b and V5c: a drain exited 0 without knowing that its clients were served](V5b-V5c-what-a-target-did-not-say.md)
- [V5d: a drain exited 0 though a target's worker had died with its connections](V5d-a-worker-that-died-before-the-commit.md)
- [V5e: `Retire` went on feeding a worker that cut its clients off](V5e-feeding-a-bad-release.md)
- [V5: a drain cut off every client, and exited 0](V5-closes-that-were-not-counted.md)
- [V6: any local user could publish](V6-any-user-publishes.md)
- [V7: daemons believed whichever of two stores answered first](V7-a-list-that-mixes-two-stores.md)
- [V10b: `close_notify` cut a stream whose client was still reading](V10b-close-notify.md)
- [V10: a half-closed client's response was cut after 15 s](V10-a-fin-and-a-pause.md)
- [V11: messages after a close frame were acknowledged and dropped](V11-after-the-close-frame.md)
- [V12: a client that never stopped reading was reset](V12-a-steady-reader.md)
- [V13b: an orderly exit lost what a move had taken from a `Write`](V13b-an-orderly-exit-lost-a-write.md)
- [V13b: the kernel keeps the backlog](V13b-the-kernel-keeps-the-backlog.md)
- [V13b: what a crash loses beyond `net.Listen`](V13b-what-a-crash-loses-beyond-net-listen.md)
- [V13: after a move, `Shutdown` returned with responses unsent](V13-shutdown-forgot-a-backlog.md)
- [V14: a reboot that cannot drain](V14-a-reboot-that-cannot-drain.md)
- [V15: a roll refilled a host that was about to reboot](V15-a-host-that-is-about-to-reboot.md)
- [V16, V16b: a gateway keeps new clients that it cannot serve](V16-a-gateway-that-keeps-its-share.md)
- [V17: a resumed roll took out too many fronts](V17-a-resumed-roll-and-its-limits.md)
- [V19: restarting a backend that ignores `Expect` closes the clients that are speaking](V19-a-backend-that-ignores-expect.md)
- [V21: a publish call that gets 200 and delivers nothing is no bug](V21-a-200-that-delivers-nothing.md)
- [V22: any site's page could open a WebSocket with its visitor's cookies](V22-any-origin.md)
- [V24: another service could take a stopped one's port](V24-a-stopped-services-port.md)
- [V25: with one member down, a restart of a second stopped the store](V25-a-second-member-restarts.md)
- [V26: a server that closed on a move lost whole handoffs](V26-a-trial-with-one-client.md)
- [V27: messages for a dead route took every turn](V27-overdue-messages.md)
- [V28: a proxy that could not exit refused every WebSocket](V28-a-new-log-and-a-message-owed.md)
- [V29: deaths that waited without end](V29-deaths-that-wait.md)
- [V31, V57, F3e, open: nodes that act on what they last knew](V31-V57-F3e-what-a-node-cannot-know.md)
- [V32c: a ping of the hosts on a front's link was tried, and taken out](V32c-a-host-on-the-link-is-asked.md)
- [V32b: a front's drain ignored the routes to the egress addresses](V32-a-fronts-other-routes.md)
- [V32: every router must be seen to use another front](V32-every-router-must-be-seen.md)
- [V34: a drain overlooked a worker that had no beacon](V34-a-worker-with-no-beacon.md)
- [V35: three false answers of a drain](V35-three-false-answers-of-a-drain.md)
- [V36: a drain cut streams and pipelined requests, and exited 0](V36-a-drain-cut-http-clients.md)
- [V37: a target that lost a port in a drain was still given buckets](V37-a-port-lost-in-a-round.md)
- [V40b: a successor's half-open client is never greeted](V40b-a-greeting-after-a-failover.md)
- [V40: a client that awaits a greeting is not woken after a doubt (open)](V40-a-greeting-in-doubt.md)
- [V41: after a wipe, a stopped roll failed for good](V41-a-stopped-roll-and-a-wipe.md)
- [V44: one service could use up the agent's memory or descriptors](V44-one-users-share.md)
- [V45: a forged SYN kept the real client out](V45-a-forged-syn.md)
- [V47: the hash key was for ever, and the tunnel was not signed](V47-the-key-and-the-tunnel.md)
- [V48: a broadcast frame reached a front's UDP services at a VIP](V48-a-broadcast-frame.md)
- [V49: workers' units allowed core files](V49-core-files.md)
- [V52: a backup was believed if the daemons were stopped](V52-a-backup-under-stopped-daemons.md)
- [V52, V53, O11b: what a node remembered ended with its boot](V53-a-memory-that-ends-with-the-boot.md)
- [V54b: a small step of the log's clock, undone in a cut, ended a channel at the wrong message](V54b-a-small-undone-step.md)
- [V54: a late witness, and a step of the log's clock that is undone](V54-a-late-witness-and-an-undone-step.md)
- [V55: on Windows, two logs could share a directory](V55-two-logs-on-windows.md)
- [V56: two earlier owners that return without the store](V56-two-earlier-owners.md)
- [V60: an urgent byte that was read early was offered again](V60-an-urgent-byte-read-early.md)
- [V61: a socket that the kernel refused to wake was reset](V61-a-socket-that-would-not-wake.md)
- [V62: a repeated FIN whose numbers were missing got no answer](V62-a-fin-without-numbers.md)
- [V63: three hangs that were never traced (open)](V63-three-untraced-hangs.md)
- [V64, V65, V67, V68: checks that nothing ran, or that could not fail](V64-checks-that-could-not-fail.md)
- [W1: a move set the timestamp back](W1-timestamp-steps-back.md)
- [W2: a shutdown gave up too soon](W2-shutdown-gives-up.md)
- [W3: a reload of nftables reset a gateway's clients](W3-firewall-reload.md)
- [W4: a move closed idle keep-alive connections](W4-idle-connections.md)
- [W5: Retire never ended under long polls](W5-retire-announces.md)
- [W6: a connection moved to another VIP's application](W6-another-vips-worker.md)
- [W7: a window stuck after a move](W7-window-sticks.md)
- [W8: a dead gateway's replies took another link](W8-another-link.md)
- [W8: a drained front kept a dead gateway's lease alive](W8-a-drained-fronts-lease.md)
- [W9: a stale memory of a drain removed the grace period](W9-stale-memory-of-a-drain.md)
- [W10: a front that lost its programs reset everybody's clients](W10-front-without-programs.md)
- [W11: a secure WebSocket server was opted in without asking](W11-opted-in-unasked.md)
- [W12: a gateway's connections to its own VIP were reset](W12-a-gateways-own-clients.md)
- [W13: a boot undid an operator's drain](W13-whose-drain.md)
- [W14: a front's drain withdrew the only route](W14-the-only-route.md)
- [W15: a drain took the store's majority](W15-the-stores-majority.md)
- [W16: one host with two names](W16-two-names.md)
- [W17: a listener that was bound to the link lost its handshakes](W17-listener-bound-to-a-device.md)
- [W18c: an agent that was stopping took itself for empty](W18c-a-stopping-agent-is-empty.md)
- [W18: a move that had moved nothing reported success](W18-a-move-that-moved-nothing.md)
- [W19b: a client that waits for a greeting can hang after a cut](W19b-a-greeting-after-a-cut.md)
- [W19: the losing half-open socket repeated its SYN-ACK](W19-repeated-syn-ack.md)
- [W20: a move closed a subscriber that was only 1 MiB behind](W20-backlog-outlives-the-log.md)
- [W21: a move closed a stream whose middleware had sent the head](W21-middleware-sends-the-head.md)
- [W22: a drain charged clients with delays that were not theirs](W22-whose-delay.md)
- [W23: a clean stop in a handoff ended connections](W23-stopping-in-a-handoff.md)
- [W24: suspending a timeout ended the socket](W24-suspension-overflows.md)
- [W25: an IPv6 service on a health port was not fenced](W25-ipv6-on-a-health-port.md)
- [W26: part of a roll's hook escaped its guard](W26-a-hook-escapes.md)
- [W27: a roll kept 2 of 5 fronts](W27-half-of-the-fronts.md)
- [W28: a dry run names a blocker that is none](W28-a-dry-runs-false-blocker.md)
- [W29b to W29g, W30b to W30d, and H2e: more fresh schedules](W29b-more-schedules.md)
- [W29 and W30: two schedules in a fresh million](W29-W30-two-schedules.md)
- [W30e and S15f: the next fresh schedules](W30e-S15f-fresh-schedules.md)
- [W31b to W31d: an earlier handshake used up a new one's time](W31b-a-supposed-handshake.md)
- [W31e: a SYN was answered as its tuple was yielded](W31e-a-syn-as-a-tuple-is-yielded.md)
- [W31: an old connection won its tuple](W31-an-old-connection-wins.md)
- [W40: a new WebSocket said that it was resumed](W40-a-new-websocket-said-resumed.md)
- [W42d: fronts that booted with the wrong time silenced a gateway](W42d-a-front-boots-with-the-wrong-time.md)
- [W42: an old packet outlasted the wait for a lease](W42-an-old-packet-extends-a-lease.md)
- [W50: a closed listener gave up clients that had yet to begin TLS](W50-silent-at-a-closed-listener.md)
- [W51: a move cut an event stream whose handler sent early hints](W51-early-hints.md)
- [W60: a shutdown kept to an earlier drain's pace](W60-a-shutdown-in-a-slow-drain.md)
- [W61: a resumed roll took one reboot for another](W61-one-reboot-for-another.md)
- [W62: a renamed host's daemons could not restart](W62-a-renamed-host.md)
- [W63: a move met a new agent, and moved nothing](W63-a-move-at-a-new-agent.md)
- [W64: a roll undid an operator's drain](W64-a-roll-undoes-a-drain.md)
- [W65: a member with no list founded a second store](W65-a-second-store.md)
- [W66: a roll did not say that its refill had left gateways out](W66-a-silent-refill.md)
- [W67: a front that a gate refused stayed preferred](W67-a-front-that-a-gate-refuses.md)
- [W68b: the store loses an operator's order before the boot has read it (open)](W68b-a-lost-order.md)
- [W68: a shutdown took an operator's drain for its own](W68-a-shutdown-in-a-drain.md)
- [W69: a mistake in the file kept a shutdown from draining](W69-a-typo-and-a-reboot.md)
- [W70: a backend's restart closed the idle WebSockets that it had asked to hear from](W70-a-keep-alive-meets-a-restart.md)
- [W71: an `OPEN` that waited for its turn was given older messages](W71-an-open-that-waited.md)
- [W72: a snapshot came after its channel's later messages (W72b is open)](W72-a-snapshot-after-its-updates.md)
- [W73: a restart of a busy log forgets the IDs of what it has discarded](W73-a-forgotten-id.md)
- [W74: one slow `OPEN` made a proxy stop sending `Expect` for good](W74-one-slow-open.md)
- [W75: the proxy cut an answer short, and over HTTP/1.0 it looked whole](W75-a-cut-answer-that-looks-whole.md)
- [W76: a longer list of hosts split the store](W76-a-longer-list-of-hosts.md)
- [W77: a shutdown gave up while the other gateways were only unheard](W77-a-shutdown-gives-up-on-a-blip.md)
- [W78: a resumed roll went below its reserve](W78-a-resumed-roll-and-its-reserve.md)
- [W79: the proxy cut a slow download that was still moving](W79-a-slow-download.md)
- [X4: new clients are refused when the last worker crashes](X4-the-last-worker.md)
- [X12b: a hidden pause makes an old socket look new](X12b-a-pause-makes-a-socket-look-new.md)
- [X13: a target dies between its vote and the commit](X13-between-vote-and-commit.md)
- [X15: a full target forgets connections that have just ended (open)](X15-routes-for-the-ended.md)
- [X30b: what a bypassed gateway takes back](X30b-after-a-bypass.md)
- [X31: a short deadline beside a dead front](X31-a-deadline-beside-a-dead-front.md)
- [X34: a last worker beside another service](X34-beside-another-service.md)
- [X40: a dial that waited 10 s for its client's move pinned that client](X40-a-dial-that-waits-for-a-move.md)
- [X41: the edge reset a slow reader whose sender had closed](X41-a-slow-reader-after-a-close.md)
- [X42: the edge left its only live backend for a dead one](X42-the-only-live-backend.md)
- [X43: a reload that removes or widens a listener of the edge can block drains](X43-a-reload-that-blocks-drains.md)
- [X44: `systemctl reload` of the edge exited 0 though nothing was applied](X44-a-reload-that-exits-0.md)
- [X45b: one client that had vanished kept a proxy stopping for a quarter of an hour](X45b-a-vanished-client-holds-a-stop.md)
- [X45: one connection that could not move kept a drained host from rebooting](X45-a-worker-holds-a-reboot.md)
- [X46: a killed edge ended plain streams cleanly](X46-a-killed-edge-sent-fins.md)
- [X47: a client of HTTP/1.0 could not reach a backend over TLS](X47-alpn-for-http-10.md)
- [Y1: a guard that was bound late refilled a drained node](Y1-a-late-guard-refilled-a-drained-node.md)
- [Y2: one Service's port stopped the changes of every Service](Y2-one-services-port-stopped-every-service.md)
- [Y4: the pods that a shutdown refused held up every rollout](Y4-refused-pods-held-up-rollouts.md)
- [Y7: giving up a node's drain made `kubectl drain` exit 0, and two more on Kubernetes](Y7-giving-up-a-drain-passed-for-its-end.md)
- [Z1: the door took a failed read for an empty store](Z1-a-failed-read-opened-the-door.md)
- [Z2: a revoked write landed when a cut healed](Z2-a-verdict-outlived-its-rules.md)
- [Z3: a sign of life lived on another's lease](Z3-a-lease-had-no-owner.md)
- [Z4: a removed gateway joined by its host's other role](Z4-a-removed-gateway-joined-by-another-role.md)
- [Z5 and Y3: a removal that was cut short left the certificate valid](Z5-a-removal-that-was-cut-short.md)
- [Z6: a removed host came back with an empty store](Z6-a-removed-host-returned-with-the-store.md)
- [Z7: a second `relay init` forgot the revocations](Z7-a-second-init-forgot-the-revocations.md)
- [Z8, Z9 and Z10: certificates that survived their revocation](Z8-certificates-that-survived-their-revocation.md)
- [Z11 and Z13: commands that passed over what they had not done](Z11-a-raise-beside-an-old-member.md)
- [Z14: `relay dead` took no report for a report of silence](Z14-no-report-was-taken-for-silence.md)
- [Z15: removing a front that was cut off stalled every client](Z15-removing-a-front-that-was-cut-off.md)
- [Z16 and Z17: members of the store that a command did not see](Z16-members-that-the-command-did-not-see.md)
- [Z17b: two members at one peer port on one host counted as one](Z17b-two-members-at-one-port.md)
- [Z18: a record that had rotted on one member was believed](Z18-a-rotten-record-was-believed.md)
- [Z20: an old disk undid a drain whose order had missed the store](Z20-an-order-that-missed-the-store.md)
- [Z21 and Z22: certificates were read in part](Z21-certificates-were-read-in-part.md)
- [A writer that heeded its backlog filled its socket far past the buffer](a-backlog-that-ratcheted.md)
- [A guest ran a breakpoint that was gone](a-breakpoint-that-was-gone.md)
- [A burst made a drain hurry](a-burst-rushed-the-drain.md)
- [A cut from the log made fast readers slow](a-cut-made-fast-readers-slow.md)
- [Two plain uses of the proxy that unreleased fixes had broken](a-dismissed-probe-and-a-dropped-keep-alive.md)
- [A large drain swamped the message router](a-drain-swamps-the-router.md)
- [What a failed drain says, and when](a-failed-drain.md)
- [A healthy peer was never idle](a-healthy-peer-was-never-idle.md)
- [A drain's limit outlived that drain](a-limit-outlived-its-drain.md)
- [A test moved clients to a proxy that was not yet serving](a-move-to-a-proxy-that-was-not-yet-serving.md)
- [A worker's pause could count against a handshake](a-pause-between-two-looks.md)
- [A pause of Tidewater's worker used up the time to log in](a-pause-used-up-the-time-to-log-in.md)
- [A pong's timeout broke a slow client's connection](a-pong-broke-a-slow-client.md)
- [A removal revoked a node that was serving](a-removal-revoked-a-serving-node.md)
- [The simulation's agent did not notice a retired gate](a-retired-gate-in-the-simulation.md)
- [A retirement reset pairs that were not its own](a-retirement-reset-the-wrong-pairs.md)
- [A slow crowd took all of TCP's memory](a-slow-crowd-took-tcps-memory.md)
- [A step of the log's clock could double a retry](a-step-of-the-clock-expired-ids.md)
- [A storm of side copies](a-storm-of-side-copies.md)
- [A worker's reason had no bound](a-workers-reason-had-no-bound.md)
- [A drain's spare time ran into the second half of its notice](b2-2-spare-time-ran-into-the-second-half.md)
- [Cause 1: a connection that had been reset could not move](cause-1-connections-that-have-ended.md)
- [Cause 2: the proxy guessed whether the backend had acted](cause-2-guessing-whether-the-backend-acted.md)
- [Cause 3: one order across a client's channels, and places found by a clock](cause-3-one-order-across-channels.md)
- [Cause 4: Relay used message logs on trust](cause-4-a-log-taken-on-trust.md)
- [Cause 5: commands inferred whose drain it was](cause-5-whose-drain.md)
- [Cause 6: Close returned while the process held sockets (L8d, W50b, L36b; part of L7c)](cause-6-close-waits-for-a-home.md)
- [Cause 7: each ended connection had a route, and a claim to its tuple](cause-7-a-route-for-each-ended-connection.md)
- [Cause 8: a timer declares death, and guesses fed it](cause-8-death-by-timer.md)
- [A missing guard only warned (S8, W3c)](cause-9-a-guard-that-only-warns.md)
- [Cause 9: commands reported what the agent had been told, and not what a drain would meet](cause-9-what-a-command-reports.md)
- [Cause 10: clocks and notes decided who has a tuple](cause-10-who-has-a-tuple.md)
- [A proxy that changed requests, and ignored instructions (N7, N8, N9, R2, R4)](cause-proxy-changes-and-ignores.md)
- [K19c: a drain did not ask again after a cut](chaos-2774997.md)
- [Chaos seed 9309600: SYNs that were held for ten seconds (K15b, K19b)](chaos-9309600.md)
- [The chat's speakers could not move while its log was away](chat-speakers-could-not-move.md)
- [`--connections` made a fleet that held three pairs](connections-outgrew-the-egress.md)
- [Chaos: a client that is cut from its front](cut-from-a-front.md)
- [Two faults that the edge passed on wrongly](edge-a-cut-and-a-bare-fin.md)
- [The edge ended pairs that were not idle, and one failed dial outlasted its fault](edge-idle-and-avoidance.md)
- [A member of the store served corrupt data for ever](etcd-corruption-checks.md)
- [A stale read emptied the store, and a bumped backup did not](etcd-stale-reads-and-bumped-backups.md)
- [Tests that failed only sometimes](flaky-tests.md)
- [Longer batches halved a serial publisher's rate](longer-batches-halved-a-publisher.md)
- [A drain spent its notice before it knew that it would need it](notice-spent-before-it-was-needed.md)
- [An agent with no descriptor left could publish nothing](no-descriptor-for-the-memo.md)
- [The chunks of an HTTP/1.0 response, and the log's word for a 502](old-chunks-and-a-502-that-was-closed.md)
- [A parked handler's `Ready` was called without cause during a move](parked-needless-ready.md)
- [A drain asked only its proven targets, though they had failed](proven-targets-that-fail-together.md)
- [A tuple is reserved for the handshake that is waited for](reserved-tuples.md)
- [A reset after both FINs, with no move](reset-after-late-data.md)
- [A test saw a moving connection on two gateways](served-twice-in-a-test.md)
- [A 3 s outage that cost 13 s](slow-restarts.md)
- [Tests took each other's ports](tests-that-shared-ports.md)
- [The gate outgrew the verifier of Linux 6.1](the-gate-outgrew-the-oldest-verifier.md)
- [The adoption guide's proxy turned a reset into a FIN](the-guides-proxy-hid-a-reset.md)
- [Three gaps in the edge's routes and revocation](three-gaps-in-the-edges-routes.md)
- [Tidewater's worker exited with its clients](tidewater-exited-with-its-clients.md)
- [A drain ended TLS handshakes and did not count them](tls-handshakes-went-uncounted.md)
- [Chaos with a lossy WAN broke `one-sender`, and the checker was wrong twice](two-answers-and-a-narrowed-path.md)
- [Two ways for a revoked client to be let in at the edge](two-revoked-clients-were-let-in.md)
