# G17: an answer of over 4 MiB was dropped

**Found by:** a tester of the proxy, by reading.

**How it showed.** A client sent many small requests. The proxy put them in one call, their answers came to over 4 MiB, and it got 1011 and none of them.

**Cause.** An answer was read whole, and had to fit in a moving connection's state. Several smaller ones could also overfill the backlog, since nothing made them wait.

**Fix** (`long.go`). Past 4 MiB an answer is read a part at a time, as its client takes it. Its changes of channels wait for the last part. No message is written to a backlog that it would take past 4 MiB.

**Tests.** `long_linux_test.go`.

**What lost.** To read any answer whole: one client could then make the proxy hold gigabytes. One message for each call: that costs every busy client a round trip for each.

**Cost.** A client cannot move during such an answer, as in any download (S10a), and is closed if it takes nothing for 15 minutes. If a later part is malformed, the earlier ones have been sent.
One event is still limited, to 7 MiB, since a frame is written whole.

**Review.** A stop dropped an answer that was waiting for its client, and now waits for it (`TestAProxyThatStopsFinishesAnAnswer`).
Two more finds were [G17b](G17b-an-unsubscribe-in-a-long-answer.md).
