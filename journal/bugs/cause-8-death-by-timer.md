# Cause 8: a timer declares death, and guesses fed it

**Closes** W9c, W9d, S12b, W42b, W42c, K14b, half of K14, H64, and H61's exit 0. The rest of K14 is a limit. The last section is a design, of which [a part is built](../decisions/one-clock.md).

**The problem.** A timer can be right only if three things hold: the gateway has had its whole grace period, nobody can stop the timer for ever without proof, and the gateway is silent when the timer ends.
Each rested on a guess: that a memory is recent, that an ACK is a client's, that a packet is new. We could have made the timer opt-in, and deleted about 1,500 lines. But then no crash is noticed without an operator, so it stays.

## No shortcut after a wipe (W9c)

A missing gateway that was remembered as drained or dead got no grace period. [Two guards](W9-stale-memory-of-a-drain.md) had narrowed that, and no memory can be known to be the last. The shortcut is deleted, for the dead too:
by reading, a later incarnation has its stamps echoed by fronts with no daemon, so it can have clients that no front knows of. The simulation's judge excused such early deaths, and now excuses only a second verdict on the same incarnation.

Such memories still decide one thing: who counts among the many that stop every timer. Otherwise two drained gateways that are off would hold up the restoring until `relay dead`.
A wrong memory there costs a gateway nothing of its grace period, only the longer wait that a mass outage gets.

**Cost.** If the store is wiped while a drained or dead gateway is off, drains wait for a grace period and 10 s, or for `relay dead`. They waited about 10 s.

**What that broke (P38).** With a drained gateway off and the fleet under load, the wait was twice that, and each drain failed after 20 s of it.
The store had hearsay for a gateway that had no power. In a quiet bucket the gate copied any segment that acknowledged more than its own socket had sent. But TCP counts a packet as sent only after it has left,
and a near client's ACK can come first: a tenth of all packets were copied in the lab, and 200 ACKs of 200 in a test. Those copies moved on, which is hearsay. The wipe had lost the word that hearsay does not count, and the shortcut used to come before the first copy.

| option | |
|---|---|
| the gate allows an ACK to be 64 KiB ahead | Done. It already allowed 1 MiB behind. A packet of BIG TCP can be larger. |
| no hearsay for a missing gateway that is remembered as drained or dead | Done, since it gets copies from every bucket, and other flows could make the same sign. A wrong memory costs the second grace period, never the first, and no proof. |
| no hearsay for any missing gateway | One that is serving clients without SACK in a one-way cut would lose them sooner. |
| a drain waits while the timers of the missing run, and names them | Done, for as long as it waits for any other death. The same drain now ends in 73 s. |
| a drain does not wait for the skipped | Not tried. Their claims are unknown, so no bucket's holders are, and those buckets cannot move. [An earlier try](H12-a-gateway-that-goes-with-the-store.md) let a gateway be powered off too soon. |

## Hearsay counts once (S12b)

| option | why not |
|---|---|
| never count it | At 5% loss a tally is too late, and at 10% none comes ([K14](K14-idle-clients-prove-nothing.md)). A cut of 70 s would reset such clients. |
| the successor says it once | It does not know the grace period, so its 10 s are spent long before they matter. And each successor, and each restart, would have another turn. |
| count it once for every gateway, and delete `Witnessed` | Simpler, but a stranger could then double the wait of every dead gateway's clients. |
| **the detector counts it** | Chosen. |

Hearsay has a key of its own in the store. Each front counts the rounds in which it alone has kept an overdue gateway alive, and after one more grace period ignores it. A proof or an answer starts that afresh,
so on a bad path hearsay still bridges the gaps between proofs. Sharing one key with the proofs had taken a file of its own (`hearsay.go`), which is gone. A front of 63ae1b46 does not read the new key, so upgrade the fronts first.

**Cost.** A gateway that only its clients hear, all without SACK and all on paths too bad for a tally, kept them for ever. It now keeps them for two grace periods.

## A lease runs from when the front vouched (W42b)

