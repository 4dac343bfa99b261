# L8c: a worker's exit lost what its closed listener held (L8d is open)

**Found by:** L8c: first listed by the author of the fix for L7b and L8b. L8d: first listed by the author of L8c's fix.

**How it showed.** A worker closed its listener and exited, with no `Retire`. It still held a move that was undecided, or clients that no other worker had taken, as in any restart
of a host's only worker. Their input had been acknowledged, and nobody read it.

**Cause.** The worker had the only descriptor, and the only cargo.

**Fix.** From `Close` on, the library gives the agent a copy of each socket that no application is serving (`copies.go`). When the worker's exit ends that link, the agent's keeper
(`internal/keeper`) links to the agent in the worker's name, with its beacon, and retires. To the core that is a link which was lost and made again, so no decision changed:
verdicts, transfers and drains treat it as any worker.

The danger is a stale copy, which would have input read twice. So what can change is in a table in shared memory, written before the socket is touched.

| instead | why not |
|---|---|
| give the sockets away at `Close` | `Serve` could not take them back, and an agent's restart would lose them while their worker lived (P21) |
| withdraw a copy by a message | the worker may exit before it is sent, or must wait for an agent that is paused |
| have `Accept` or `Close` wait for ever | a dead agent would hang `Shutdown`, and with it the restart (P10). And nothing makes a process wait for either |

**Tests.** `TestAnExitWithNoRetireLosesNoMoveThatIsUndecided` has lost its mark, and now also demands that the next worker read the input. `copies_test.go` has state, a backlog, and a copy that must be void.
`TestAWorkerThatClosesItsListenerAndExitsLosesNoInput` does it on a fleet: before a restart, before a drain, and in a move whose agent is paused. The scripted agent of `link_test.go` closes links for copies, as an older one does.

A worker with 1,000 such clients was also killed in the middle of their transfer, and of a drain, eight times each. Every client was accepted once, and answered.

**Cost.** Such a client now waits for the next worker, where it was reset and could reconnect at once: for a minute if it has sent nothing, and otherwise without limit. A drain moves it, or waits
for a worker here if the client has reset it. The protocol has three more messages. After `Close`, `Close`, `Accept` and `Handoff` wait for the copies to be sent, up to a second if the agent takes none.
The agent spends up to 256 MiB and an eighth of its descriptors. An exit in the very middle of sending a backlog keeps the input, and ends the output with a reset.

**Review.** Three faults were found by running it. `TestWhatTheAgentKeeps` covers the first two.
- The agent took the end of a link for an exit. With the link broken and the worker alive, both answered for one socket. The worker now holds a lock on the table, which only its exit releases.
- The agent kept connections that can never move, such as a health check, for as long as it ran. It now keeps none.
- A copy that a paused agent had not read held back the application's reset. The library now disconnects the socket (`TestAPausedAgentsCopyDoesNotHoldBackAReset`). The end that a worker's crash sends still waits for that agent.

These held when run, with workers that were not root: another user's worker got none of 500 kept connections; workers of 0.1.0 and of the build before this one took them all; against agents of those builds `Close` was no slower, and
passed everything to a second worker; 2,000 outlasted a paused agent; a drain moved them, and failed while no gateway had a worker or their clients had reset them.
A forged user and a bad `Hello` were refused, and a flood of 6,000 copies, some of them lingering, left nothing behind. The Python worker was not run against a keeper. While connections are kept, their port stays their user's.

**Second review.** `TestWhatAGatewaysLastWorkerLeavesGoesWithItsBuckets` covers both of these.
- The keeper counted as a listener. So one kept connection switched off [H4](H4-a-gateway-with-no-worker.md): a gateway whose last worker had exited refused its new clients for good, and neither `relay status` nor
  `RelayNoWorkers` said so. It no longer counts, and what it keeps goes with the buckets.
- A drain that kept connections blocked named a process that no longer existed, and gave no remedy. It now says so, and gives two. Each is tested: a worker on that host, or a stop and a start of the agent.

A health check that meets `Shutdown` still waits for the exit. The library does not know the VIPs, so it cannot tell that nobody will take it. That has [since been fixed](L15-a-request-meets-shutdown.md).

## L8d: an agent that restarts

**Fix.** The kernel holds a descriptor that has been sent on a link, even one that nobody has accepted, for as long as the listening socket lasts. So the agent has a second socket, for copies alone,
which it leaves in systemd's descriptor store (`linux_copies.go`). A worker that finds the agent gone sends its copies there.
The next agent accepts those links, finds that they have ended, and carries on as for any exit. The workers' own socket could not be used: a `Hello` that waited in it would keep a dead worker's listener taking clients.

