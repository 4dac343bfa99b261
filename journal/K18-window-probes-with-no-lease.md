# K18: a silent gateway's window probes never leave

**Open.** No fix has been tried.

**Cause.** A probe that finds the lease lapsed vanishes, and asks for a new one. That lasts 3 s, and the next probe comes later.

**Test.** `TestAClientThatReadsNothingOutlivesASilentGateway`, which is expected to fail.
To be quick, it starts the probes 4 s apart and lets TCP give up after one. The write ends with `ETIMEDOUT`. Allowed three, it lost all three.

**The fix to try.** Refuse the first try of a probe, as for a retransmission, so that TCP repeats it in half a second and finds the lease. Let only later tries vanish.
