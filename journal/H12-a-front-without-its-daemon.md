# H12: a front without its daemon sends new clients to a dead gateway (open)

**How it showed.** With one front's daemon stopped, that front's share of a dead gateway's new clients waited, even after `relay dead`.

**Cause.** Only the daemon changes a front's steering, and only it can take down the links that BIRD and keepalived watch.

**Fixed so far.** `relay status` and the runbook advised draining a front that is off, which fails. They now name `relay remove`.

**Why it is open.** Withdrawing whenever the daemon stops would let Relay's own failure stop traffic. A sound fix is for a front that has its daemon
to send the other's kernel a signed, short-lived order to pass it that gateway's packets. That is a new path through the datapath, and has not been tried.
A gateway that goes while the store is being restored also gets no successor until it is dead, since nobody knows which buckets are its own.

**Test.** `TestAFrontWithoutItsDaemonSendsNobodyToADeadGateway` is expected to fail.
