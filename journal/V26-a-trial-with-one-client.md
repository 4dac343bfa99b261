# V26: a server that closes on a move loses whole handoffs (open)

**Found by:** a reader of [this journal](awkward-servers.md).

**How it shows.** A server closes on `ErrMoving`. The drain stops at the first report, but by then every connection of up to three handoffs has been asked, and is lost.

**Cause.** The first close is the only sign, and a handoff asks for all its connections at once.

**Tried, and not kept:** [a trial in the worker](V26-a-trial.patch). Until its application has handed one connection off, it tells one at a time, and declines the rest.
On a fleet the faulty server then lost 1 client of 2,000. But a healthy server's first handoff no longer moved whole, so a user's test that moves several clients at once failed (the patch has one).
`TestAHandlerThatMovingWakesIsBlamedThoughItSaysGoodbye`, which waits for all its handlers to be told, hung.

**Left to try:** hold the other requests until the first is answered, where this declines them. That delays a worker's first handoff by its handler's time to answer.
No trial saves the first client, nor those of a faulty handler beside a sound one.

**Test.** `TestAServerThatClosesOnAMoveLosesOnlyOneClient` is expected to fail.
