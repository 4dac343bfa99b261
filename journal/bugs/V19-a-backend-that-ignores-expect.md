# V19: restarting a backend that ignores `Expect` closes the clients that are speaking

**Found by:** a review of the limits that the documents admitted.

**How it showed.** Their events have left when the backend drops the connection unread. They get 1011, and the loss is counted.

**Cause.** Without `100 Continue`, only TCP can say whether the backend read them.

**Fix.** **Still open.** If the backend's FIN has acknowledged none of the request, it had closed before, and the events are now sent again. That covers an idle connection that is closed as it is used.

**Tests.** `TestARestartOfABackendThatIgnoresExpectClosesNobody` is expected to fail.

**What failed.** [This patch](../patches/V19-again-after-a-reset.patch) sends the events again after a reset, which is what a closed accept queue gives. The client then stayed.
But a backend that read `buy 100` and then aborted got it twice, and nobody was told.

**No fix is possible.** Those two backends send the same packets ([L12](L12-sent-unasked.md)), and GRIP has no number by which either could know a repeat. So the proxy must lose the message for one, or repeat it for the other. It does the first, and says so.

**Cost.** None.
