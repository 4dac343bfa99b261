# Restored tests

[Three](changed-tests.md) [earlier](changed-tests-2.md) [reviews](changed-tests-3.md) found tests that had been eased. These are the ones outside chaos and the simulation.

| test | is now | what that showed |
|---|---|---|
| `TestAFleetRestoresAWipedStore` | Its drain ends within 4 s of the store's return. | It takes 2.7 to 3.1 s, most of it for the dead front. The pace left the fronts 1.75 s, and now leaves 2.75 where it can. |
| `TestTenThousandMoves` | Outside a guest, the clock gains at most 2 ms a move, and the round trip stays under 1 s. Copies are delivered, in order of their timestamps. A third case marks every flight as overdue. | Nothing. A dump that was preempted for over 1 ms is taken off the gain, since the test itself adds that to the snapshot's age. |
| `TestUpgradingTheKernel` | Each drain has overdue flights. The client's link is captured, and each copy's timestamp must lie between the socket's own. | Nothing, in 54 copies. Its guest still has two threads and a high priority. |
| `TestAnIdleConnectionHoldsNoBuffer` | The median of nine, against 6,640 bytes, which is the old 7,400. | One reading in seven was over, since each end of a worker's link kept two buffers of up to 256 KiB. They now keep 64 KiB, and 45 readings were 6,281 to 6,490. |
| audit: P5 | A round whose control missed 200 ms makes it exit 1. An empty group fails. A connection that is lost later is timed until then. | `stragglers` now has a group that moved. |
| audit: losses | The gates are read at each death, as in chaos. Nothing is excused as "on its way", nor if another gate has kept it. | Nothing. |
| audit: the WAN | It loses packets to the end. Only its own clients, and only if their gateway was away, get one more retry than 40 s allows. | Nothing. |
| audit: `unconfirmed` | Both faults: a front that is cut from the store, and one with no daemon. | Nothing. |
| audit: `target-dies` | One drain, the default grace, and the target left off. `target-dies-in-handoff` aims at a handoff, and allows the drain a grace period more (H2b). | Nothing. |
| `lab/machines/roll` | The rounds `fleet-roll*` play it on one machine, with a bound on every wait. | p99 was 26 ms with no fault. With faults of 5 s, the worst wait was 7.2 s. |

These had been restored already, which we confirmed by reading: the audit's slow backend and first judge for the proxy (a304e19);
`TestADrainNamesATargetThatLostTheStore...`, which [sets its fault up once](../bugs/T1-agent-tests-on-a-busy-machine.md); and, for the older fault tests,
`TestADrainOutlivesATargetThatDiesAfterACommit`, with one drain, the default grace and the target left off. The others keep their short grace, since they are about what follows a death.

**Costs.** A drain with `--within` under 11 s has less time to wait for bursts, and none at 6 s or under. No pace can leave 2.75 s of 4, since a drain must also take half of its time.
A link allocates afresh for a batch of over 64 KiB.

**Where the new rounds were wrong at first.** F2 blamed a gateway's first death for a wait that a later one had caused, so it now takes R8's deadline; that is the same 2 s in every other round.
`target-dies` ended before TCP's first retry after the verdict. One client of `proxy-tricks` had no pace.

## Documents that contradicted one another

