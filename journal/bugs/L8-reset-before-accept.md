# L8, again: a client that was reset before a closed listener had passed it on

**Found by:** a run of `lab/test/endings`; whose is not recorded.

**How it showed.** In `lab/test/endings`, on two cores. Three clients sent their input, saw it acknowledged, and were reset, just as their listener was closed in a drain.
No application ever read it, and the drain failed after 35 s: "socket is not connected".

**Cause.** A closed listener leaves what it has not accepted to the host's other workers. But the agent would borrow no socket that had ended, since that cannot go to another host.

**Fix.** From a retiring worker it borrows one all the same (`identify` in `daemon/agent/hear.go`). Passing it on within the host needs no snapshot. `Retire` can pass such sockets on too.
That was not enough: in a drain, follow-ups took the socket first at every retry. They now leave it to a transfer (`mayLeave`).

**Test.** `TestAClosedListenerPassesOnAClientThatWasResetUnaccepted`.

**Cost.** A drain of a retiring worker finds out only at the dump that such a socket has ended. With no other worker on the host, it waits for one.
