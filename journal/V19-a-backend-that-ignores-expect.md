# V19: restarting a backend that ignores `Expect` closes the clients that are speaking

**Found by:** a review of the limits that the documents admitted.

**How it showed.** Their events have left when the backend drops the connection unread. They get 1011, and the loss is counted.

**Cause.** Without `100 Continue`, only TCP can say whether the backend read them.

**Fix.** **Still open.** If the backend's FIN has acknowledged none of the request, it had closed before, and the events are now sent again. That covers an idle connection that is closed as it is used.

**Tests.** `TestARestartOfABackendThatIgnoresExpectClosesNobody` is expected to fail.

**What lost.** Sending again after a reset, which is what a closed accept queue gives. A server that acts and then aborts, or that dies with the last bytes unread, sends the same reset, so a message could be acted on twice.

**Cost.** None.
