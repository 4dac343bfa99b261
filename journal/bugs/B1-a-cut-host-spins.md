# B1: a host that is cut off spins in its kernel

**Found by:** a stress test of the layout with three hosts, each both gateway and front.

One host was cut off while about ten clients had shut windows. Its CPU spent 98% of its time in softirqs until the lease returned,
and its gate counted 3 million fenced segments in 15 s.

## The cause

A gate keeps a window probe that finds the lease lapsed, and sends it when an echo comes. A clone of that echo comes back for the next probe.
The code took every authentic echo for a new lease. But a host that is cut off still hears its own front, whose word alone gives none.
So the probe was fenced and kept again, with a new lifetime, and the clone found it at once.

## The fix

`send_kept_probe` looks at the lease before it takes each probe. The only way back into the queue is the lack of a lease, so the chain of clones now ends when either the queue or the lease does.

| option | why not |
|---|---|
| Have `renew` say whether it gave a lease | The lease can lapse, or be retired, while the clones are still going round. The same loop would then begin |
| Keep a probe's first lifetime when it is kept again | The host would still spin for a second after each probe |

The gate's other chain of clones sends kept resets. By reading, it has no such loop: before each reset it checks both conditions whose lack would have that kept again.

`TestAProbeStaysKeptUntilAnEchoGivesALease` failed before the fix. It uses a late echo on a gate with no link, so that it cannot spin.
