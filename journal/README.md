# The journal

One entry for each design decision: the problem, the options with their numbers, and the wrong guesses. An entry tells how things
stood when it was written, in the words and paths of that time. For how they stand now, read the [documents](../docs/README.md).
The authors, testers and reviewers that the entries mention are models.

| folder | holds |
|---|---|
| [decisions](decisions/README.md) | the designs, with the options that lost |
| [bugs](bugs/README.md) | the bugs, by ID or by cause |
| [measurements](measurements/README.md) | runs of past builds |
| [reviews](reviews/README.md) | checks of the promises, of changed tests and of the documents |
| [patches](patches/README.md) | code that was built and not kept |

Each folder's index lists all its entries. The rest of this page is a guide to the main ones, by subject.

Older entries say *coroner* for the failure detector, *heir* for successor, *bury* or *condemn* for declare dead, and *dawdler* for an unfinished handshake.

## The handoff

| entry | what was decided |
|---|---|
| [The unit of steering](decisions/unit-of-steering.md) | Buckets of about 30 connections move, and those that cannot are listed as stragglers. |
| [Legs in the library](decisions/legs-in-the-library.md) | A client and its legs share one lock. Each leg is a message of its own, and closing the client closes them. |
| [Groups](decisions/groups.md) | A client and its legs are one loan, named by its first socket. The agent keeps a leg until it is established. |
| [A scope and a barrier](decisions/scope-and-barrier.md) | A follow-up is a handoff with another scope, and workers are asked in one way. It reads better, and is no shorter. |
| [The commit protocol](decisions/commit-protocol.md) | The source decides alone, with one write to its gate. |
| [Committing through the store](decisions/commit-through-the-store.md) | Built, measured and removed: a store's election would freeze clients for a second. |
| [A slow store](decisions/a-slow-store.md) | A daemon goes on with its watch once the store has shown the same history. |
| [Hold versus drop](decisions/hold-versus-drop.md) | Packets that arrive during a freeze are held, so no client's timer fires. |
| [The datapath](decisions/datapath.md) | Fresh packets queue behind a replay. |
| [The gate as a pipeline](decisions/gate-pipeline.md) | Its layout, the fields of its header, and one netlink library. |
| [Behind a full link](decisions/full-link.md) | A socket moves once the kernel no longer charges it for a segment; Relay's own traffic goes first. |
| [Slow links](decisions/slow-links.md) | A source waits for its vote while its socket shows the snapshots moving. Also: what a full queue drops in silence. |
| [Late SYN-ACKs](decisions/late-syn-acks.md) | No handoff can wait for a SYN-ACK, so it goes in the same line as the handoff's messages. |
| [Overload](decisions/overload.md) | Everything has a bound, and recovery needs nothing that may have run out. |
| [A slow worker](decisions/a-slow-worker.md) | The yield's clock stops while a poll of the worker is out. A follow-up takes several buckets. |
| [Handshakes move](decisions/handshakes-move.md) | An unfinished TCP handshake follows its bucket as numbers, and the owner makes its socket when the client answers. |
| [Slow handshakes](decisions/slow-handshakes.md) | An unfinished handshake is given up only when it is in the way. |

## Sockets and kernels

| entry | what was decided |
|---|---|
| [Dump and restore](decisions/repair.md) | All that can fail is done before the commit. |
| [The urgent byte](decisions/urgent-byte.md) | Only `sock_diag` knows how long the receive queue is; random scripts found two more bugs. |
| [Priming](decisions/priming.md) | Forged ACKs teach a new socket its round trip and window. |
| [Linux 6.1](decisions/linux-6.1.md) | Features are probed; a replay stays on one processor; guests run on the host's own files. |
| [Ordinary hosts](decisions/ordinary-hosts.md) | The gate edits handshakes; programs label their link; daemons keep putting the host right. |
| [The clock, in starved guests](decisions/clock-in-guests.md) | A resent copy can cross with the socket's own segment; the limit on drift measured the emulator. |

## Speed

