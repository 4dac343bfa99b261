# S7: a worker's socket hung the agent

**Found by:** S7: the review of 10ca791. S7b and S7c: not recorded.

**How it showed.** A local user lent the agent a socket with `SO_LINGER` and unsent data. The agent's loop closed the last descriptor and
waited, and other services' connections stayed frozen.

**The class.** Closing a link does the same, if such a descriptor is unread in it. And a worker can hold its socket's lock, in a page fault, which holds up nearly any call.

**The fix.**
- Every close of a descriptor that came from a worker, and of a link, is interrupted by a signal after a millisecond (`internal/nolinger`).
- The loop makes no call on such a descriptor that takes the socket's lock. A link's reader makes them, or they are *errands*: one goroutine
  for each user runs them in order. Past 1,024, that user's links are not read.
- Package `repair` tells Go's scheduler of every call, or one that waited would stop the process at its next collection.
- An agent that stops waits five seconds for any of these.

**What would not do.** Clearing `SO_LINGER`: the worker can set it again, and an honest one means it.

**Tests.** `TestALingeringSocketHoldsUpNobody` in `lab/test/e2e`, `TestAWorkerThatHoldsItsSocketsLockDoesNotStopItsAgent`,
`TestALinkThatWasNeverAcceptedDoesNotHoldUpAStop`, and those of `internal/nolinger`.

**The cost.** A timer for each close, and two more calls for each dump.

## A worker that keeps its socket's lock

That takes something like a FUSE mount. It held up the loop, if that had to destroy the socket, and every connection of a handoff that had it.

- A socket that some process holds is destroyed outside the loop, on a netlink socket of its own. The loop waits for one user's at most 100 ms in 10 s.
  It is noted first, and the gate lets nothing out of a noted socket, whatever its route. So it is safe to carry on while it lasts.
- No thread dumps, wakes or discards two users' sockets. After a second a handoff goes on without those that are not dumped, and a drain names them.
- A listener's lock holds up only the workers of its own port.

**Tests.** `TestASocketWhoseLockIsHeldHoldsUpOnlyItsOwnDestruction` holds a real lock, with `userfaultfd`. `TestASocketThatIsBeingDestroyedIsFencedWhateverItsRoute`,
`TestAWorkerThatHoldsTheLockOfASocketWhichMustBeDestroyedDoesNotStopItsAgent`, `TestAHandoffGoesOnWithoutASocketWhoseLockIsHeld` and `TestOneUsersSocketHoldsUpNoOthers` cover the rest.

**The cost.** A lookup for each segment that a gateway sends. Such a worker can still freeze a handoff's other connections for a second.

**The handoff's buckets** stayed busy until every socket had had its verdict, and so until the lock was released. Now a handoff ends after 2 s without such sockets (`overdue.go`).
None of them is borrowed again, or woken twice, until its first verdict is through. One that has moved is noted as given up, so it is fenced whatever its route.
The tests are `TestALockedSocketKeepsNoOtherConnectionFromMoving` and `TestAHandoffEndsThoughASocketThatHasMovedCannotBeDiscarded`. It costs a goroutine for each batch of verdicts.
A build with no patience at all, in which nearly every handoff ends that way, kept every promise in a chaos run of 20 faults and 9,668 handoffs.

A review ran a worker that links again while its socket is overdue. It held, and now has `TestALockedSocketIsNotWokenEarlyForAWorkerThatLinksAgain`.
A host that is only slow loses nothing by the limit. We made a build in which every handoff ended at once, and its verdicts came up to 400 ms later. It passed `TestAnAgentThatDiesAnywhereLosesNoConnection`,
and in chaos (20 faults, 37,438 handoffs) it broke only `short-stall`, by that delay.

**MPTCP (S7c).** The loop asks whether a suspended socket is in repair mode. TCP answers without the lock, but MPTCP takes it, and a worker may report any socket of its port.
So such a worker could stop the loop on every kernel. The protocol is now asked first, which costs a call: `TestFrozenAndDiscardedNeverWaitForASocketsLock`.

**Still open (S7b).** Before Linux 6.9 one mutex covers all of `sock_diag`, so a call that waits for a socket's lock holds up every lookup on the host, and the loop with it.
The first test shows that on 6.1. The agent cannot keep that mutex free, since the worker's own `ss -i` takes the same mutex and the same lock.
Nor can the agent finish exiting, on any kernel: a thread that waits for a socket's lock cannot be interrupted, even by SIGKILL (`TestAProcessCanBeEndedWhileItWaitsForASocketsLock` is expected to fail). Ending the worker ends both.
Neither is shown to be impossible. The exit would take a process for each user, to make every call on that user's sockets. The lookups would take eBPF and `/proc/net/tcp` in place of `sock_diag`. Neither has been built.

**What S7b can cost.** By reading, it is a paused agent, or a dead one that is not replaced. Both are faults that the crash tests and chaos inject, though not by this means.

| | |
|---|---|
| a byte, lost or wrong | No. Only the agent lifts a fence or commits, and a hold that overflows drops only what nobody has acknowledged. |
| a wrong answer | No. A drain waits, or fails at its deadline. It never says that the host is empty. |
| traffic outside a handoff | No. The gate needs no agent to deliver, to accept or to renew its lease. It does keep in its resets for unknown tuples. |
| connections in a handoff at that moment, of any service | They wait until the lock is released. A client whose own timeout is shorter gives up. |
| workers that start or stop meanwhile | They find no agent, so their connections cannot change hands. |

We found no smaller fix. With its lookups outside the loop, the agent would go on answering on an old kernel, but each handoff needs a lookup and would still wait.
A thread with a table of descriptors of its own would free the port at an exit, but Go's runtime needs its poller's descriptors in every thread.

**Tried and failed (S7b): a shorter stop in the unit.** Under systemd 252 on Linux 6.12, a program held the lock of a worker's socket until a thread of the agent waited for it. The unit had `TimeoutStopSec=15`.

- `systemctl restart` took 63 s, since systemd waits out that limit four times. With the default of 90 s that would be six minutes. The new agent ran beside what was left of the old.
- After SIGKILL, systemd saw no exit, and had started nothing 30 s later. A restart by hand did not help: the thread that was left kept all of the agent's descriptors, and the new agent found its port in use.
- Once the lock was released, systemd started an agent that worked.

So the limit only shortens one case, and does nothing for a crash. One short enough to matter could kill an honest agent while it gives systemd the connections that it keeps (L8c). The unit is unchanged.

**Review.** The simulator destroys at once, so we made a build that put off every destroy of a held socket by up to 1.5 s, and gave up on dumps after 50 ms while one in 40 took about that long.
It lost nothing when its agent died at each step of each kind of handoff (`lab/test/crash`), nor in a chaos run of 40 faults and 133 drains and moves, with one sender throughout.
A drain may end before such a destroy does. The socket is fenced by then, so no client can tell. A drain of 10,000 connections took 1.22 and 1.29 s, against 1.18 and 1.32 s before the fix, with like stalls.
