# T3: three clients timed out, and their last SYN came just before its bucket

**Found by:** T3: chaos. T3b: whoever traced T3, by hand.

**How it showed.** Chaos seed 360609 ([the campaign](../decisions/stricter-chaos.md#ten-seeds-at-once)) broke `all-or-nothing`. Three new clients sent every SYN to gw3, for 70 s, and gave up after 135.

| time | what happened |
|---|---|
| 42:29.0 | gw3, with 2,005 buckets, loses its power and its disk |
| 42:32.3 | it is unheard. A successor must wait 3 s more |
| 42:33.5 | all three members of the store are killed. Further faults keep it without a leader until about 43:53 |
| 42:44 to 42:46 | the three dial. gw3 has booted, but has no gate: its agent needs the store to make one |
| 43:53.450 | gw2 takes 999 of the buckets |
| 43:53.881 | gw3's agent starts |
| 43:53.999, 43:54.005 | the last SYNs reach gw3. Linux's coarse timer had put all three on one tick |
| 43:54.015 | the store has accepted gw3's claim to the other 1,006. Only after this line of its log does the agent tell its gate |

**Relay did as its documents say.** [Without the store](../../docs/reference/limits.md), no node joins and an unheard gateway gets no successor, so the fronts had nowhere else to steer.
The store still had no leader at 43:51.6, and every bucket had an owner 2.4 s later. The last SYNs were 10 to 16 ms too early. Another 99 clients of this run never connected, and the judge excused them.

**Why the judge did not excuse these.** It excuses a SYN if a fault explains it, and the sample before or after shows the gate without the bucket. We gave the run's faults and the 18 reported
hops to gw3 to the judge's own functions: 6 met a cut, and 12 came from a front that could not read the store. So what failed was the sample: both must have shown gw3 with the bucket, which it did not have.
A sample is stamped before its first gate is read, and gw3 is read third. One gate takes 5 ms on an idle host, and the load was 140. So a sample stamped just before the SYNs can have read gw3 after 43:54.015,
and the judge takes it for the state before them. **This is inferred,** by elimination: samples are not kept.

**By hand.** We killed the store, wiped gw3, booted it and brought the store back, while a client dialled each millisecond. The gate had its buckets 9 ms after that line of the log.
Of the 2,005 SYNs for those buckets from then on, it answered all but 6, in the first 22 ms. It counted 9 as `drop_closed_port`: a port opens when a worker links to the new agent, and a worker
tries every 200 ms. So a booted gateway can drop SYNs for that long, and a client's next is answered. That was not the cause here.

**Fix.** A sample now says when each gate was read, and a SYN is judged by its own gate's readings just before and just after it. That moves the window, and widens it only if the SYN came during a reading.
Of four new cases in `TestOnlyFaultsThatTookEverySYNExcuseAClientThatNeverConnected`, the old judge reported two wrongly and excused one wrongly. The other rules that use samples still go by the stamp.

**Review.** Someone who did not write this change read it, and found that it admits only the case above. The seed has not been run again.

**Still open (T3b).** Those dropped SYNs: `TestAGatewayThatHasJustBootedAnswersForAWorkerThatStartedFirst` is expected to fail.

**Tried and failed.**

- The gate let a SYN in wherever something listened. That test passed, but `TestOnlyWorkersAndListedPortsCanBeReached` then reached port 22 at both VIPs. Until a worker links, the gate cannot tell its listener from sshd's.
- A worker tried every 10 ms. Eight workers then linked within 14 ms of the agent's socket, against 164 ms. But an idle one with no agent used 35 ms of CPU a second, against 4, and a gap remains.

By reading, holding SYNs for closed ports would let any scan fill the hold. An agent could wait 200 ms before it takes its buckets, but on a wiped or first boot nobody else answers them, so the same SYNs would be lost.
