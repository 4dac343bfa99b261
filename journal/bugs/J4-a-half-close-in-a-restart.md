# J4: a half-closed subscriber was closed by its backend's restart

**Found by:** a tester, a model, on the real programs.

**How it showed:** A subscriber that was 3 MB behind sent a message and closed its half, while the backend was stopped for 2 s. It got 1011 at once, with about 80 of 300 confirmed messages and no answer.

**Cause:** After one failed call, a FIN was taken to mean that the client had gone ([G30](G30-a-clean-close-without-replies.md)). It proves no such thing.

**Fix:** That exception is deleted. The client waits for `--backend-outage`, as an open one does.

**Test:** `TestAHalfClosedClientOutlastsTheBackendsRestart`.

**Cost:** A client that really has gone keeps its channels until a write fails or that time ends. Its connection was kept anyway, for its messages.