| entry | what was decided |
|---|---|
| [The baseline](measurements/baseline.md) | The first version to keep the promises at 60,000, against which later ones are measured. |
| [What removing the causes cost](measurements/cost-of-the-causes.md) | On a quiet host, nothing that three runs can show. |
| [A short way through the gate](decisions/a-short-way-through-the-gate.md) | A packet's cost was cold caches, and half of it the meter. |
| [A smaller gate](decisions/a-smaller-gate.md) | Maps that are nearly always empty are tries. |
| [Batch size and pace](decisions/pace.md) | A drain slows down when its freezes grow long. |
| [How many handoffs run at once](decisions/the-window.md) | A window of connections and bytes settles where the mean freeze meets a budget. |
| [Smaller handoffs](decisions/smaller-handoffs.md) | Handoffs of 48 halve the freeze, and cost time and CPU. They are kept as a patch. |
| [Giving way](decisions/giving-way.md) | A drain pauses while workers queue for a processor; their share of the processors was the worse signal. Its signal was replaced: see the next. |
| [Wake-ups, and what a burst is](decisions/wake-ups.md) | A third of serving was waking threads. A drain tells a burst by its traffic. |
| [What a worker spends](measurements/serving-in-a-burst.md) | Three fifths of a delivery is the send. The standard burst overloads the gateways, and no choice of threads helps. |
| [The speed of each interface](measurements/interfaces.md) | One echo service, written six ways. A large state is the worst gap. |
| [Fewer system calls](decisions/cheaper-repair.md) | Options are read once for each listener, and an ACK is provoked less often. |
| [Repair in the worker](decisions/repair-in-worker.md) | Built and measured, and it gained nothing, so repair stays in the agent. |
| [One worker for each bucket](decisions/one-worker-for-a-bucket.md) | Built and measured: 18% less CPU for a move, and not yet fit to keep. |
| [The cost and the rate of a move](decisions/cost-of-a-move.md) | One worker for each bucket, finished; shared calls; five candidates built and taken back. 30% less CPU, and four aims missed. |
| [A cheaper handoff](decisions/a-cheaper-handoff.md) | Shared writes and calls, one process for a handoff, and why a move still costs twice its aim. |
| [Sending the fronts only what changed](decisions/steering-changes.md) | A gateway's claims are stored as a base and a log of changes, which cut the bytes of a drain tenfold. |
| [Fan-out](decisions/fanout.md) | A router sends each worker only its topics, and a move, a gap and a restart are one case. |
| [The speed targets, on the harder load](measurements/targets-2.md) | Half the stall, and still missed; two cases got slower. |
| [The speed targets, after cheaper serving and moves](measurements/targets-3.md) | An eighth of the stall; every run of every target, and what bounds each miss. |
| [The speed targets, measured](measurements/targets.md) | Which are met and which are missed, with every run. |

## The application

