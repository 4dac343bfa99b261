# W30e and S15f: the next fresh schedules

**Found by:** the simulation.

## W30e: an adoption ended on claims from before the wipe

**How it showed.** Seed 2^62 + 124128061 powered off a drained gateway while a front still steered to it. The bucket's last owner had died with the store, and an earlier owner had put its old claim back.

**Cause.** A gateway that had rebooted read a census before the returning ones had raised their claims. Every bucket had some claim, so it ended the adoption, and the drain's barrier passed.

**Fix.** The adoption lasts while a returning gateway has a claim below the floor. The seed passes with that, on the code that it failed on. `TestAdoptionOutlastsAClaimFromBeforeTheWipe` fails without it.

**Cost.** As for [W30c](W29b-more-schedules.md): if such a gateway's agent stops just then, drains wait until it is back or its buckets have a successor.

**Review.** Undone, its test fails. It had a gap, found by reading: going unheard clears a gateway's mark, so its old claim could end the adoption before a successor had claimed the bucket.
Now any owner that is not current counts, and `TestAdoptionOutlastsAnOldClaimWhoseOwnerIsUnheard` fails without that. No adoption ends while a gateway is skipped, with or without this fix. The simulation ran those.

## S15f: a latecomer behind an owner that is cut off

**How it showed.** Flood 124600410, which fails on earlier code too. A latecomer was served by copies from its bucket's owner. That owner and a front were then filtered from the store, so the list never arrived.
A drain of the source took the bucket back and moved the connection on. The stale front still sent to the old owner, whose copies the source's gate now dropped, as from an earlier epoch. The client waited.

**Cause.** A gate dropped every copy that was not from a later owner than it knew of. That needs no flood: any holder that takes its bucket back from a quiet owner cut this path.

**Fix** (`may_catch_up` in `bpf/gate.c`). A copy from an *earlier* owner follows the bucket, and only a connected socket takes it. So it draws no reset, opens nothing, and is not copied again.
It loses its maker's nonce on the way. Copies of the same epoch, and a front's, are dropped as before. It needs no agent. A gate of an earlier build still drops them.

**Tests.** The seed passes, with the same schedule up to that copy. `TestACopyFromAnOwnerThatWasGoneRoundReachesItsConnection` fails on a real kernel without the fix.
It replaces an expected failure in the core, which asked for a route for each flow. That would have needed a rule for when to remove them, and an agent to apply it.
In the table of copies, "one that has ceded" now has the copy's own epoch, as it would. It had the highest, which is now a case of its own.

**Cost.** Such copies cross the network once or twice more, while a front is stale.

## The runs

Each count is of `TestSchedules`. A quarter as many false deaths and floods ran with them, and a tenth as many deserted drains.

| seeds | code | failed |
|---|---|---|
| from 100,000,001, `TestSchedules` alone; stopped after about 400,000 | e33ec54 | none |
| 25,000 each from 120,000,001, 120,500,001, 121,000,001, 121,500,001 and 122,000,001 | W31, W29f, S15d, and the narrower excuse | 10 floods, which had all lost the store ([S15b](W29b-more-schedules.md)) |
| 50,000 each from 123,000,001 and 123,500,001 | and that in the excuse | none |
| 175,000 each from 124,000,001, 124,500,001 and 125,000,001 | and H2c, S15b's restart and S16b | the two above |
| 25,000 each from 126,000,001 and 126,500,001 | and H12 and S15c | none |
| 100,000 each from 127,000,001, 127,500,001 and 128,000,001 | and W30e | none |

No one build ran a whole million.

The review's runs were of all five tests. The last adds a tenth as many skipped gateways.

| seeds | code | failed |
|---|---|---|
| 150,000 from 200,000,001 | 4c2bfce | none |
| 250,000 from 210,000,001 | and S15f, with the repairs of S15d and W30e | [W31b](W31b-a-supposed-handshake.md) |
| 500,000 from 220,000,001 | and W31b | W31c |
| 150,000 from 221,000,001 | and W31c, and H12's second loss of the store | [H12e](H12-a-gateway-that-goes-with-the-store.md), and flood 221107543 |
| 450,000 from 222,000,001 | and H12e, and the model's repair | W31d, and 1152921504828997781 |
| 300,000 from 223,000,001 | and W31d | 223222004 and 2305843009436897604 |

**Flood 221107543** was the model's fault. The agent lists its sockets if a worker with a beacon has no link, and the model's did not. Now it does. By reading, a worker with no beacon could fail such a schedule still (X22).

**Seed 1152921504828997781** of `TestSchedules` was the judge's fault. A gateway that had been declared dying rebooted while a front was cut off, no front heard it, and the store was lost again.
The fronts still refused its last life, and so gave the missing gateway no grace period. They cannot tell the two apart, and need not: one that no front has vouched for has no lease, and without that an agent admits no handoff.
The judge now allows this, if that life has never had a lease, every front refuses it, and it has no connection and has answered no SYN.

**Seeds 223222004 and 2305843009436897604** both fail on 4c2bfce too. Each resets a client none of whose bytes was acknowledged.
The first is [W31e](W31e-a-syn-as-a-tuple-is-yielded.md), and the second [W31f](W31b-a-supposed-handshake.md).

**The excuse for a forgotten cookie** was tried narrower still, counting only upsets after the client's first SYN-ACK. One flood of 20,000 then failed, 230012804, in a cession, which is S15b. So it hides little else, and stands.

Chaos ran once, with W31, W29f and S15d: seed 8201, 25 faults, 300 connections and 13,179 handoffs. It broke `short-stall` and nothing else, on a machine so busy that the p99 was 528 ms with no handoff or fault.

**Review of S15f.** Its tests on the host's kernel were run. The rest was read: a copy that is passed on keeps its maker's epoch and counts its hops, so a loop ends at the hop limit.
A later owner takes it only for a connected socket, so it opens no connection, and makes no copy of it.
