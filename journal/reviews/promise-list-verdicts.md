# The list of promises, with the ninth check's verdicts

This was the manual's page until 0.2.0. [Today's list](../../docs/reference/promise-list.md) has the same ids, and no past runs.

A hundred promises that Relay's requirements and documents made at 10ca791, each at its full strength, as listed by someone who wrote none of Relay.
The ids are frozen, and so is the wording, but for P14's. [Later promises](#later-promises) follow them. [promises.md](../../docs/reference/promises.md) explains the main ones. The [audit](../../lab/audit/README.md) numbers its own differently.

The verdicts are from [the check of cd2a13e](promise-check-9.md). It ran every node as its own process, struck them under load, and judged a record of what clients sent and got.
Its host was overloaded. "Missed" marks a round that failed in one run by the checker's own fault, and held in another. The journal has [the latest check](promise-check-13.md).

- **held** names the rounds that tried it; "all" is all 31. It means only that those runs, of 1,000 to 6,000 connections each, did not break it. "Audit" marks rounds of `make audit`, all of which ran.
- **broken** was seen. **tested** means that no round tried it, and names a test of the project's own, which the check did not run. **not checked** means that there is neither.
- **open** has the bugs among the [known issues](../../docs/known-issues.md) and [limits](../../docs/reference/limits.md#what-no-design-can-prevent) that break it, and the [admitted breaks](#admitted-breaks), X4 and so on. **A promise with anything there is broken, whatever the check saw.**

A source is a document, then its heading; "brief" is the requirements, and "same" is the row above.

## The requirements

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P1 | Each direction's byte stream arrives exactly once and in order. Bytes the peer saw acknowledged reached the server application on some host. | brief; promises: 1 | held: all | X9, X10 |
| P2 | At most one server sends segments for a connection at any moment, fenced by a per-connection ownership epoch. | brief; promises: 2 | held: all | K15, K27b, X11, X12 |
| P3 | A handoff commits or aborts as a whole. If the target fails before commit, the source keeps the connection. If the source dies before commit, the connection may be reset but is never silently corrupted. | brief; promises: 3 | held: agents, source-dies, target-dies | X13 |
| P4 | The peer sees no reset or FIN caused by a handoff. p99 stall stays under 200 ms. | brief; promises: 4 | no reset or FIN: all. The 200 ms was **broken** at a load of 400: audit fleet-roll, roll, slow-handshakes, restarts and the three front-drains (235 to 860 ms, X16). Missed: commands. With less load the moved had 83 to 182 ms | K17, K19, X6, X8, X14, X15, X16, X16b, X17 |
| P5 | A handoff may be refused or delayed under overload, never half-done. | brief; promises: 5 | held: overload |  |
| P6 | The client keeps its socket and login, and the application's state travels. | brief; README | held: all |  |
| P7 | 60,000 connections drain in 30 s, while 40 fronts learn at different times. | brief | not checked. `relay lab bench` measures it; `TestDrainWithStaleFrontsAndChurn` is a small run |  |
| P8 | Connections leave a hot server within seconds. | brief; balancing | not checked. `TestAutomaticBalancingCoolsAHotGatewayButLeavesAnElephant` has a small one |  |
| P9 | The peer sees no discontinuity in timestamps or windows. | brief; tcp-state | held: all | K24b |

## Failures

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P10 | Any daemons and stores can stop, in any order, and no client notices outside a handoff. | README; promises: Relay's own failures | held, and missed: no-daemons | F3d, T3b, X18 |
| P11 | Nor do clients notice a filter that spares UDP 7401, expired certificates or jumps of clocks. | same | held: hostile |  |
| P12 | A gateway that is cut off, paused or frozen for less than the grace period keeps its clients. | same | held: freeze, random. Held, and missed: one-way | X19 |
| P13 | New clients are served within 15 s of a gateway's going. | same; Who fails when | held: death, stale-front | H12, H12f, X5 |
| P14 | Nobody is reset without proof of death. The timer takes three grace periods while over a tenth of the gateways, and more than one, are unheard. None runs while half of the gateways or more, and more than one, are unheard. | liveness: Death | held: death, many-unheard | W42d, X20 |
| P15 | With proof, a dead gateway's clients are reset when they next send. | same | held: death, source-dies; audit roll-death | H30b, X5 |
| P16 | A gateway that was declared dead never sends for its clients again. | promises: 2 | held: death | X12 |
| P17 | A gateway that returns takes its buckets back. | liveness: Coming back | held: freeze |  |
| P18 | A death costs only that host's connections, and those in its handoffs. | promises: 3 | held: death, source-dies, deadly |  |
| P19 | If a target fails, the drain goes on to other targets, and ends. | promises: Who fails when | held: target-dies | H2c |
| P20 | If a target fails, connections that it never had stall under 200 ms. | promises: 4 | not judged, on so busy a host. **broken** in [an earlier check](promise-check-7.md), with 1.2 s (H2f, since fixed) | H2, X6 |
| P21 | Killing, pausing or restarting an agent costs no connection, in a handoff too. | promises: Who fails when | held: agents, random, crossfire | H60b, K17 |
| P22 | A straggler stays live, follows later, and outlives its bucket's new owner. | promises: 3 | held: paused-worker, target-dies |  |
| P23 | When a worker crashes, its own connections end and other clients see nothing. | promises: Who fails when | held: no-workers. Held, and missed: workers | K20, X4 |
| P24 | What a crashed worker had written is still delivered. | same | held: audit crashed-writers |  |
| P25 | A paused worker's connections wait, and hold up only the end of a drain, which names it. | same | **broken** in one run of four: paused-worker (H13b, since fixed) |  |
| P26 | Losing a front or a router costs a retransmission, never a connection. | network | held for fronts: fronts, bgp |  |
| P27 | If the store comes back empty, the fleet writes it again. | liveness: After the store loses its contents | held: no-daemons, wiped-store, crossfire | |
| P28 | A store member on an old disk loses no write. | store | held: audit old-disks | X21 |
| P29 | Half-closed and zero-window connections move like any other. | tcp-state: States | held: all |  |
| P30 | A handshake is given up only in the listed cases. | promises: Unfinished handshakes | held for TLS: slow-handshakes |  |
| P31 | Negotiated options, socket options and path MTU move. | tcp-state | held for negotiated options: audit options. The rest is tested against the kernel alone: `TestEveryOptionMoves`, `TestPathMTU` | X17 |
| P32 | kTLS, MPTCP, MD5 and AO sockets are refused by name, unharmed. | tcp-state: States | tested for MPTCP and MD5: `TestADrainNamesWhatCannotMove`. For kTLS, against the kernel alone: `TestKTLSIsRefused`. AO is not checked |  |
| P33 | Past each bound a handoff is refused and counted, and the gateway serves on. | overload | tested for descriptors and workers' room: `TestATargetRefusesWhatItsWorkersHaveNoRoomFor`, `TestAgentsWithFewDescriptorsTakeTurns` |  |
| P34 | A full link costs no connection, and makes no second sender. | hosts: A full link | held: full-link | K19, X8 |

## Commands

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P35 | `drain` exits 0 only when the host can be powered off that instant. | README; promises | held: all | X22 |
| P36 | A drain closes no connection, and stops with a reason after 35 s without progress. | operating: Patching a gateway | held: full-link, paused-worker | H2b, K19, X14, X15, X36 |
| P37 | `drain`, `move` and `rebalance` return when finished, with true counts. | operating | **broken** in one run of two: agents. Since fixed | |
| P38 | Any of them may follow another at once, and one that failed may be run again. | operating | held: all | |
| P39 | Nothing moves unless a command asks, balancing is on, or a gateway returns. | operating; liveness | held: all. **broken** in [the check before](promise-check-8.md). Since fixed | X29, X30, X30b |
| P40 | `--within D` takes from half of D to D. | operating: Patching a gateway | held: patching |  |
| P41 | A drained gateway gets no connections, also after a reboot; all but one may be drained. | same | held: patching |  |
| P42 | A drain does not wait for an unheard gateway that it has no handoff with. | promises: Relay's own failures | held: death, deaf, unheard-drain |  |
| P43 | A stale front holds a drain up, and is named. | network: When a gateway's drain is safe | held: stale-front |  |
| P44 | `move` moves about N. | operating | held: commands |  |
| P45 | `undrain` and `cancel` leave a gateway serving. | operating | held: commands |  |
| P46 | `--dry-run` moves nothing; `--to` names the only targets; Ctrl-C only detaches. | operating: Patching a gateway | held but for Ctrl-C, which was not tried: commands | |
| P47 | `status` gives true states and counts. | operating | held: commands, freeze |  |
| P48 | `where` finds a connection, or exits 1. | operating: Finding a connection | held: commands |  |
| P49 | `dead` ends the wait for a host that is off, and refuses one that is heard. | operating | held: commands, death |  |
| P50 | `remove` takes out only a node that is gone. | operating: Removing a node | held: audit removal |  |
| P51 | Commands exit 0, 1 or 2, and `--json` prints one document. | operating | held: all. Missed: agents |  |
| P52 | `rebalance` evens out load, and moves no bucket twice. | balancing | held: commands |  |
| P53 | Automatic balancing cools hot gateways, comes to rest, and yields to operators. | balancing | held for filling a gateway only: audit balancing |  |
| P54 | A drained front can be powered off at once, and the last is refused. | network: Draining a front | held: fronts, whole-hosts |  |
| P55 | A roll runs each hook only on a drained host, and exits 0 with all serving. | operating: Patching a fleet | held: roll |  |
| P56 | A roll keeps to `--parallel`, `--reserve`, the last front and the store's majority. | same | held for `--parallel` and `--reserve` only: audit roll |  |
| P57 | One roll runs at a time; a stopped one ends its hooks, and can be resumed. | same | held: audit roll-stops | |

## Hosts

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P58 | An upgrade in place costs no connection, and a build that does not fit is refused. | upgrading | held for a restart of the same build: audit restarts. Tested: `TestAFleetIsUpgradedAndRolledBackWhileConnectionsMove`, `TestAnIncompatibleBuildIsRefusedAndTouchesNothing` |  |
| P59 | `raise-version` changes nothing unless every daemon is ready. | upgrading | tested: `TestAFleetsVersionsRiseOnlyOnceEveryDaemonSpeaksThem` |  |
| P60 | Under the units, a plain `reboot` keeps a gateway's connections. | install: What the units do | tested in guests, by `make test-kernels`: `TestUpkeepUnderSystemd` | X24 |
| P61 | `setup` and `join` are safe to repeat; a bad setting exits 2. | three-hosts; configuration | tested: `TestTheFirstPageOfTheGuide`, `TestABadSettingIsNamedWithItsOrigin` |  |
| P62 | Relay copes with narrow MTUs, firewalls, other eBPF, bonds, ECN and a lost VIP. | hosts | held for firewalls, ECN and a lost VIP: bgp; audit firewall-reloads, old-clients, lost-vips. Tested: `TestOrdinaryMTUs` | K27b |
| P63 | Connections move between any two kernels from 6.1. | kernels | tested in guests of 6.1 and 6.12, by `make test-kernels`: `TestUpgradingTheKernel` |  |
| P64 | Metrics, health pages, alerts and `doctor` tell the truth, and change nothing. | monitoring | tested: `TestPrometheusFollowsADrainAndItsAlertsFire`, and `lab/test/doctor` |  |

## The library and the services

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P65 | State, unread input and unsent output travel; a failed move comes back out of `Accept`. | package relay | held: audit library | L7c |
| P66 | `Write` does not block in a move, and after `Handoff` writes nothing. | package relay: Conn | held: audit library |  |
| P67 | A server that has not opted in keeps its connections, and a drain names it. | package relay | held: audit library-stubborn |  |
| P68 | State that `CheckState` rejects, or that is too big, stays on its source. | package relay: Listener | held: audit library-rejected, library-stubborn | L7c |
| P69 | `Stay` and `Pin` keep a connection, and a drain waits for it. | package relay: Conn | held: audit library-stubborn |  |
| P70 | A server that closes on `ErrMoving` stops the drain; a panic costs one connection. | adoption: What to watch for | held: audit library-careless, library | H50 |
| P71 | After `Close`, what was written is still delivered, across moves. | same | held: audit library |  |
| P72 | A parked connection never waits, misses no wake, and is never woken twice at once. | package relay: Park | held: audit library |  |
| P73 | `Retire` passes every connection to the host's other workers. | adoption: Restarting | held: workers |  |
| P74 | With no agent, the library is an ordinary listener. | README: Use it | held: audit library-careless |  |
| P75 | TLS moves at any byte, with no new handshake. | package relaytls | held: all |  |
| P76 | No TLS nonce is used twice, and keys appear in no log or error. | same | held for logs: audit prying. Nonces are tested in one process: `TestNoNonceIsUsedTwiceAcrossMovesAndAborts` |  |
| P77 | A WebSocket moves at any byte; messages are whole and valid. | package relayws | held for whole frames: all. The rest is tested in one process: `TestAnyMessagesWithAnyMoves` |  |
| P78 | HTTP/1 moves between requests, and none is served twice. | package relayhttp | held: audit library | S10a |
| P79 | A `Resumable` event stream moves between events. | same | held: audit library | S10b, S10c |
| P80 | HTTP/2 and hijacked connections are never cut without `--evict`; a drain waits or names them. | http: Connections that cannot move | held: audit library-stubborn |  |
| P81 | A worker in any language that keeps the rules gets all of the above. | worker-protocol | held for P65 and P71, in Python: audit library |  |
| P82 | `fanout` gives each message once and in order, whatever moves or fails. | package fanout; fanout | held in Tidewater and the proxy: all; audit proxy-log-crashes, proxy-agents | N18 |
| P83 | A subscriber that falls behind is told so, and never given a gap. | fanout: Using it | held in Tidewater: audit patching | L3 |
| P84 | Tidewater answers each request once and in order, also after a half-close. | tidewater: The protocol | held: all |  |
| P85 | A subscriber gets each later message once, in order, and none after `UNSUBBED`. | same | held: all |  |
| P86 | A `PUB` is sequenced once, in order. | same | held: all | |
| P87 | Tidewater closes a client only for a long line, no login, or 4 MiB of lag. | same | held for lag: audit patching. A long line is tested in one process: `TestALongLineEndsTheConnection` |  |
| P88 | A move of the proxy's client repeats and loses nothing at the backend. | proxy: What a move does | held: audit proxy-patching, proxy-agents |  |
| P89 | One publish call reaches every client of every proxy, once and in its channel's order. | proxy: In a fleet | held: audit proxy-outages | L3 |
| P90 | Restarting the proxy or the backend gracefully closes nobody. | proxy: Restarting the backend | held: audit proxy-backend, proxy-outages | X26 |
| P91 | Publishing needs the secret, and clients cannot forge `Grip-*` or `Meta-*`. | proxy: In a fleet; grip | held for forging: audit proxy-tricks. The secret is tested in one process: `TestPublishing` | |

## Security (against clients, outside hosts and unprivileged users)

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P92 | Nobody can read or change another's connection or saved state. | SECURITY; threat-model | held for these attacks: audit user-takes-a-port, user-squats, forged-tunnels, proxy-tricks | X27 |
| P93 | Nobody can steer, freeze or end another's connection. | same | held for these attacks: audit user-lingers, user-reshapes, forged-checks, forged-acks, forged-tunnels | S7b, X27 |
| P94 | Nobody can reach a port at a VIP that was not opened. | same; hosts: Ports | held: audit closed-ports | X27 |
| P95 | Nobody can block a drain without being named. | SECURITY | held for these attacks: paused-worker; audit user-lingers, user-reshapes, proxy-tricks, strangers |  |
| P96 | Control ports need a fleet certificate, tunnels a member's address, and heartbeats a signature. | threat-model: From the network | held for tunnels: audit forged-tunnels. Certificates are tested: `TestStrangersAreKeptOut` |  |
| P97 | A SYN flood delays a drain by 10 s at most; a forged SYN takes no tuple. | same | **broken**: audit flood-holds-back and flood-forgets, whose drains took 18.5 and 38.6 s (S16b). Forged SYNs are tested: `TestAForgedSYNHarmsNoLiveConnection` | S16b, X28 |
| P98 | Metrics show no client, key or snapshot, and cannot starve handoffs. | threat-model: Metrics and health | held: audit prying |  |
| P99 | Certificates rotate with no restart, and old ones are then refused. | threat-model: Rotating certificates | held: audit new-authority |  |
| P100 | The lab has no route out, and `down` leaves nothing. | lab | held: audit commands, and `down` in every round |  |

## Later promises

A model that wrote none of the code listed these from today's documents. The tests are the project's own. "Struck" means that [a check](promise-check-13.md) also tried it under faults.

| id | promise | source | verdict | open |
|---|---|---|---|---|
| P101 | `drain --deadline D` returns within D. It exits 0 only if the host is empty, and otherwise says what is left and why. | operating: On short notice | tested: `TestADeadlineBoundsTheDrainOnBothSides`, `TestAtItsDeadlineADrainStopsReportsAndClosesNothing` | |
| P102 | `--evict N/s` resets only what cannot move, no faster than that, and counts it. A slow worker or a target's refusal gets nobody evicted. | same | tested: `TestOnlyConnectionsThatCannotMoveAreEvicted`, `TestNoConnectionIsEvictedForItsWorkersSilenceOrItsTargetsRefusal` | |
| P103 | A drain of several hosts, or of a zone, gives none of them another's connections, and exits 0 only when all can be powered off together. | operating: Draining many at once | tested: `TestGatewaysThatAreWarnedTogetherCanBePoweredOff`, `TestAZoneCanBePoweredOff` | |
| P104 | A crashed gateway's clients that have sent since are reset 4 s after its grace period, which may be as short as 5 s. | liveness | tested: `TestASuccessorResetsTheClientsThatItHasSeenAtTheVerdict` | F3b, H30b |
| P105 | A lost zone's clients are reset after three grace periods, at `--reset-rate`, if most gateways are heard. | liveness: Death | tested: `TestALostZoneIsDeclaredDeadAndItsClientsAreResetInTurn` | |
| P106 | When a gateway's last worker retires, as on SIGTERM, its clients go to other gateways at once. `Close` waits, with no bound, until those that it is not serving have a home. | operating: A gateway with no worker; adoption: Restarting | struck. Tested: `TestWhatAGatewaysLastWorkerLeavesGoesWithItsBuckets` | L7c, X34 |
| P107 | A connection from `relay.Dial` moves with its client, and its backend has P1 to P4 and P9 as a client does. | package relay: Dial; egress | struck, for bytes and endings. Tested: `TestPairsSurviveDrainsAndPowerCuts` | L35g, X35 |
| P108 | A backend that sends on a dead gateway's leg is reset. Nobody can connect to an egress address, or dial from one to a backend that is not allowed. | egress | not checked | |

## Admitted breaks

The documents admit these. Each breaks its promise all the same. "KE" is [the known exceptions](../../docs/reference/promises.md#known-exceptions).
X1, X2, X3 and X7 are gone, with W19, W1, W18 and H13. X29 came with the fix for H4, and X30 with that for H1. X23 went with K25, and X31 is fixed.

| id | breaks | what happens | admitted in |
|---|---|---|---|
| X4 | P23 | A gateway with no worker keeps its share of new clients waiting for 2 to 3 s. One whose workers are hung or full, or that has lost its backend, keeps its share | KE; limits |
| X5 | P13, P15 | A front whose daemon is stopped steers to a dead gateway, if no front that has its daemon can reach it | limits |
| X6 | P20, P4 | If a target dies, stragglers on the source wait up to a second, and seldom 7 s (H2) | limits: Speed |
| X8 | P4, P34 | A drain behind a full link gives up TCP handshakes that the link has delayed | KE |
| X9 | P1 | A crash of a host or a worker, or an exit without `Retire` from connections that it is serving, loses bytes that were acknowledged and not read | promises: 1 |
| X10 | P1 | An urgent byte that came out of order and was read early is offered again | tcp-state |
| X11 | P2 | A SYN-ACK in a full queue can leave after the move; another eBPF program that arrives in a handoff can bypass the fence for 2 s; a reused port's old socket may send | KE; hosts; promises: 2 |
| X12 | P2, P16 | A gateway sends on after a pause that its clock missed, after `relay dead` while it is on, while routers use a front that nobody hears, or after a wipe of the store and a front's reboot; it may then reset its successor's connections | KE |
| X13 | P3 | A target that dies after its vote but before the commit takes the connections with it | promises: 3 |
| X14 | P4, P36 | A drain or a move closes a slow TLS handshake, or resets a slow TCP one in a flood | promises: Unfinished handshakes |
| X15 | P4, P36 | A socket that cannot be woken is ended | operating |
| X16 | P4 | Stall passes 200 ms on a busy host (218 ms; 2.9 s with 500 gateways), behind a full link (17 s and more; the drain may then take minutes, or fail), or after repeated aborts (2 s) | README; limits |
| X17 | P4, P31 | A move drops out-of-order data, which costs a timeout | tcp-state |
| X18 | P10 | With the agent down, a new service gets no clients | hosts |
| X19 | P12 | A cut resets a half-open client if ARP fails too. When two earlier owners return with no store, one's clients wait. A reused tuple's older socket can win, if the gate could not note when one of them began | KE; limits |
| X20 | P14 | A gateway that reaches only its clients is declared dead if none of them can show that it is alive | KE |
| X21 | P28 | With `--wait-for-all=false`, a member that is rolled back while another is down can lose writes | store |
| X22 | P35 | A front that seemed off can return with old steering. A worker with no beacon is waited for a second only | network; worker-protocol |
| X24 | P60 | The host goes down with what is left, if no other gateway serves, or after five minutes | install |
| X26 | P90 | A backend that ignores `Expect` loses a few clients when it restarts | proxy |
| X27 | P92 to P94 | A service's user can open a port that is free, and get the new clients of a service that is not running | threat-model: Not covered |
| X28 | P97 | A forged SYN can delay a tuple's real client for 247 s. A flood holds a drain for more than ten seconds (S16b) | limits |
| X29 | P39 | A gateway that has no worker, or whose last is stopping, gives its buckets away, and takes them back, with no command | operating |
| X30 | P39 | After about 5 s, or 20 s if it is only slow, a drain has a target that keeps refusing stragglers pass their buckets on, so connections move on a gateway that the command did not name | operating |
| X30b | P39 | A gateway that a drain went round, while its agent was stopped, takes back the buckets in which it has clients, with their other connections | liveness |
| X36 | P36 | A drain with `--evict` resets connections that cannot move | operating |
| X34 | P106 | While another process on the gateway still listens, on any port, nothing leaves, and the closed port's new clients are refused | adoption |
| X35 | P107 | A leg that is dialled with no agent or no free port leaves from the host's address, and its client cannot move until it ends | limits |