**Tests.** `TestWhatTheAgentKeeps` has two restarts in a row, an exit while the agent is dead, and an agent that dies between `Close` and the exit. It stands in for systemd.
`TestUpkeepUnderSystemd` shows that the real one hands the socket on, after a restart and after a kill. An agent with 1,000 kept clients was also restarted in the middle of their transfer, and of a drain. Each was served once.

**Cost.** A socket, two lines in the unit, and two fields in `Keep`. A restart of the agent no longer gets rid of kept connections. A stop and a start does.

## L8d: an agent that crashes

**Fix.** The keeper no longer waits for a stop. As soon as it has the sockets it writes a link of copies, with a table that it keeps up as a worker does, and puts the unread end in systemd's store (`shelf.go`, `linux_shelves.go`).
A stop and a crash are now the same thing. A descriptor cannot be taken out of a link, so when sockets have gone the keeper stores a new link and empties the old one. The table has voided them meanwhile.

One stored descriptor for each connection would not do. Its cargo would need another, and systemd passes every name in one variable of at most 128 KiB: with too many the agent could not be started at all.

**Tests.** `TestWhatTheAgentKeepsOutlastsItsCrash` kills the agent while 300 clients wait, in their transfer, and in a drain. `TestUpkeepUnderSystemd` has a client's input outlast a restart and a kill under the real systemd.

**Cost.** The kernel holds a second copy of the cargo, and a third for a moment. If a socket's new worker crashes at once, its client may hear of it 100 ms late, or later if much is still kept, or only when a dead agent is back.
The store needs room for 4,097 descriptors, and systemd 246. With less, a restart loses what is kept.

**Review,** by reading and with the keeper alone. It found two faults, both now fixed.

- If systemd did not take a link within a second, the old one was emptied all the same, with no log line and no second try, so a crash lost everything. Now the link that systemd has stays until it has taken another.
  The keeper logs the failure once, and tries again within a second (`TestAStoredLinkStaysUntilSystemdHasTheNext`, `TestALinkThatWasNotStoredIsLoggedAndSentAgain`).
  The cost: until then, sockets that have gone stay open in the old link, and the kernel holds one more copy of the cargo. A crash before systemd has taken the first link still loses them.
- The next agent counted every stored link as its own user's, and closed those past 512. Now none is refused (`TestInheritedShelvesAreNotRefusedForTheAgentsQuota`).
  Each counts against its worker's user once it has been read, which no test checks. Links that come before that can take a user past 512.

**Review of those two repairs,** by reading, and by running their tests with `-race`. No fault was found. Without systemd there is no shelf, and so nothing to try again.
While systemd keeps refusing, each keeper builds its whole link again at least once a second. Neither repair has met a real systemd that was busy.

## L8d: an agent that crashes as it starts

**How it showed.** Those repairs were run against a supervisor whose socket was full. The next agent took each link out of the store and emptied it, and only then stored another. Killed in between, it lost all 100 clients' input.
So would an agent that crashes each time that it starts. And a busy systemd mattered at every start, not only the first.

**Fix.** A link that has ended is read with `MSG_PEEK`, which copies descriptors too, and stays stored until there is another (`linux_intact.go`). The keeper carries on the last keeper's table, so the old link stays true while sockets leave.
A link that a worker left while no agent ran is stored once its first message is read. Its table is not carried on, since a worker could make a write to that wait.

**Tests.** `TestAnAgentThatCrashesAsItTakesConnectionsOver`, `TestAPeekedLinkCanBeReadAgain`. `TestAStoredLinkStaysUntilSystemdHasTheNext` demanded that the next incarnation empty the link that systemd had, which was this bug. It now demands the opposite.

An agent with 1,000 kept clients was also killed or stopped 96 times, half of them within 20 ms of taking them over. Each client was served once.

**Cost.** The kernel walks a link from its start at each peek, so the time grows with the square of one worker's connections.

**Found by that test,** once in eight runs, on a very busy machine. A worker left while its agent was dead, and the next agent found nothing. By reading, the worker withdrew its copies whenever it noticed an agent come or go,
even those that were safe in the lasting socket, and an exit before it had sent them again lost them. It now does so only if their link has ended, and looks at each try for an agent (`TestCopiesThatWaitForTheNextAgentAreNotWithdrawn`).

**Review.** That cause was confirmed by running. A worker that exited within 6 ms of its agent lost its copies in 2 tries of 554 before the fix, and in none of 568 after it. Two more faults were found, and fixed.
The log's `lost track of the store` was [another bug](H40-a-store-at-rest.md).

