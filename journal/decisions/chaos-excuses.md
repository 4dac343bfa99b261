# Chaos: a stray reset, narrower excuses, and a missing fence

All runs were on 12 cores of a 32-core host that other work kept at a load average of 70 to 240.

## The reset after both sides had closed

[It had been seen once](testing-fail-static.md), and 85,757 connections had not brought it back. Those closed a few times a second. So 300 clients did nothing but connect,
talk, wait up to 200 ms and close, under moves, with both directions recorded. **4 of 80,335 drew a reset,** three of which had moved.

In those three the gateway sent its ACK of the client's FIN and, 14 to 38 µs later, its own FIN. The client then acknowledged that FIN twice, as it does if the two
arrive in the other order. The first ended the socket, which leaves no TIME_WAIT, and the second found nobody. In the fourth the client's repeated FIN came last.
So the guess was right, and no handoff was needed. But a handoff makes the same thing: a FIN that is repeated during a hold has two acknowledgements, which are replayed together.

| option | |
|---|---|
| excuse it in the judge | no client's application sees it, but nobody could tell it from one that a handoff caused |
| have the agent keep the tuple quiet, as for a TIME_WAIT | it hears of the end milliseconds too late |
| note each FIN as it leaves the gate | a target may close a socket whose FIN the source sent |
| **note each segment that arrives for a socket in LAST_ACK** | chosen (`8d8dda4`). It costs a socket lookup for each packet, which we did not time |

The same load then drew none in 374,481 connections and 113,061 moves. `TestARepeatedLastAcknowledgementDrawsNoReset` fails without it.

## The reset 95 s after a FIN

This too had been seen once. Seeds 2001 and 2008 each had one. A full queue had dropped the gateway's last ACK, and the bucket then moved, which destroys the TIME_WAIT. The target
only fences resets, so the client went on repeating its FIN. Linux does that for 102 s, and the fence ended at 60.

The gate could acknowledge the FIN, as a TIME_WAIT does. But it would be acknowledging bytes on no evidence, if the tuple had been used again elsewhere. So the fence now lasts
two minutes, and the client gives up unanswered. A handoff lists up to twice as many ended tuples. A client that keeps its socket open after both FINs tries for longer, and is still reset.

## Two more that the long runs found

**A FIN in a TLS handshake** (seed 3008). Faults had put a client's handshake into backoff, and moves had left it a straggler. An agent asks for its stragglers for ever,
so after 15 s it had "held up a move", though nobody was waiting. A `Yield` now says whether a drain or a worker's exit waits for it (`e1c8747`).

Seed 5007 then met the case that remains: a gateway was frozen for 30 s, its workers were restarted as it thawed, and one client's next try came 24 s later. The old worker gave it
the promised 15 s. Waiting longer would let anybody hold up a deployment for two minutes, so we left it at first. A pause or a cut now earns a handshake up to 15 s more ([K19](../bugs/K19-a-delayed-handshake.md)); chaos still reports what that does not cover.

**A live connection ended behind a queue** (seed 4002). A refused segment's second try [goes first](testing-fail-static.md), but that line was full too, and Linux gave up after 7.5 s.
We inferred that from the times. `TestClientsOutliveAQueueThatRefusesNearlyEverything` then reset clients in the same way. The gate now tells TCP that a second try left, as it does for a SYN-ACK.
So a gateway can number a segment that no capture sees, and pass the connection on. Three runs reported that as a second sender, until the judge knew of it.

## Excuses

[Two readers](../reviews/changed-tests-2.md) found three things too wide.