The proposal was that only a round trip renews a lease whenever a front is answering. Taken literally, that cures nothing: a gateway is dying only because no front hears it, so in W42b none is answering.
And to demand a round trip always would silence a gateway in a one-way cut, which must keep its clients.

So the round trip is used for what only it can do. An echo carries the front's clock, read after the gate's stamp, which bounds the difference between the two clocks from above. With that, each heartbeat and tunnelled packet
has a time before which it cannot have been sent, and the lease runs from then. A packet may raise the bound, which only makes later ones look older. Only an echo may lower it.
A heartbeat that looks over 200 ms late asks for an echo, so the bound for each front is fresh when a cut begins.

This is the [second attempt](W42-an-old-packet-extends-a-lease.md#two-attempts), which was undone because a front whose clock falls behind looks like a queue. We had overrated that.
A front whose clock falls 3 s behind at once, by a reboot or a hidden pause, has sent nothing for 3 s. If it was the only front, the lease lapsed then under the old rule too, and needed a round trip. If not, the others keep it.

| packets, with no echo | 63ae1b46 | now |
|---|---|---|
| each 1 s, 100 ms or 10 ms later than the last | sends after its death (the first two were run) | stops within 3.1 s of the last vouching |
| prompt | keeps its lease | keeps it |
| the front's clock has gone ahead | keeps it | keeps it |
| the front's clock has fallen behind | keeps it | that front's packets count again after one echo |

**Wrong on the way.** At first every echo replaced the bound. A stamp that waited 4 s in a full link would then have made every packet look 4 s old (`TestASlowStampMakesNoPacketLookOld`).
And a heartbeat that said "I do not hear you" asked for an echo too, which a test's front then gave, so that the gate woke no witness.

**Cost.** Two bytes behind each heartbeat, and a few instructions for each packet. In a one-way cut the lease is lost once every front has rebooted, or has a clock that has drifted 3 s behind; with no NTP, at 100 ppm, that takes 8 hours.
A queue of over 3 s from every front to a gateway now silences it while that lasts. A front of 63ae1b46 sends no clock in its echoes, so it gives a newer gate leases by round trips only.
The fronts still wait two leases before a death, since gates of 63ae1b46 need that. A pause that a hypervisor hides from the gateway remains a known exception.

## Clients that cannot speak for their gateway (K14)

**Fixed: SACK with no reports of duplicates.** The gate believed the handshake, and gave such a client no tally. Now a flow counts as lacking SACK from when it is challenged until a copy shows a report.
In one run each, a busy client gave a proof within 6.4 s and an idle one within 9.2 s, set-up included. None came before. The tests of lossy and slow readers that do report, which the earlier attempts broke, pass as they were.
The gate's first try parsed each copy in a function of its own, and the verifier refused that: 576 bytes of stack. It now parses a clone, and only while no front hears it.

**No fix is possible for the rest.** Take two runs. In one the gateway is off. In the other it is on, nothing that it sends reaches the fleet, and for a grace period its clients' paths lose each answer to a challenge or spoil each count.
All that the fleet gets in the second is what anybody could have sent in the first, so it must decide both alike. To keep the gateway alive is S12b: a stranger stops the timer for ever. To end it is K14.
A better code would bear more loss, and only move the threshold: some path always loses more within a fixed time. What can be done is to believe the forgeable sign for a bounded time, as above.

## A front's drain (H61's exit 0)

A new front does not wait for a silent gate, so it is preferred though that gate has never read of it. The drain of the last front that the gate knew then exited 0.
Each front's status now names the living gateways that have not said that they accept it, and a drain needs a preferred front that names none. A gate's last word stands while it is silent.

**Cost.** A daemon that restarts forgets those words. If every other front's has restarted since a gateway fell silent, the drain fails until that gateway is back or dead.

## The agent says which fronts to ask (H64)

A gate sent stamps only to fronts that it had heard from. Now its agent writes the list, and `note_front` is deleted. [The objections](H64-a-front-that-a-gate-never-met.md#what-a-fix-would-take) were to a second writer beside the gate.
With one writer there is no gap, a removed front leaves the list as it leaves the members, and the list has 64 places. One remains: a new gateway can get its first lease, and so buckets, from a front that has no daemon.
That is right while daemons are stopped. **Cost.** The pinned map `lease` has a new shape. A gate whose lease runs low sends a stamp to every front, where it sent 16 at most.

## A second reading

This is by a model that wrote none of the above. [Its verdict on K14's argument](../reviews/what-cannot-be-fixed.md) is apart.

**What held, on labs.** Each is one run, with busy and idle clients unless it says otherwise.

- Every daemon was stopped for 620 s, past the clocks' wrap, once with no traffic at all. Nobody waited over 0.4 s.
- One cut, one way, lasted through a restart of its agent and of the fronts' daemons, steps of an hour in the time of day, a front's reboot and a wipe of the store. Nobody was lost.
- With one gateway filtered and every agent stopped, both fronts rebooted in turn. Nobody was lost.
- With a gateway unheard, the first front of two was drained and rebooted. The drain of the second was refused, and said why.
- The router queued 650 kB for a gateway at 40 kbit/s, in a one-way cut. 63ae1b46 went on sending for 15 s after its death, which is as long as we watched. This build sent nothing.

A lab's nodes share one clock, so none of its reboots moves a front's.

**Fixed: hearsay was used up early.** While any gateway is overdue, a front reads the hearsay about all. So a second gateway's extra grace period ran beside its first. It now counts only once that gateway is overdue
(`TestHearsayIsNotUsedUpWhileAnotherGatewayIsOverdue`). It took 20 gateways, or two would be many.

**W42c, since fixed.** The cost above, of a lease that is lost once every front has rebooted, resets clients that 63ae1b46 kept. So it was a known issue (`TestALeaseOutlastsAOneWayCutInWhichEveryFrontReboots`).
Each reboot has about an even chance of looking like a step back. A roll stops before its last front, so it takes crashes. There were two fixes:

- A host adds a base to its readings, taken from the time of day once in each boot. Its gate and its front must share that base. **Built:** the gate guesses nothing, and a wrong time of day costs only what every reboot did.
- A heartbeat names the front's boot, and the first of a new boot sets the bound. That supposes that one packet since has been prompt, so a death would need two leases for ever.

**K14b, since fixed.** Idle clients that report no duplicates gave their first proof about 13 s into a cut, and no hearsay counts meanwhile, since their gateway had said that it has witnesses.
With a grace period of 10 s it was declared dead in one run of two; with the default it was not. With 5 s it was, and with `tcp_dsack=1` it was not.
Counting hearsay for every gateway should fix it, at the price in the table above. So would a longer `LeastUnheard`, which delays every short grace period.
We took neither. By reading, clients that reuse their ports on a successor also make acknowledgements move on, so an ordinary crash would often wait twice.
Instead a seeming answer to a challenge is hearsay for every gateway: a report of a single duplicate byte, or a burst of like ACKs. A dead gateway's clients send neither, and the first challenge draws one.
The cost is that a stranger who forges those can put any death off, once.

**W9d, since fixed,** which 63ae1b46 has too. A gateway was cut off, with its agent stopped, and declared dead. Then the store was wiped, one front of two rebooted, and the cut ended. The gateway sent ACKs to its old clients again.
It did in one run of this build and two of 63ae1b46, in one of which the other front had its daemon. With no wipe, or no reboot, it sent nothing.
By reading, only the fronts' kernels carry a death through a wipe: the restored record says "missing", and a front that has rebooted vouches for that (`TestADeathOutlastsTheLossOfTheStore`).
Now any memory of a death goes among the members, and fronts echo no stamp of that incarnation. Such a memory cannot be stale, since no death is undone.
It is not in the gateway's record, which has room for one, and which a front of 63ae1b46 would rewrite without it. Nor is the address refused: a later incarnation there may be in a one-way cut.

| tests that were changed | as strict about what clients see? |
|---|---|
| missing gateways and their grace periods | Stricter: every memory now gets one. The quick death that the old tests asked for is the cost that is stated above. |
| hearsay, in the store and the detector | Yes, and a fleet now shows the resets. None had two gateways unheard, which hid the bug above. |
| a backup that lacks a front | Stricter. |
| old packets | Stricter: one lease, a third size of pause, and heartbeats. |
| what comes straight from a front | Yes, but for the round trip that it now needs first. What that gives up is W42c. |
| a client that reports no duplicates | No: it waits a minute where it waited 10 s, and that hid K14b. `TestAClientThatReportsNoDuplicatesIsAWitnessWithinTheShortestGracePeriod` now has the time. |
| a new gateway's lease; a push with fronts off | Yes. A fleet test covers the agent's part. |
| the stopped agent's word; the earlier incarnation's guard | Both were about a return to 0.1.0, which is gone. |
| the simulation | Its judge is stricter. Its gates always know a packet's age, so it cannot find W42c. |

**`TestAFrontWithoutItsDaemonSendsNobodyToADeadGateway`** failed once on an overloaded host: 68 of 120 clients had no echo within 0.9 s. We found no part of these changes in that.
A front that missed its claims would have lost about 30, no lease lapsed in the logs, and the next check, with every client on that front, passed. It passed 3 runs of 3 here, and 4 of 4 on 63ae1b46, at load averages of 200 to 400.

## The same timers, for a crash

The goals: any grace period G from 5 s up is sound, clients are told by G + 5 s, a fleet of three hosts notices a death, and many deaths end.

**One clock.** Count everything from the last answer. Today G begins 3 s later, and a death follows at G + 10 s.

| after the last answer | | what it needs |
|---|---|---|
| 1 s | unheard; the verdict can be undone | nothing: `Suspects` has this |
| 3 s | successors serve | the proof for resets must be as short as the gap, 1.7 s. Agents then read the store twice a second |
| G + 0.5 s | dying | the half second is a round and its answer, so a gateway that is back at G loses nothing |
| G + 4 s | dead, and successors reset the clients that they have seen | `LeaseOver` is one lease. The exact lease above allows that, once a version says that no older gate is left |

At G = 5 s a successor has 2.5 s to see a gateway serving. A challenge fits, if heartbeats say "unheard" from 1 s. A tally does not, but hearsay comes in 0.3 s and gives a second G, which should be 10 s at least. `LeastUnheard` then goes.
Hearsay would have to count for a gateway whose only witnesses report no duplicates, too.

**Many deaths** are the same timer, running slower. A round counts whole while few are unheard, a third while many are, and not at all while half or more, and more than one, are. That replaces the restart of the timers.
It also ends the last use of memories after a wipe: every missing gateway can then count, and `Disputed` and `wasDead` go. Resets get a rate at the successor, where they are sent.

**A host that is its own front** is the hard one. Its own front vouches for it, so its lease outlasts any cut.

| rule | a host that is cut from its peers, but not from clients | the survivor of two deaths in three |
|---|---|---|
| ignore its front's vote, and nothing else | sends after its death | serves |
| a front never vouches for its own host | silent in 3 s | **silent**, with no store to mend that |
| its own vouching lasts G from another front's | silent in time | silent after G |
| as the last, but goes on while its stamp, sent to the VIP by way of the router, comes back to it | silent once it is on standby, so that the routers go elsewhere | serves |

The two hosts see the same of the fleet, so only the routers can tell them apart, and the last rule is the one to build. `WHO_SERVES` already makes that trip. It leaves one case: the host's daemon is stopped too, so it never goes on standby.
A stamp that has come back must therefore count only while the front's kernel announces standby. None of this was safe to add beside the changes above, since the wrong rule stops a healthy host's traffic.

**Membership.** H61 is left: a gate takes tunnelled packets only from members that its own agent has read of. A gate that gets a stranger's packet should ask a front about that address, with a stamp, so that no answer can be replayed.
Only a daemon that has the store may answer, or a stale one would let a removed address back in. Having the front copy to the returning gateway is shorter, but by reading it would pass by the successor, which may have a newer connection on that tuple.
H63b is apart: it needs fronts to compare which gateways they reach, and not how many.
