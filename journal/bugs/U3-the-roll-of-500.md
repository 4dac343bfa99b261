# U3: clients wait for seconds in the roll of 500

**Found by:** a run of `relay lab scale`; the review of 10ca791 listed it from the record.

**How it showed.** `relay lab scale` lost nothing, but its clients' p99 wait was 1.5 to 2.9 s, where an earlier build had 349 ms. It had no control, so nobody could say whether handoffs were the cause.

**What we did.** It has `--control` now. We ran it again at full size, with no cores set aside.

| machine | build | cores at rest, of 32 | outcome | lost | longest wait, p99 |
|---|---|---:|---|---:|---:|
| idle | `10ca791` | 24.8 | **the roll stopped** after 2 gateways | 0 of 500,000 | 4.6 s |
| the same | `466cba0` | 28.3 | **it stopped** before any | 0 of 500,000 | 6.8 s |
| shared with builds and tests | `466cba0` | | **it stopped** before any | no report | |
| the same, `--control` | `466cba0` | | **it could not empty its spares** | no clients yet | |

Each stopped with "the store did not answer", and the store's log on the shared machine has slow requests from its first second. It got 1.1 to 1.7 cores, among about 4,000 processes.
The machines on which the roll did finish needed only 17 cores at rest. So these cannot carry 500 gateways, with the fixes or without.

**What that shows.** In the second run **no connection moved, and no handoff was aborted, and clients still waited 6.8 s.** So a full machine is enough for such waits. It does not show that handoffs add nothing to them.

**What the fixes cost there.** At rest the 40 fronts took 8.1 cores, up from 5.8, and the 500 agents 11.0, up from 8.8. The lab took 375 s to start, up from 98. The largest agent had 325 MB, up from 93.
That is one run of each, on a machine that was full, and none of it was traced. **The present build has never finished a roll of 500.**

**Read, and not tried.** A daemon whose sign of life takes over a second drops its lease and asks for another (`keepLeased`), which gives a slow store more to write.
The log had about 10 slow grants a second, among 300 lines, so we did not take that for the cause.