**A bucket that is held up** was excused by any node's fault. A gate's route names the gateway that it waits for, so the fault must now be that gateway's, or one of
[three other causes](../../docs/lab/chaos.md#resets-that-are-due), each with an end. **A leap of a clock** needs the packet that caused it, which the trail has.

A machine that is too busy holds a gate up in just the same way: an agent misses its reading of the store, or a packet is 200 ms late. So what only the old rules
would excuse breaks `prompt-recovery`, which fails a run, and which the tests ignore as they do `short-stall`.

**A connection that lived** could stall for 6 minutes. Each client now records its stalls, and each is [bounded](../../docs/lab/chaos.md#stalls) by what it met.
Counting every fault of its gateway's fronts was not tried: with three at once, the bound would double for ever. So a front counts only where the trail shows that it took a packet.

We fitted that rule to six recorded runs (seeds 1011 to 1016), with 8,570 stalls of over 5 s. Its first form reported all six, and we read a stall from each cluster. None was Relay's:

| it lacked | |
|---|---|
| the loss of every front | the router then has no route, so the trail has no packet |
| a cut at the sender's end | a partitioned front tunnels to gateways that it cannot reach |
| the slack in Linux's long timers | added for backoffs of a minute and more |

Its second form reported seven of the next fourteen (seeds 2001 to 2014). Those were not Relay's either:

| it lacked | |
|---|---|
| an agent that stops after its workers have yielded, and before the hold | the connection waits for the agent, and no gate shows it |
| the time for which `kill-worker` stops its victim | up to 9.5 s, since `ss -p` reads every process of a busy host. New connections queued for that worker |
| two faults with no gap between them | TCP has been backing off since the first |

The median stall of those runs was then allowed 6.2 times its length, since any later fault of its gateway doubled the bound. Now only a fault that took a packet does, which makes it 4.0,
and all 16,445 stalls still fit.

Four later runs each showed one more thing that it lacked: a cut between a front and a router, a front that had booted from a wiped store, two routers lost in a row, and TCP's first timeout of 3 s.
The first two would also have been false alarms for a dead host's client.

Seed 3004 delivered 45% of its load, where half is required. One death had taken 165 of its 300 clients, they backed off in step, and faults took every try for five minutes. The limit stands.
A client that has been silent for 40 s now gets a successor, and is itself judged as before.

`TestEveryKindOfFaultOnce` failed once in that way, and once reported a try at a gateway that had just booted. That came 1.3 s after the gates had last been read, so a leap of its clock,
which is the likely cause, could not be seen. They are now read until the clients have finished.

## The fence

With `SetPhase{Frozen}` deleted, the source's gate goes on holding what comes in, and its application has stopped. So nothing can be acknowledged that the snapshot lacks, and only
a timer of TCP's can send, within the few milliseconds before the commit. That segment is one that the target would send too. It harms only if it waits in a queue while the
commit overtakes it, which is why random faults never showed it.

`pause-source` watches a gate until it is in a handoff, stops the agent, and keeps it stopped if a target has dormant copies. Whatever the source's link carries for
those connections meanwhile is a violation. The check does not read whether the gate says Holding or Frozen. With the fence left out (`no-freeze`), 87 of 115 such connections sent something.

## With routers

`--routers 2` had only been run with a few kinds of fault. With all of them, two things failed, and both were the lab's.

- `jump-clock` on a front tried to step BIRD's clock, and ended the run.
- When every front loses its power, the routers have no route, and tell a client that is connecting so. That is now excused, if faults had taken every front.

## Runs

Every run is here. The labs of a row ran side by side. From 2001 on, each was `--connections 300 --churn 10`, and every third added `--routers 2 --firewall`.

| seeds | faults each | passed | the others |
|---|---|---|---|
| 1001-1009, before any change | 66 or 100 | 6 of 9 | all with routers: no route twice, and BIRD's clock |
| 1011-1016, with the old excuses | 75 | 5 of 6 | no route, and `short-stall` |
| 1021-1026, with the first bound on stalls | 75 | 1 of 6 | that bound |
| 2001-2014 | 75 | 5 of 14 | the reset after 95 s twice; the bound; `short-stall` three times, with controls of 94 to 441 ms |
| 3001-3010 | 100 | 7 of 10 | the FIN; the bound; too little load |
| 4001-4010 | 100 | 8 of 10 | the queue; the bound |
| 5001-5010 | 100 | 6 of 10 | the unseen segment three times; the FIN in a restart of workers |
| 6001-6010, at `c6d1674` | 100 | 8 of 10 | the two below |
| 6101-6110, at `05224c2`, with both fixed | 50 | 10 of 10 | |
| 7001-7010, at `8c004da`, on 16 cores | 100 | 10 of 10 | |

**The last 1,000 faults were the first clean 1,000:** 189,645 handoffs, and 2,463,226 deliveries on 45,038 connections. No run had a wrong byte. The last two failures were both Relay's, and are explained
below. Both were rare, so it is their own tests that show them fixed, more than the clean runs.

- **Seed 6003: a drain that could not finish.** A worker was killed while five of its connections had data that a fault was holding up. Their orphaned sockets delivered it, and their FINs,
  45 s later. They stayed stragglers that "no worker answers for" for minutes after that, and drains of that gateway failed. No client was harmed.
- **Seed 6001: one IPv6 dial failed with "network is unreachable",** just as its SYN reached a gateway that was booting. That had been [seen before](testing-fail-static.md).

## The orphans that outstayed a drain

The capture showed that the five clients had acknowledged the FIN, and had not closed. So the sockets were orphans in FIN_WAIT2, which Linux keeps for 60 s, or for 3.5 retransmission
timeouts if that is longer. These stayed for up to 320 s, which fits a timeout that the outage had stretched. But 60 s is already more than a drain's 35: **one crashed worker and one client that
does not close were enough,** with no other fault. Our other tests' clients all close when they read the end.

| option | |
|---|---|
| have a drain wait longer | up to seven minutes, for a socket that has nothing to say |
| treat it as a TIME_WAIT, which ends with its bucket | the target would fence resets for two minutes, so a client that writes would not learn that nobody reads |
| end every orphan | loses bytes that an application wrote before it exited |
| **end a straggler that is an orphan in FIN_WAIT2, after 10 s** | chosen. It is what Linux does later. The 10 s let an ordinary client close without a reset |

An orphan that still has bytes to deliver is waited for, and can still fail a drain.

## No route at a gateway that had just booted

We suspected the lab's boot order. But the agent puts the VIPs on `lo` itself, and Linux adds an IPv6 address in two steps: at once a route to `lo` that rejects, and from a work queue the local
route. A SYN that the gate delivered between the two was answered with "no route". We did not capture that answer. But a namespace that is left with only the first route gives a dial the same error, and
without a wait, `TestAVIPIsLocalAsSoonAsMakeLocalReturns` caught the kernel between the steps within four addresses, five times out of five. The agent now waits for the local route before it takes any bucket.
