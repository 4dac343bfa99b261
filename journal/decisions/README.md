# The decisions

Each entry has a problem, the options that were tried with their numbers, and the reason for the choice.

<!-- Written by scripts/index-journal.sh. -->

- [A worker that is alive and has no link](absent-workers.md)
- [The agent's parts, and reasons as values](agent-parts.md)
- [An answer follows the first head that the log gives after it](an-answers-place-in-the-log.md)
- [Changing the authority with no restart](authority-rotation.md)
- [Servers that a drain treated badly](awkward-servers.md)
- [A cheaper handoff](a-cheaper-handoff.md)
- [A drain ends no handshake unless it was given a limit](a-drain-ends-no-handshake.md)
- [A front that is lost with its gateway](a-front-that-is-lost-too.md)
- [A short way through the gate](a-short-way-through-the-gate.md)
- [A silent client is left to TCP](a-silent-client-is-left-to-tcp.md)
- [A slow store gets less work](a-slow-store.md)
- [A slow worker](a-slow-worker.md)
- [A smaller gate](a-smaller-gate.md)
- [A state is built once](a-state-is-built-once.md)
- [A store for thousands of gateways](a-store-for-thousands.md)
- [A stream could be admitted before the vote](a-stream-is-admitted-before-the-vote.md)
- [A tunnel that the kernel can merge, and its tag](a-tunnel-that-merges.md)
- [A write carries what it was judged by](a-write-carries-its-verdict.md)
- [Balancing](balancing.md)
- [Batches on the worker link](batches-on-the-worker-link.md)
- [The bench's workload](bench-workload.md)
- [Birth: the kernel makes the target's socket](birth.md)
- [Buckets and tables for a million](buckets-for-a-million.md)
- [A gateway has buckets only while it can serve every port](buckets-only-while-it-can-serve.md)
- [What the proxy does after a call in doubt](calls-in-doubt.md)
- [Crash points, chaos and planted bugs](chaos.md)
- [Chaos: a stray reset, narrower excuses, and a missing fence](chaos-excuses.md)
- [Fewer system calls in a move](cheaper-repair.md)
- [Checking the edge](checking-the-edge.md)
- [The clock, in starved guests](clock-in-guests.md)
- [The commit protocol](commit-protocol.md)
- [Deciding alone, against committing through the store](commit-through-the-store.md)
- [What a drain is compared with](comparisons.md)
- [The flags are the configuration's schema](configuration.md)
- [Cores of their own](cores-of-their-own.md)
- [The cost and the rate of a move](cost-of-a-move.md)
- [The datapath: replaying in order, and what a packet costs](datapath.md)
- [Deadlines and eviction](deadlines.md)
- [relay-edge: a pair that holds nothing](edge.md)
- [relay-edge: one line for a connection, wherever it ends](edge-access-log.md)
- [relay-edge: choosing backends, and knowing that they work](edge-backends.md)
- [relay-edge: reading HTTP without losing the power to move](edge-http.md)
- [relay-edge: limits that a move does not disturb](edge-limits.md)
- [How the edge looks a name up](edge-names.md)
- [What outlives a reload of the edge](edge-reloads.md)
- [relay-edge: its backends in `relay status`](edge-status.md)
- [relay-edge: client certificates, routes by SNI, and small records](edge-tls.md)
- [Egress addresses](egress-addresses.md)
- [Failing static](fail-static.md)
- [Three gaps in failing static](fail-static-gaps.md)
- [Fan-out, and what bounds a burst](fanout.md)
- [A faster CI](faster-ci.md)
- [Fifteen seconds, with skew and a failing store](fifteen-seconds.md)
- [Behind a full link](full-link.md)
- [The gate as a pipeline](gate-pipeline.md)
- [Giving way](giving-way.md)
- [Groups](groups.md)
- [Half-open connections](half-open-connections.md)
- [Handshakes move](handshakes-move.md)
- [A harder bench](harder-bench.md)
- [What an heir may assume](heirs.md)
- [Hold versus drop](hold-versus-drop.md)
- [Kubernetes: a finalizer holds `kubectl drain`](kubernetes.md)
- [The lab's machines and fabric](lab-fabric.md)
- [Lanes, and a drain that uses its notice](lanes-and-notice.md)
- [Late SYN-ACKs](late-syn-acks.md)
- [Layers that carry their own state](layered-state.md)
- [The lease and the coroner](lease.md)
- [Legs in the library](legs-in-the-library.md)
- [The library's API, and what is behind it](library-api.md)
- [The library as a module](library-module.md)
- [Linux 6.1](linux-6.1.md)
- [The longest line](longest-line.md)
- [Many drains, with no leader](many-drains.md)
- [Metrics that cannot slow a handoff](metrics.md)
- [Four modules](modules.md)
- [Proving that the checks can fail](mutation.md)
- [net/http](net-http.md)
- [No router of our own](no-router.md)
- [A store on an old disk](old-disks.md)
- [One clock for a crash, and resets at the verdict](one-clock.md)
- [One planner deals out the lost buckets](one-planner.md)
- [Upgrades reach back one release, and stored data reaches back to the first](one-release-back.md)
- [One worker for each bucket](one-worker-for-a-bucket.md)
- [Ordinary hosts](ordinary-hosts.md)
- [Overload](overload.md)
- [Batch size and pace](pace.md)
- [Parked connections](parked-connections.md)
- [Pausing tests, to find those that fail by chance](pausing-tests.md)
- [Priming: teaching a new socket what the old one knew](priming.md)
- [A proxy that keeps nothing upstream](proxy.md)
- [The proxy at scale](proxy-at-scale.md)
- [Raising a fleet's versions](raising-versions.md)
- [Random delays, to hunt tests that fail by chance](random-delays.md)
- [Reading a quiet socket in place, and closing it later](reading-a-quiet-socket-in-place.md)
- [A move earns its speed by receipts](receipts.md)
- [Dump and restore: what goes where](repair.md)
- [Repair in the agent, or in the worker](repair-in-worker.md)
- [Revoking a certificate, and changing the key of the signals](revoking-and-rekeying.md)
- [Roles, and a door that reads what it lets in](roles-and-the-stores-door.md)
- [Rolling a fleet](roll.md)
- [Room in the gate](room-in-the-gate.md)
- [The router](router.md)
- [A scope and a barrier](scope-and-barrier.md)
- [Simulating failover](simulating-failover.md)
- [The simulation](simulation.md)
- [Slow handshakes](slow-handshakes.md)
- [Slow links](slow-links.md)
- [Smaller handoffs, and shorter batches](smaller-handoffs.md)
- [How old is a socket, after the agent has restarted?](socket-ages.md)
- [What a drain does with the time that it can spare](spare-time.md)
- [Splitting the agent](splitting-the-agent.md)
- [Spreading successors](spreading-successors.md)
- [Sending the fronts only what changed](steering-changes.md)
- [The store, and losing it](store.md)
- [A handoff's messages go on streams](streams.md)
- [Chaos, made strict again](stricter-chaos.md)
- [Testing that Relay fails static](testing-fail-static.md)
- [The application's share of a move](the-applications-share-of-a-move.md)
- [The middle of a handoff: flat snapshots, one event, and a pool](the-middle-of-a-handoff.md)
- [The source's loop, and what grows with a gateway](the-sources-loop.md)
- [How many handoffs run at once](the-window.md)
- [The workers' share of a dense drain](the-workers-share-of-a-dense-drain.md)
- [How a Tidewater subscriber resumes](tidewater-resume.md)
- [Our own record layer behind crypto/tls](tls-record-layer.md)
- [Draining at shutdown](units.md)
- [The unit of steering](unit-of-steering.md)
- [Wire 5: upgrading from 6ddb613d, and deleting the way from 0.2.0](upgrading-from-6ddb613d.md)
- [Upgrading from a real release](upgrading-from-a-real-release.md)
- [The urgent byte, and testing repair against a twin](urgent-byte.md)
- [A move is good only once its target has accounted for it](verdicts-and-trials.md)
- [Versions, and upgrading in place](versions.md)
- [Wake-ups, and what a burst is](wake-ups.md)
- [The WAN emulator](wan-emulator.md)
- [What a delivery costs](what-a-delivery-costs.md)
- [When a link to the log breaks](when-a-link-to-the-log-breaks.md)
- [Two gaps where the store is missing](without-the-store.md)
- [How far the agent trusts a worker](worker-trust.md)
