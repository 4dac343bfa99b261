# What an heir may assume

## The problem

Chaos seed 21 had a gateway reset 68 connections that others were still serving, just after a death with every store wiped. The logs
were lost. We guessed at stragglers of the dead gateway, since that was a known hole: a bucket went to one holder of its stragglers, if the store
showed one in touch, and any other heir reset them. Adoption after a wipe did not look at holders at all.

The hole was real. Two tests in `test/faults/stragglers_test.go` had their stragglers reset, one with the store wiped and one with the
holder's agent down. **But the guess was wrong**, as the second half of this entry tells.

## Stragglers: the options

| option | why not, or why |
|---|---|
| Prefer a holder as heir, in adoption too | Still fails with two holders, or with one whose agent is down. |
| Store the stragglers' tuples | Up to 400,000 flows. They are known only during the freeze, which would have to wait for the store. |
| Ask the holders, and only then claim | Simplest, and no tuple can be contested. But one dead agent leaves those buckets unserved for good, not for 15 s. |
| Claim, but send no reset until every living gateway has answered | 499 questions from each heir. One dead agent in 500 withholds every reset, and a timeout would be unsound. |
| **The same, but ask only those that the store names** | Chosen. Usually that is nobody, and it is read from the census that the heir takes anyway. |

The store never misses a holder. A source stores its intent before a handoff, and the write that withdraws it also says what the source
shelters. A roll call waits for every gateway. After the owner's burial nobody can become a holder.

Quiet is one bit in the bucket's route, so it outlives the agent, and the next agent asks again. A quiet bucket does not move, so the
bit never has to travel. Gone with this: the holder as heir, and a holder's search of the store for its bucket's owner. An older gate
would ignore the bit; no release has one, so no version was raised.

An heir may have answered a SYN for a tuple that a holder then lists. If that handshake is known to be finished, the client has replaced the
straggler, and the holder is told to end it. If not, the SYN may be the straggler's own, repeated, so the list wins. That can cost
a new handshake, and was [for a time](#one-tuple-on-two-hosts) a known exception. Waiting to see would stall a healthy straggler for 10 s.

At first "known" meant that a worker had reported it, or a sweep had seen it. The simulation excused every such handshake, and so hid
the ones that a worker was already serving. With the excuse cut down to the promise, seeds 96928 and 228403 had the heir destroy one, a moment before its
report came. Now the heir asks the kernel first (`straggler_heir_race.txt`). A handshake that finishes between that look and the write of the route
was still lost (seed 283565).

## One tuple on two hosts

Seed 928982 then lost a finished connection. The heir had accepted it on a straggler's tuple, and a stale front took one of its packets to the
holder, which reset it. All three losses have one cause: until the list arrives, two hosts answer for one tuple.

| option | why not, or why |
|---|---|
| A holder fences its resets | Swallows those that its workers mean, and the list still takes unfinished handshakes. |
| A holder delivers only what the owner forwards | Mends this seed, and no more. Every straggler pays two hops while a front is stale. |
| The heir takes no SYN until all have answered | Sound. But a holder's dead agent leaves the buckets unserved, which a test of the 15 s forbids. |
| **The heir's gate asks the holder's gate about each SYN** | Chosen. The holder's flow routes are its list, and a gate needs no agent to read them. |

A route has room for one peer, so SYNs are dropped while two holders are unheard. That is one round trip, unless both agents are down. They are also dropped
between the claim and the census that names the holders, and while the one holder's host is out of reach. Each of those costs time, where the old way could cost a reset.

The simulation's excuse is gone, and seeds 1 to 1,000,000 pass. In those no list met a handshake or a connection of the heir's. The code for that
stays, since a list can be read after its holder has rebooted. With the heir clearing its own SYNs on purpose, 2 of 40,000 schedules fail. That is too rare for a planted
bug, so a test of the gate and one on a lab pin it.

## What the simulation found, once it could lose the store

It now wipes the store, calls the roll and adopts. It no longer excuses a straggler whose owner dies. Two excuses took that one's place: the
handshake above (since gone), and a connection that both ends have closed, whose TIME_WAIT the dead owner stood in for. Two planted bugs bring
the old behaviour back, and are caught.

| seeds | what went wrong | fix |
|---|---|---|
| 156, 265, and about one in a hundred | A target had reserved room for an offer that its source gave up. It listed those claims as expected. During an adoption that passed for a handoff whose source had died, so it took buckets **that had a living owner**. | A reservation is not expected, and ends if its source goes missing. A claim with no intent is never overridden. |
| 137824, 197237, 285895 | A source stored a claim from its dead target, a front applied it, the answer was lost, and the store was wiped. The source kept the bucket at its old epoch, and dropped that front's packets for ever. | A party to the handoff, which no other heir can contest, takes the claim first and stores it after. |
| 487, 17025 | My first form of that fix. The source forwarded the bucket and then took it back, in two writes. Killed between them, it left nobody with a claim. | One write. |
| 627090, 783403 | Mine again, and two in a million. A target took a claim, failed to store it, and was then marked drained, which let another heir make the same claim. | Claims are stored before any change of mode. |
| none | That was too rare to trust a clean run, so for one experiment most such writes were made to fail. In 100,000 schedules it then came up three times before the fix, and never after. A fourth failure was new: a holder's list came twice, and took a tuple that it had given up in between. | Only the answer to the latest canvass counts. |

Later, seed 686211: a condemned party took its claim, told a holder, and died before it had stored it. That holder then inherited at the same
epoch, and took that for old news. Fronts steered to it for good, and it only forwarded. Now an inheritance beats a forward at its own epoch.

The first in the table is what chaos saw. Seed 21, run again on the old code with its logs kept, failed at the same faults, on 30 connections. gw3 "took over" 32
buckets, one batch, a second into a drain of gw1, which was alive. A dead agent was keeping the adoption open. Some buckets had two owners
from then on, and no drain could finish. The logs do not show the offer itself; `TestAnAbandonedOfferIsNotAdopted` stages one.
At `1566fdd` the same seed kept every promise, through 398,862 handoffs.

## Follow-ups

**Stale epochs.** A holder's new agent takes each straggler's epoch from its worker, which never saw the attempts that it was too slow
for. So its follow-ups were refused until they had counted up again. Now the `Admit` says how high the owner's list goes.

**Their commits do not go through the store, and need not.** A cut between holder and owner stalls a straggler with or without a
follow-up, since its packets cross that cut. If the holder then dies, the straggler would have died with it anyway. The owner gives up only
on a burial, and the holder cannot finish a drain without the `Ack`. So no connection is lost that would otherwise have lived.

**They could starve the owner.** With its worker stopped, a holder tried again the moment each 2.5 s try had failed, and a bucket cannot move
during a follow-up. The owner's drain failed after 35 s. The test of two holders found it. A try that moves nothing is now followed by a pause.
