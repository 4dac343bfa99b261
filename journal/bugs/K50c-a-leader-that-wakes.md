# K50c: a store's leader that wakes ends leases early

**How it showed.** We paused the leader of a store of three with SIGSTOP, under six gateways and two fronts, and watched the keys of presences and reports on a follower.
Two of 13 pauses of 4 to 12 s lost seven or eight of the eight keys, though their daemons had been renewing them with the new leader. Two shorter pauses lost none, nor did five rounds with no pause.
In the one that we timed, the keys went 14 to 16 ms after SIGCONT, and were back 0.4 s later. No client noticed, and no gateway was declared dead.

**The cause,** by our reading of etcd 3.7.4. The old leader finds every lease expired by its own clock. `ensureLeadership` asks the others only if Raft has not ticked lately, and the first tick after the pause can come before that check.
The revocations are then proposals like any other, which the member passes to the new leader. The door's [links for renewals](../decisions/a-store-for-thousands.md) have no part in that, but we did not try a build without them.

**Why it matters.** A front tells its kernel that its report will last for 3 s after each renewal (`store.Term`), and until then its word renews a gateway's lease. The other fronts count from when they see the report gone.
If it goes early, and that front is cut off before its next renewal, the two differ by up to 3 s. That needs a gateway which is dying at that moment. We have not produced it.

**It is open.**

| option | |
|---|---|
| Turn off Raft's forwarding of proposals | etcd has no such setting, and every write to a follower needs it |
| Have the door drop a follower's proposal to revoke | the door would have to parse Raft's streams |
| Count a report as gone only 3 s after it is first missed | it is simple, and holds for your own etcd too. It may add 3 s to each death that takes a front with it |