- If the agent died while a worker was handing off, every later `Handoff` returned at once, so the worker exited before it had copied again. All of 1,000 clients were lost.
  `Close`, `Accept` and `Handoff` now copy again themselves, and what fits in the link is kept (`TestHandoffMakesCopiesAgainIfTheirAgentHasGone`).
- They did not wait for copies that another goroutine was still making (`TestHandoffWaitsForCopiesThatAreBeingMadeAgain`).

The README was too kind: the moment lasts for as long as the agent is paused, if it is then killed. That now has a test, which is expected to fail.

**Review of those two.** On a lab, a worker handed off 60 clients while its agent was killed once or twice, at random moments, and then exited. No input was ever read twice.
But `Handoff` copied again at most once a second, and the unit restarts an agent after 250 ms. With two quick crashes, 6 tries of 10 lost up to 57 clients.
The pause is now 100 ms, from the end of the last time (`TestHandoffMakesCopiesAgainForEachAgentThatGoes`). None of 56 tries lost any, 28 of them with two crashes 250 ms apart.
The cost is that an agent which refuses copies is sent them up to ten times a second, while the worker is handing off.

Nothing hung with 1,500 clients and an agent that was paused, refused at once or slowly, or kept dropping its links. The longest `Handoff` took 1 s, and `Retire` kept its deadline.
While nobody takes the connections, each further `Close` waits its own second, in turn, as it did before.

**Review of that pause.** Those 60 copies fitted in the link. With more, `Handoff` is still waiting when the next agent comes. If that one crashed too, `Handoff` returned with no copy anywhere,
and so did every other for 100 ms, which is time enough to exit. It now copies once more (`TestHandoffMakesCopiesAgainIfTheirAgentGoesWhileItWaits`, which fails without that).
An agent that is slow to refuse copies may so be waited for twice. A third crash in the same wait is L8d's agent that goes just before the exit.
A second reader saw that test fail without the loop, and reach its check in 15 runs of 15 on a busy host. Where it cannot, it now says that it was skipped.

## L8d: two attempts at the last moment

Both changed only the agent, and neither was kept. They were run on a lab, with the link's buffer at what Linux's default `wmem_max` allows.

1. The agent stores a living worker's link as soon as it accepts it, and only ever peeks.
2. The same, until a socket has gone or the link has 128 messages or 64 KiB. Then it takes the link out of the store, and empties it as before.

| clients served | as it is | 1 | 2 |
|---|---|---|---|
| the agent is paused, the worker exits, and the agent is killed | 0 of 1 | 1 | 1 |
| the agent is killed, and the worker goes before it can copy again | 0 of 1 | 1 | 1 |
| systemd is busy from after `Close`, and the agent is killed after the exit | 0 of 1 | 1 | 1 |
| the same, but it is busy from before `Close` | 0 of 1 | 0 | 0 |
| nothing fails | 1,000 of 1,000 | **553** | 1,000 |
| systemd is busy from after `Close`, and nothing crashes | 1,000 of 1,000 | **553** | **553** |
| how long the next worker's reset takes, while the old one lives | under 1 ms | **over 10 s** | under 1 ms |

Each loses input that is safe today, with no crash at all. The second cannot simply empty a link that systemd still has: after a crash the worker would take that link for good, and not copy again.
[What is left to try](../reviews/L-verdicts.md) is much larger.

## What is left of L8d

A socket lasts only while some process has a descriptor for it, or for a socket in which it is queued. A pinned map does not count, and the kernel collects sockets that hold only each other.
`TestAnExitWithNoAgentLosesNoMoveThatIsUndecided` is expected to fail.

| case | why |
|---|---|
| the agent is down or stops, and nothing holds its socket: no systemd, or its unit was stopped | once the worker has exited, no process of Relay's is left. A child of either ends with its unit or container. To keep one from exiting would let Relay's failure hold up a restart (P10), and nothing can outwait `SIGKILL` |
| the agent is of 0.1.0 | it is the only other process, and cannot be changed |
| there is no room, or the worker has no descriptor for the link | every holder has a bound. The agent's is above. While it is not reading, the bound is the link's buffer, which `net.core.wmem_max` limits |
| the agent crashes between a worker's exit, or accepting its link, and storing one; or the worker exits in the milliseconds before it has copied again for the next agent | the only holder has crashed, as in X9 |

With this protocol that moment can be made shorter, but not removed. To accept a link takes it out of the lasting socket, so until it has stored one the agent is the only holder, and nothing can make a worker's exit wait for that.

The agent logs that it holds such connections, that it has no room, and that it is leaving or closing them.
