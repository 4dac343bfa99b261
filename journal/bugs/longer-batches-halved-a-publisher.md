# Longer batches halved a serial publisher's rate

**Found by:** [the fourteenth check of the promises](../reviews/promise-check-14.md), whose backend published only 91 to 108 messages a second.

**Cause.** [To save CPU](../measurements/serving-in-a-burst.md), the router had gone from batches of 5 ms to 10, and Tidewater's `Gather` from 4 ms to 10.
Calls a second from one caller to one `relay-proxy`, three runs each in turn, on a busy host:

| | waits for the 200 | waits for its message too |
|---|---|---|
| 63ae1b46 | 697, 679, 561 | 157, 154, 158 |
| 10 ms | 806, 645, 820 | 88, 87, 90 |
| 5 ms again | 745, 722, 749 | 156, 156, 161 |

**Fix.** Both are back as they were in 63ae1b46.

**A wrong guess.** The audit's backend waits only for the 200, so the batches do not explain its rate. With 10 ms, such a caller made 1,400 to 1,670 a second on a lab.
That audit shared ten cores with chaos and the simulation, which is the likelier cause. We did not reproduce it.

**Test.** `TestAPublisherThatWaitsForEachMessageGets200ASecond`, on a fake clock.

**Cost.** The longer batches had saved about 8% of the CPU of a delivery.
