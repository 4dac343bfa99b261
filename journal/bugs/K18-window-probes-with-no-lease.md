# K18: a silent gateway's window probes never leave

**Found by:** not recorded; the review of 10ca791 listed it from the record.

**Cause.** A probe that found the lease lapsed vanished, and asked for a new one. That lasts 3 s, and the next probe came later.

**Fix** (`bpf/probes.h`). The gate keeps each probe's header for a second, and makes the front's echo, or a clone of it, into that probe. It leaves through the fence, like any other.

**Not taken.** Refusing the first try, so that TCP repeats it in half a second. TCP counts a refused probe as unanswered, so a real cut would end the connection in half the time.

**Tests.** `TestAClientThatReadsNothingOutlivesASilentGateway`, `TestAClientAnswersAProbeThatTheGateMadeOfAnEcho`.

**Cost.** Up to 8,192 probes are kept, in 640 KiB.

**Review.** Only one probe was kept. But long timers fire together, so of several such clients all but one could still be timed out. And the copy had no timestamp, for which some stacks drop it.
`TestEveryProbeThatWaitedForALeaseIsSent` shows both. Of six real clients watched for 90 s, two had been timed out, and now none is.

**A race in its test.** `TestAClientAnswersAProbeThatTheGateMadeOfAnEcho` failed once in a 6.1 guest. By reading, it had one real chance, since its heartbeats kept the lease for all later probes.
The likelier way to miss it is that the kept probe expired, after its 1 s, before a slow guest had the echo. The other is that the first answer came before the test began to count.
Now it renews the lease only once a probe has met it, and counts only what arrives after the last look that saw nothing fenced, so that a stray ACK cannot pass it. Its limit is unchanged.
