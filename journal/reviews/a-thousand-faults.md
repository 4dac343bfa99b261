# A thousand faults before 0.3.0

A model that wrote none of Relay ran `relay lab chaos` on fresh seeds, with captures. **Seven runs passed, with 1,050 faults and 250,214 handoffs.** Among those faults were 25 `rekey` and 13 `remove-gateway`.
None of the seven had `--edge`: its four runs failed or were stopped, for the reasons below. No run that reached a verdict had a wrong byte or an unexplained reset. Chaos itself was not changed.

## The load was not the default

Three to five labs shared four cores. At the default of 2,000 connections, four labs mended 25 faults in two minutes, which would not have finished in the hour that we had. So the rest ran with `--connections 300 --churn 10`, and the default limits.
A fault then took about 6 s. The first 41 are one of each kind, and take nearly twice that.

## Every run

| seed | commit | flags | faults | handoffs | result |
|---|---|---|---|---|---|
| 110901-110904 | 69b023df | default load: plain, `--gro`, `--edge`, routers | 25 in all | | stopped, as too slow |
| 110911 | 69b023df | `--routers 2 --firewall` | 150 | 31,912 | passed |
| 110912 | 69b023df | `--gro` | 150 | 34,861 | passed |
| 110913 | 69b023df | `--edge` | 23 of 150 | | **stopped once its drains had failed:** X40b |
| 110914 | 69b023df | `--edge`, without `kill-agents` and `long-kill-agents` | 150 | 35,059 | **failed:** `short-stall` alone |
| 110915 | 69b023df | `--edge --gro`, without the five `-target` faults | 100 | 19,406 | **failed:** `short-stall` alone |
| 110921 | 69b023df | a WAN that loses 10%; see below | 6 | 382 | **failed** |
| 110931 | 69b023df | | 300 | 72,418 | passed |
| 110932 | 69b023df | `--gro --routers 2 --zones 2` | 300 | 67,852 | passed |
| 110933 | 80cb2c06 | as 110914 | 70 of 175 | | **ended with no verdict:** X40b |
| 110941 | 9007ecc4 | `--gro`, without `full-target`, which is slow | 75 | 19,790 | passed |
| 110942 | 9007ecc4 | `--routers 2 --firewall`, without `full-target` | 50 | 14,058 | passed |
| 110951 | 9d90be02 | ten kinds, mostly deaths, after a change to their resets | 25 | 9,323 | passed |

## The short stalls

`short-stall` is judged before the first fault. We repeated that part with the four cores to itself, as `--faults 0`. All four runs passed. These are the p99 stalls, in ms.

| seed | on shared cores: control, then handoffs | alone: control, then handoffs |
|---|---|---|
| 110914 | 66, and up to 371 | 10, and 29 |
| 110915 | 146, and up to 569 | 12, and 22 |
| 110952, `--gro`, default load, 9d90be02 | | 27, and 177 |
| 110953, `--edge`, default load, 9d90be02 | | 31, and 68 |

So we blame starvation (V38b). In that round of 110914, all six worker processes of one gateway were late to answer their agent at once.
An earlier stall of 293 ms with `--gro` on shared cores did not come back, but 177 ms is near the limit, and we did not trace it.

## The edge's failed drains are X40b

In 110913, agents were away for 28 s. The drains named pairs that were dialled "because there was no agent", and `ss` showed those legs at the gateway's own address.

In 110933 a `kill-agent` of 0.6 s did it, since the restart took the rest of 5.3 s on busy cores. The reason was "the agent did not answer", so we first suspected the wipe of the store that followed. But the eleven legs' inode numbers lie beside those of the edge's new links to the agent, so they were dialled as it started.
A later `restart-workers` waited two minutes for the old edges, which rightly kept serving those pairs, and that ended the run. The known issue and chaos's page now say so.

We did not mend it. With no agent, the choice is to serve from the host's address or not to serve.

## The lossy WAN

Run 110921 had `--connections 30 --churn 40 --operators 1 --grace 10s --only kill-gateway --patience 90s --min-handoffs 1`, and a build that printed when each client said goodbye.

- **The FINs.** The judge allows a FIN only if the client ended as `Left`, which needs that FIN to arrive, or if a death had begun. Two clients said goodbye, were sent a FIN 4 and 38 ms later, never saw it, and were reset after their gateway's death. Both FINs came just after the fault began, so they were excused. One that came a second sooner would be reported. So we saw the mechanism, and not the report itself.
- **A sender that "never caught up".** A handshake moved unfinished, and the new owner sent its keepalive, whose number is one behind by design. The client's limit for the dial was 2 s, and had passed. The checker takes that last segment for a sender that fell behind. This is read from the trace and the drain's log.
- **Two clients timed out.** The capture shows a reset to each, which the WAN presumably dropped (H30b). The stalls that it reported were not traced.

## Roles and revocation, checked again

These passed once each, at 80cb2c06 or before: the unit tests of the wire's and the store's rights and of users' shares, the four tests in `faults/trust_test.go`, `TestAWorkerCanHurtOnlyItsOwnService`, `TestARemovedGatewayGetsNoLeaseAfterTheStoreIsLost`, `TestEveryCertificateExpires`, and the upgrade from 0.2.0.

- `TestEachRoleIsRefusedWhatIsNotItsOwn` left out eight calls, and one was `Deliver`, which carries the handoffs. It now tries every call with every role.
- Chaos's `rekey` does not require the command to succeed, since other faults may hold it up. It shows that clients come to no harm.
- One stolen gateway's key can still have the store emptied and then write to it (V46b).
- A service that uses over half of its bound on links still cannot run its replacement beside it. The bound is an eighth of the agent's descriptors.

**`relay setup` stays one command,** by another model's reading. It gives each host every role that it needs, with no flag, and `TestTheFirstPageOfTheGuide` runs the guide's commands on a new fleet, which demands roles.
After `relay remove` or a revocation, the same `setup` issues certificates that are newer than the revocation, and `join` installs them. No test runs `setup` after a removal. `TestARevokedCertificateIsShutOutForGood` shows only that a newer certificate is admitted.
`join` does not ask the fleet, so with a removed host's old file it keeps the revoked certificate, and does not say so.