| entry | what was decided |
|---|---|
| [The library's API](decisions/library-api.md) | A move is an error from `Read`, and every connection comes out of `Accept`. |
| [Servers that a drain treated badly](decisions/awkward-servers.md) | `Accept` never moves; a declined move is remembered; a slow target earns time by answering late. |
| [The library as a module](decisions/library-module.md) | Three old dependencies, Go 1.24, and its tests against other implementations live elsewhere. |
| [Parked connections](decisions/parked-connections.md) | Parking is a mode of the ordinary connection. It saves most of the memory, and no CPU for a send. |
| [net/http](decisions/net-http.md) | net/http never reads past the end of a request, and an event stream moves by repeating its request. |
| [A proxy that keeps nothing upstream](decisions/proxy.md) | `relay-proxy` speaks GRIP. A client's message either travels or is answered, and a position names its log. |
| [relay-edge](decisions/edge.md) | A pair writes all that it reads, so it can move at any moment. Resets, tickets and reloads; why a message costs what it does in HAProxy. |
| [The proxy at scale](decisions/proxy-at-scale.md) | It ran out of ports, and a backend's restart closed clients. Calls now take turns, and wait for `100 Continue`. Figures against Pushpin. |
| [Layered state](decisions/layered-state.md) | TLS and WebSocket are listeners that save their own state. |
| [The TLS record layer](decisions/tls-record-layer.md) | crypto/tls shakes hands, and we protect the records. |
| [Trusting a worker](decisions/worker-trust.md) | A worker proves its port with its listening socket, and can hurt no other. |
| [Absent workers](decisions/absent-workers.md) | A beacon, not a timer, tells a paused worker from one that has ended. |
| [Resuming a subscriber](decisions/tidewater-resume.md) | A number for each topic travels, not a queue. |
| [The longest line](decisions/longest-line.md) | Tidewater delivers every legal message whole. |

## Failures

| entry | what was decided |
|---|---|
| [Failing static](decisions/fail-static.md) | A gateway that stops answering keeps its connections. Only a reboot, an operator or a confirmed grace period makes it dead. |
| [Three gaps in failing static](decisions/fail-static-gaps.md) | Packets carry their sender's clock; a gateway remembers the buckets that it gave up; a target with no agent is bypassed. |
| [Ages of sockets](decisions/socket-ages.md) | Each agent leaves them for the next, since the kernel cannot say. |
| [Egress addresses](decisions/egress-addresses.md) | A leg's tuple is solved for, so that it falls in its client's bucket. Successors search for a dead gateway's legs. |
| [Checking the edge](decisions/checking-the-edge.md) | Chaos and the audit send some clients through `relay-edge`, when asked. |
| [No router of our own](decisions/no-router.md) | A front announces through its kernel, and goes on standby only if other fronts do better. |
| [Slow restarts](bugs/slow-restarts.md) | A starting agent waits for the kernel's lock on links, and its clients for their next try. Nothing was changed. |
| [One planner](decisions/one-planner.md) | One daemon reads a census and deals out the lost buckets. Conditional writes fence it, so nobody is elected. |
| [The store](decisions/store.md) | One record for each gateway, which the fleet can put back if all is lost. |
| [Without the store](decisions/without-the-store.md) | A target proves that it has the store; a gateway that boots waits to be remembered. |
| [Old disks](decisions/old-disks.md) | A member of the store has its disk checked against the others before it votes. |

## Running a fleet

| entry | what was decided |
|---|---|
| [Deadlines and eviction](decisions/deadlines.md) | A deadline replaces every other patience, and only what is known not to move is evicted. |
| [Many drains](decisions/many-drains.md) | Each source works out the same sharing of the targets, with no leader. |
| [Rolling](decisions/roll.md) | Each drain gets patched targets of its own, and a hook cannot outlive the roll's lock. |
| [Balancing](decisions/balancing.md) | Each gateway compares itself with 16 neighbours, and nobody is in charge. |
| [Metrics](decisions/metrics.md) | A daemon samples itself, so a scrape cannot slow a handoff. |
| [Configuration](decisions/configuration.md) | The flags are the file's schema. |
| [Draining at shutdown](decisions/units.md) | One systemd unit drains as it stops, and another undrains. |
| [Versions](decisions/versions.md) | The fleet has a version, and a build speaks a span of them. |
| [Changing the authority](decisions/authority-rotation.md) | Relay does etcd's TLS for it, so nothing restarts. |
| [Three clean hosts](reviews/three-clean-hosts.md) | The guide under real systemd: `init` and the drain at shutdown both gave up too soon. |
| [Upgrading from a real release](decisions/upgrading-from-a-real-release.md) | Each host reboots, and the test runs the old programs. |
| [Raising a fleet's versions](decisions/raising-versions.md) | They are kept among the members, in keys that only add up. |

## The code

| entry | what was decided |
|---|---|
| [A log with no `max_bytes`](bugs/N17-no-max-bytes.md) | NATS discards nothing; only routers do. |
| [A copy from an earlier run](bugs/N18-a-copy-from-an-earlier-run.md) | A retry across a restart of NATS fails, since nothing can show that its copy was synced. |
| [Four modules](decisions/modules.md) | The library, the server, the examples and the lab live apart. |
| [A faster CI](decisions/faster-ci.md) | More labs at once, a process for each of the datapath's tests, and three lanes. |
| [The agent's parts](decisions/agent-parts.md) | The loop is reached only by its mailbox; twins in memory; reasons are codes. |

## Checking it

| entry | what was decided |
|---|---|
| [The lab's fabric](decisions/lab-fabric.md) | No mounts and no pid files, so a lab leaves nothing behind. |
| [The WAN emulator](decisions/wan-emulator.md) | It runs in user space, keeps each flow in order, and owns up to its drops. |
| [The bench's workload](decisions/bench-workload.md) | All traffic follows from a seed, and repeats exactly for the control. |
| [A harder bench](decisions/harder-bench.md) | Smaller updates, seeded bursts, busy clients, and one cheap client for everything. |
| [Comparisons](decisions/comparisons.md) | Each rival gets a fresh lab, the same traffic, and every advantage. |
| [The simulation](decisions/simulation.md) | The real protocol runs against models, a million schedules at a time. |
| [Spreading successors](decisions/spreading-successors.md) | Shares that the members alone decide need not take turns at the store. One planner has replaced that. |
| [Simulating failover](decisions/simulating-failover.md) | The real machines replace a hand copy, and each death is judged. |
| [One clock for a crash](decisions/one-clock.md) | Clients are told 4 s after the grace period, and many deaths end. |
| [A front that is lost with its gateway](decisions/a-front-that-is-lost-too.md) | A death passes over it, and its word alone is then no lease. |
| [Proving that the checks can fail](decisions/mutation.md) | Each safety condition is removed in turn, in one build. |
| [A sixth of the fleet at once](measurements/a-sixth-at-once.md) | 350 gateways meet the deadlines; 500 on one machine do not. What an agent costs at rest, and why it still watches everybody. |
| [Rolling 500 gateways](measurements/scale.md) | The fronts share barriers; the long steering delays are the one machine's. |
| [500 gateways on separate machines](measurements/five-hundred-on-separate-machines.md) | A sixth, a zone and a roll meet their deadlines. Steering is late, and a sixth that dies unwarned swamps the store. |
| [Separate machines](measurements/separate-machines.md) | Twelve gateways, installed by the guide, rolled under faults; it found two bugs. |
| [Separate machines, at size](measurements/separate-machines-2.md) | 60,000 drained six times behind BGP routers, rolls under faults, and an hour in which nothing leaked. |
| [Simulating 30 million](measurements/scale-simulation.md) | Twelve bytes for each connection, and the real planners. |
| [Half-open connections](decisions/half-open-connections.md) | They now outlast a freeze and a hold; two clients that hung were the audit's own doing. |
| [Chaos](decisions/chaos.md) | Every lost connection must be put down to one fault. |
| [Chaos's excuses](decisions/chaos-excuses.md) | A reset after both sides had closed; each excuse tied to its fault; how a missing fence shows. |
| [Chaos, made strict again](decisions/stricter-chaos.md) | Stalls fail the suite; sick, full and lost targets; crashes; narrower excuses; every run. |
| [A client that is cut from its front](bugs/cut-from-a-front.md) | The trail cannot see what that cut drops, so the judge blamed Relay for a stall. |
| [Testing that it fails static](decisions/testing-fail-static.md) | Idle clients, long and correlated faults, and a judge that excuses no cut. |
| [Flaky tests](bugs/flaky-tests.md) | Each was traced, and most were the system's fault. |
| [Changed tests](reviews/changed-tests.md) | Each test that was changed after it failed, and whether it is as strict. |
| [Changed tests, the second time](reviews/changed-tests-2.md) | After the grace period and the end of the router: four tests were lost, and some excuses are too wide. |
| [Restored tests](reviews/restored-tests.md) | The audit, and the tests outside chaos and the simulation, made as strict as they had been. |
| [The fifteenth check](reviews/promise-check-15.md) | What held after the fixes of 63ae1b46's bugs, and what their testers broke. |
| [The check for 0.2.0](reviews/promise-check-14.md) | New rounds of the audit, what ran and what did not, and every failure. |
| [The list of promises, with verdicts](reviews/promise-list-verdicts.md) | Each promise's source, and what the ninth check found. |
| [The audit's runs](reviews/audit-runs.md) | Its numbered findings, and its first five runs. |
| [Four ways to empty a gateway](measurements/comparison/README.md) | An early build's drain beside a reconnect of every client, with plots. |
| [Changed tests, the third time](reviews/changed-tests-3.md) | Most are as strict. A drain lost its deadline, chaos's floor on load is easier, and its narrower rules do not fail the suite. |
| [Changed tests, the fourth time](reviews/changed-tests-4.md) | None is wrong. Three are looser, each for a stated reason. |
| [Changed tests, the fifth time](reviews/changed-tests-5.md) | Two were looser, and one of those hid a bug. Both are mended. |
| [Changed tests, the sixth time](reviews/changed-tests-6.md) | The fleet roll's load is still easier. None of S7b, K19, S15b and W42d is shown to be a limit. |
| [Documents that disagreed](reviews/documents-that-disagreed.md) | What became of 16 contradictions, and of 33 exceptions to the promises. |
| [Limits that were bugs](reviews/limits-that-were-bugs.md) | Eight more exceptions became known issues. |
| [Installing 0.2.0](reviews/installing-0.2.0.md) | The package has the lab. `go install` needs a clone. |

## Designs that were replaced

| entry | what was decided |
|---|---|
| [The lease and the coroner](decisions/lease.md) | The fronts renew a gate's lease, and declare a silent gateway dead. Replaced by [Failing static](decisions/fail-static.md). |
| [Fifteen seconds](decisions/fifteen-seconds.md) | Three needless waits were taken out of declaring a gateway dead. Replaced by [Failing static](decisions/fail-static.md). |
| [Heirs](decisions/heirs.md) | A dead gateway's successor sends no reset until other gateways have listed their stragglers. Partly replaced by [Failing static](decisions/fail-static.md). |
| [The router](decisions/router.md) | Relay's own router probed the fronts. Replaced by [No router of our own](decisions/no-router.md). |
