# Repair in the agent, or in the worker

## The problem

A move costs about 550 µs of CPU in agents and workers, and [repair itself](repair.md) only 105. Workers lend their descriptors to the
agent, so each socket crosses a process boundary twice. We [guessed](pace.md) that a worker which repaired its own sockets would save much of the rest.

## The other design

It is `2bfc788a1be4`, three commits on `68f17ccad728`. The lab gives workers `CAP_NET_ADMIN` and `CAP_NET_RAW`, and the library calls
`internal/repair`. The gate and `internal/handoff` are unchanged. No connection's descriptor crosses a link.

| | in the agent | in the worker |
|---|---|---|
| source | `Yield`; fence; the agent dumps | `Yield`; fence; **a second round trip**, `Dump`, one for each listener |
| target | the agent restores; `Adopt` | `Adopt` carries the snapshot, and the worker restores: still one round trip |
| verdict | the agent activates or discards, and tells the worker | the worker does, and **confirms**, off the freeze's path |

We gave it what advantages we could. The agent carries snapshots without decoding them, there are no tickets to seal, and a worker
answers a run of adoptions in one write.

## Measured

60,000 mixed connections through a burst, on an otherwise idle 32-core virtual machine, alternately. Every run passed, with every byte checked
and no `TCPTimeouts` at a client (we did not record loss probes). Steady traffic was not measured.
The command is `scripts/move-cost.py --seed N`, of `2bfc788a1be4`, which wraps `relay lab bench`. Controls are in brackets.

| seed | repair in the | drain, s | moved p99, ms | unmoved p99, ms | longest, ms | µs in agents | in workers | in all | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | agent | 6.56 | 69.9 (74.1) | 68.2 (66.6) | 119 | 395 | 187 | 582 | 7.8 |
| 1 | worker | 5.09 | 62.2 (45.3) | 55.1 (44.7) | 93 | 162 | 342 | 504 | 16.0 |
| 2 | agent | 4.87 | 64.9 (49.0) | 57.2 (45.5) | 111 | 336 | 209 | 545 | 1.2 |
| 2 | worker | 5.08 | 62.1 (40.0) | 59.8 (36.3) | 113 | 174 | 379 | 553 | 5.4 |
| 3 | agent | 4.98 | 62.4 (45.0) | 60.2 (39.0) | 107 | 347 | 202 | 548 | 1.4 |
| 3 | worker | 6.79 | 67.8 (62.2) | 66.7 (54.9) | 115 | 223 | 447 | 670 | 21.0 |
| median | agent | 4.98 | +15.9 | +11.7 | 111 | 347 | 202 | 548 | |
| median | worker | 5.09 | +16.9 | +11.8 | 113 | 174 | 379 | 553 | |

CPU is for each moved connection: what was used during the drain, less what was used at the same point of the control's rounds. The workers'
share is a difference of large numbers, and includes serving the same clients from more processes. *Stolen* is the time that all cores together waited for the host.

**The work moved, and did not shrink.** The agents lost about 175 µs, and the workers gained as much. Our guess was wrong. We did not
profile the variant; the likely reason is that descriptors already pass many to a call, and that `Dump` and the confirmations add wake-ups of their own.

Three pairs cannot show a small gain. The host stole more from the variant in each pair, and seed 1 favours it by 13% of CPU. Its one
other run at this size, on a shared machine and with no partner, took 3.7 s and 422 µs. So a tenth or two may be there. The 2 s target needs over half.

## What it costs elsewhere

- **Privilege.** The process that parses clients' bytes could change the gateway's routes, remove the gate, capture other services' traffic and
  forge packets. [A worker could no longer hurt only its own service](worker-trust.md). Nor can the agent check a yielded socket with the kernel.
- **Other languages.** The Python worker is 450 lines on the standard library. Each language would need repair too, 2,260 lines of Go with
  `sockdiag`, or a binding to it.
- **The library.** Those lines double it, and add 260 KB to `echo`, but no module. A fix to repair would mean rebuilding every application,
  and the snapshot's format would be a contract between them all.
- **Slow workers.** One that pauses after yielding holds up its whole handoff, for up to 250 ms, where now it holds up nobody. One that pauses
  after the commit leaves its sockets dormant, so their queued data is not sent. One that wakes late may restore a socket after the fence for it has gone.
- **An agent's crash** is simpler, and that is the design's real merit. The worker keeps the snapshot and knows how far it got, so tickets and
  their seals go, and the agent needs no descriptors for loans.

## What the variant does not do

It passes the bench, with `--capture` and `--churn` too at 3,000 connections. It passes the crash tests that kill an agent at each step of a
handoff, or lose a machine. We did not run chaos, `test/e2e`, `test/faults` or `test/tcp`.

- **Transfers** between the workers of one host are declined, so a worker cannot be restarted. They would need descriptors after all, or a fence and a dump.
- **The Python worker and `relaytest`** are not ported. Their tests fail, as do those of the library and `workerlink`, which expect descriptors.
- **The late restore** above is not prevented. The `Release` that follows it discards the socket.
- **The deadline for a dump** does not grow with a drain's patience, and a failed restore destroys whichever socket has the tuple.
- **Queues and cargo over 16 MiB** do not move, because they must fit a message.
- `TestAWorkerThatCrashesWithADormantSocket` fails in one case of three. It waits for a socket that a paused worker now never makes.

## The choice

Repair stays in the agent. The other design gained nothing that we could measure, and gives up unprivileged workers and workers in any language.
What both share is the place to look: some 175 µs in agents that touch no socket, and 200 in workers that do no repair.
