# K18: a silent gateway's window probes never leave

**Cause.** A probe that found the lease lapsed vanished, and asked for a new one. That lasts 3 s, and the next probe came later.

**Fix** (`bpf/probes.h`). The gate keeps the probe's numbers for a second, and makes the front's echo into that probe. It leaves through the fence, like any other.

**Not taken.** Refusing the first try, so that TCP repeats it in half a second. TCP counts a refused probe as unanswered, so a real cut would end the connection in half the time.

**Tests.** `TestAClientThatReadsNothingOutlivesASilentGateway`, `TestAClientAnswersAProbeThatTheGateMadeOfAnEcho`.

**Cost.** One probe is kept. Of two that come within one round trip to a front, the first is lost, as before. The copy has no timestamp.
