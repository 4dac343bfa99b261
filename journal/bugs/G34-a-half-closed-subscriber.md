# G34: a WebSocket that half-closes gets 1000 without all its messages

**Found by:** a tester, a model, on the real programs.

**How it shows:** A reader that was 3 MB behind got 71 and 84 of 300 confirmed messages, and then a clean close. With a close frame in place of the half-close, it got all.

**The cause:** `endInput` in `proxy/internal/hold/ending.go` closes without asking what the client is owed.

**Open.** No fix has been tried. One would wait as the answer to a close frame does. It has no test yet.

**Fixed since,** by [one rule for every answer](../decisions/an-answers-place-in-the-log.md).
