# W42: an old packet outlasted the wait for a lease

*[Cause 8](cause-8-death-by-timer.md) has since settled W42b.*

**Found by:** W42: the simulation. W42b: the reviewer of its fix.

**How it showed.** In one of a million fresh schedules (seed 721539112 at 0fafa32), a gateway acknowledged bytes 0.4 s after it was declared dead. That breaks P16.

**Cause.** Its packets to the fronts were being lost, so it was unheard, and kept its lease by those that came the other way. It was then paused for 2.7 s, and the fronts stopped vouching for it meanwhile.
It woke with its lease still alive, to a packet that had been vouched for before. That gave it 3 s more. The fronts had waited only 3.3 s, as if no packet could be later than 0.3 s. The real gate does the same (`keep_alive`).

**Fix.** They wait for two leases (`LeaseOver`). An old packet counts only while the lease is alive, so after one pause it is at most one lease late. A drained front waits as long, if a gateway is dying.

**Tests.** `TestAGatewayDiesOnlyAfterItsGracePeriodAndItsLease` demands the longer wait, and fails without it. It is the one test whose timing changed, since it pins that wait. The seed passes.

**Cost.** A silent gateway's clients are reset 3 s later: 10 s after the grace period, not 7. A drain that waits for such a death does so too. A reboot or `relay dead` is as prompt as before. Fronts of an older build wait the shorter time, but a death needs every front's word.

**What lost.** The gate could give less to a packet that follows a gap. That costs no time, but a gateway that cannot reach the fronts would then lose its lease to a few lost heartbeats. It was not built.

**Review.** The bound is right for one pause. The detector's test fails with one lease and with three, so it is as strict. A chaos run with four long outages of gateways kept every promise.
A second reader found chaos's judge eased for clients that do not wait for the verdict, and those have their 10 s again. A reboot just after the grace period still gets up to 3 s too many.
Three waits in the checks were built on the 7 s, and now allow the same 3 s more: the chaos judge's for a death by the timer, and two of the audit's scripts. One of those would have healed its gateway before it was dead. That round passes, as does `grace-ends`. In a lab the first reset came 10.4 s after the grace period.
Only read: `RelayGatewayOverdue` waits 15 s, and a gateway is now dying for 7; a drain's 90 s still outlast a death at 70.

## W42b (open): old packets can follow one another

Each old packet that comes while the lease is alive extends it, however old it is. So no wait is long enough for a machine that keeps pausing before it has taken in its queue, or for a link whose queue grows past 3.3 s.
`TestOldPacketsCannotKeepALeaseUntilItsGatewayIsDead` shows that on the real gate, and is expected to fail. No simulation or lab has shown it.

### Two attempts

Both were built, run on the real gate, and undone. Neither was run in a lab. Each got tunnelled packets, and then heartbeats, from one front, and had no echo.

1. **Ignore a packet whose clock has leapt** (`compare_clocks`). Two lines.
2. **Run the lease from when the packet was sent.** A new map keeps each front's least delay so far, and a packet gives less by as much as it is later than that, beyond 200 ms. A prompt echo starts that afresh.
   A heartbeat carries the front's clock behind its signature. About 35 lines.

| packets | as it is | 1 | 2 |
|---|---|---|---|
| each 1 s later than the last | sends after its death | stops in time, but not with heartbeats | stops in time |
| each 0.1 s later | sends after its death | sends after its death | stops in time |
| prompt | keeps its lease | keeps it | keeps it |
| prompt, but the front's clock has fallen 4 s or a minute behind | keeps its lease | keeps it | **loses it in 3 s** |

The first passed the test as it then stood, and cures nothing: the gate takes each leap for the new normal. So the test now has the slow queue too.

The second cures W42b, and passed the other tests of the lease. But a front's clock falls behind when it reboots, or a hypervisor hides its pause, and to the gate that is just what a queue looks like.
Only a round trip tells them apart. A gateway that can reach a front makes one. One that cannot, but serves its clients, gets nothing more from that front until the cut heals, and falls silent if it has no other.
That trades a fault that no lab has shown for one that stops traffic. An incarnation in each packet would cover the reboot, but not the pause. The attempt also made no allowance for drift, and a front of an older build has no clock in its heartbeats.
