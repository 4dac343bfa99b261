# W23: a clean stop in a handoff ended connections

**Found by:** W23: the review of 10ca791. W23b: a rerun of W23's case; whose is not recorded.

**How it showed.** An agent that got SIGTERM in a handoff cost the connections that had `TCP_USER_TIMEOUT`. One that got SIGKILL cost none.

**The cause.** Closing a borrowed descriptor let the socket's timeouts run again, though it was still frozen.

**The fix.** Only a verdict does that now. It costs nothing.

**The test.** `TestAnAgentThatStopsLeavesFrozenSocketsPatient`, in `server/internal/daemon/agent`.

## A timer that beat the client's answer (W23b)

**How it showed.** One run in about ten of the same case still lost three of four connections, as the next agent thawed them. With 200 connections, a round trip of 400 ms
and an agent that was killed in a drain for 11 s, four runs lost 2, 50, 62 and 128.

**The cause.** A user timeout counts from the first retransmission, so a long freeze uses it up. A verdict let it run again at once. A fenced socket's timer
goes off every half second, and if it did so in the round trip before the client's answer, the kernel ended the connection.
One that had been fenced and not yet dumped was not even prompted to ask for an answer. A first fix left those out, and lost as many.

**The fix.** After a freeze of over half a second, a socket that has a user timeout and is retransmitting stays suspended until its client has acknowledged something, for 3 s at most.
Six such runs then lost none.

**The tests.** `TestTimeoutsStaySuspendedAfterALongFreezeUntilTheClientAnswers`, `TestTimeoutsStaySuspendedThoughTheSocketWasNeverDumped` and `TestAThawedSocketIsEndangeredUntilItsClientAnswers`.

**The cost.** The application of such a socket gets it back a round trip later. A client that does not answer within those 3 s is timed out, though it may have had less than its full time.

**Review.** The fix covered only the source. A dormant socket retransmits too, and activation gave it its user timeout unsuspended, so the target's agent waited while the next timer ended the connection.
Now a socket that is retransmitting is activated with that timeout suspended. `TestAnActivatedSocketOutlivesATimerThatBeatsItsClientsAnswer` failed every time before that.
The late verdict held when, during the wait, the agent restarted, the link dropped, or a drain asked for the socket again: the worker declines, or reports it on its next link.
Every build of the library declines so, but the worker protocol did not ask for it, and now does. We did not try a socket that was probing a shut window, which is not waited for.

**Second review.** That socket was lost. A user timeout counts the time for which a window is shut, and a frozen socket does not hear it open. So its next probe's timer ended it, on the source and on the target alike.
An unanswered probe now counts as a retransmission does: `TestASocketThatWasProbingOutlivesATimerThatBeatsItsClientsAnswer` failed both ways before that. It costs such a socket the same round trip.
A link that drops during the wait was only read. The second activation suspends the timeout again if it must, and has a wait of its own.

**What the wait costs others.** On a lab, 20 clients with shut windows and user timeouts moved beside 20 that echoed. Drains took as long as with no timeouts, up to about a second, even if those clients answered no probe.
The others waited 21 ms at most. With a build in which every such verdict waited its full 3 s, a drain took 3.3 s, and the others still waited 18 ms at most.

**Why a drain straight back takes a second.** A client with a shut window has big queues, so it moves alone, in a follow-up. Its new owner sends a Recall for it, and sets the bucket's `nextTry` a second ahead.
If that gateway is drained within the second, the same timer holds back its own follow-ups. With four such clients on a busy host, the median drain took 1.0 s if it followed the last at once, and 0.6 s after a pause.
With `nextTry` cleared at the commit, both took 0.3 s. The clients are served meanwhile, so nothing was changed.