[Five were left](promise-check-1.md#documents-that-contradicted-one-another). promises.md now states each promise as the requirements do, and names what breaks it:
a second sender (P2's breaks), a target that dies before the commit ([X13](../bugs/X13-between-vote-and-commit.md)), stragglers of a dead target (H2),
and new clients after the last worker's crash ([X4](../bugs/X4-the-last-worker.md)). operating.md names the two kinds of socket that an agent ends besides handshakes. One is a break (X15).

## Can the new rounds fail?

Against 10ca791 these fail: `target-dies-in-handoff`, `unconfirmed-no-daemon`, `proxy-last-words`, `proxy-tricks`, `strangers`, `firewall-reloads`, `front-loses-programs`,
`sick-target` and `no-workers`. `proxy-log-crashes` fails too, but for skipped messages that need no crash (L6, probably). `syn-flood` passes there, so it does not show S15 or S16.

## A guest that panics in its boot

On two cores of a busy host, the guest's 6.12 kernel panicked 2 s into its boot, before any of Relay ran: `Oops: int3` in `sched_clock_cpu`, whose code no longer had that instruction.
So one processor probably ran a stale translation while the other patched the kernel. Only this test gives QEMU a thread for each (`thread=multi`, in `lab/guest/qemu.go`).
That may be the failure seen once before at a high load. One processor passed twice, but with drains of up to 53 s and hundreds of aborts, so it would fail more often.
Instead a guest that powers off with that panic, before it can run a script, is booted once more. No assertion is repeated. The panic has not recurred, so that path has never run.

## Review

Somebody who wrote none of this, nor [of chaos's](../decisions/stricter-chaos.md), checked each of the 21 eased tests against what would be as strict as before. "Read" means that the diff was read, and nothing run. The load was 60 to 190.

| test | as strict? | how we know, and what is left |
|---|---|---|
| chaos: stalls | **was eased again; now yes** | See below. Afterwards 34 kinds and 12 with routers passed twice each, and 38 kinds once |
| chaos: half the load | yes | Those runs |
| the older fault tests | yes, by new ones | Read. Three have one drain, the default grace and a target that stays off. The old ones keep 1 s |
| `TestAFleetRestoresAWipedStore` | yes | 2.7 to 3.1 s of 4. Nearly all of it is timers, but a stall of a second would fail it |
| `TestUpgradingTheKernel` | **partly** | Read. Stamps are compared, but no wrong one was planted, and the guest keeps its easier machine |
| `TestTenThousandMoves` | nearly | Twice with `-race` on one core: 1.6 ms of 2, nearly all rounding. The 0.05 ms that it takes off for preemption is measured, but has no cap |
| audit: the proxy's backend | yes | Read. It is slow as it was, by publishing one item at a time |
| audit: `unconfirmed` | yes | Read. Both faults |
| audit: `proxy-*` | yes | The first judge. It caught the disorder below |
| audit: P5 | yes | Read. Only `moved` may be empty, and only if nothing moved |
| audit: losses | **was too wide; narrowed** | Any absence gave a WAN client 2 more minutes. It now gives three times its length; a death still gives 2 minutes. `cuts` and `long-freeze` passed |
| chaos: a gap behind a `queue` | yes | Read. A connection that was lost need not resend |
| chaos: a leap of a clock | yes | Read |
| chaos: no route, a sender cut off | nearly | Read. With BGP, faults in turn still count if the trail shows the fronts silent |
| chaos: a gate that could not be read | yes | Read. It is tried twice |
| planted `no-fence`, `early-activation` | one in four, yes; `no-fence` **differs** | Read. The bug is no longer helped, but its run is longer and has pauses |
| the simulation's floor | yes | Read. The 190 come from extra schedules |
| `TestADrainNamesATargetThatLostTheStore...` | yes | Read. One cut, at adoption |
| separate machines | **partly** | Read. `fleet-roll*` bound every wait, with four routers, on one machine and at far less load than run 2 |
| giving way | nothing is asked | |
| `TestAnIdleConnectionHoldsNoBuffer` | yes | Five times on two cores, and with `-race`. The readings that we saw were 6,199 to 6,404 of 6,640 |

**Changes after a first failure.**
- **Five times a stall, for one loss: eased, and now three.** We held a real SYN for a time R, and dropped what followed. TCP resent at 2.25, 5.3 and 11.5 R. So the waits of 5 and 11 R
  were two and three losses, and each must have its own fault. One costs at most the timeout, 3 R. That first failure is therefore **not explained**. It did not recur.
- **The challenge's exemption** went when the challenge got a timestamp. The five runs above had neither it nor the old challenge.
- **F2's deadline, and `target-dies`' wait: the test was wrong.** The first differs only while a later fault is in force, and R8 bounds that. Nobody can reset a client before it sends.
- **The pace in `proxy-tricks`: the test was wrong, but had found a bug.** With none, 24 clients send megabytes more than the audit's backend can answer. We ran that again.
  Before [L6b](../bugs/L6-places-in-the-log.md)'s last fixes it gave 475 messages out of order. After them it gave none, and 8 clients were closed with 1011, as the guide says of so slow a backend.

**Changes to Relay.**
- **2.75 s for the fronts** is sound, and was not tuned to the test, whose drain has no `--within`. Deadlines of 1 to 10 s took from half to all of their time. Giving way is promised of no deadline.
  A short one was [still missed](../bugs/X31-a-deadline-beside-a-dead-front.md) beside a dead front.
- **Smaller buffers** change no limit. A batch of 130 KB now takes about 1 ms and 700 KB of garbage to encode, where it took 0.06 ms and none.
- **H1c,** and the repairs of K23, S10b and L7b, were only read. We found no fault.

## What that review left

| test | is now | what was run |
|---|---|---|
| `TestTenThousandMoves` | At most 0.5 ms a move is taken off for preemption. | At a load of 150, that was 0.28 to 0.37 ms, and the gain was under 2 ms with none taken off. |
| `TestUpgradingTheKernel` | Unchanged, and so is its guest. | With every copy stamped 20,000 ticks early, it reported 65 of 68, and nothing else failed. Its bounds are seconds apart, so it would miss a small error. |
| chaos: no route | Faults in turn excuse nothing once a front has steered again after its own, unless a router has failed too. | A case on each side, and the suite's run with routers. |
| planted `no-fence` | The short run with no faults is back, as it was in 0.1.0, under the name `slow-no-fence`. The longer run stays, with the bug that is not helped. | Caught four times of four, on 21 to 55 connections. It adds a lab for 40 s. |
