# Checking the edge

Chaos and the audit had no pairs, so nothing checked `relay-edge` under their faults. This was done by a model that wrote none of the edge.

## Options

| | |
|---|---|
| pairs in every run | changes the load of each existing fault test, and of every recorded seed |
| a checker of their own | repeats the judges that say which fault may cost which connection |
| **`--edge` in the lab** | chosen. The lab restarts the edge with a node's other workers, and a pair's client is judged as any other |

Chaos's backend is the publishers' Tidewater, whose checksums cover the upstream. The audit's is an echo that records what it got, and names each leg by its PROXY header.

Neither captures the legs, so two senders on one would show only as wrong bytes or a reset. For the same reason chaos lets any fault but a store's explain a pair's stall, which is why `--edge` is off there.

## What they found

All ran on four cores that other work kept full, so their times say little.

| run | result |
|---|---|
| chaos, seed 1: 200 clients, 45 faults of 37 kinds, 9,504 handoffs | no wrong byte, and no loss or long stall unexplained. It failed the p99, with 257 ms beside a control of 168 |
| the audit's six `edge-*` rounds, with `-connections 450` | five passed. E1 and E2 held in all, for 5,409 pairs |

`edge-outages` broke P2 once: a connection went from gw1 to gw4 to gw3 in 0.2 s, during one drain, and arrived whole. By the logs, gw1 had taken over 64 buckets from the paused gw3, and drained them to gw4
just as gw3 came back for them. The judge expects a return after a cut or a freeze, but not after a pause. It was left as it is.

## Trying to break it

About 3,300 pairs of 13 kinds went through 13 drains and four power cuts, with both streams checked: in mid-handshake, stalled or half-closed either way, reset with bytes queued, closed at once, and dialling a backend that was slow to accept.
They used both families, TLS on either side, and gateways whose certificates and settings differed. None lost a byte. Nor did `pgbench` or `redis-cli` reconnect, on three hosts with one spare address.

| tried | seen |
|---|---|
| 40 pairs stalled both ways, with 776 MB on their way | the edge grew by 190 kB for each, and all moved |
| more clients than descriptors | it served 9,375, and a drain moved them. The next ones waited in the listen queue |
| a backend that drops SYNs | the drain waited 10 s for those dials to fail |
| a target that ends TLS where the source does not | the drain failed and said why, and nobody was lost |
| SIGTERM for a host's only edge, beside another worker | its pairs waited for the next edge. New clients were refused meanwhile |
| SIGKILL | idle clients got a FIN |
| `listen: 0.0.0.0:443` with `backend: 127.0.0.1:443` | accepted, though it would dial itself. Fixed |
| `listen: *:443`, as HAProxy has it | a YAML error that named no cause. Fixed |
