# W7: a window stuck after a move

**Found by:** the review of 10ca791.

**How it showed.** Subscribers fell behind and caught up, and were moved before the source had heard that. Half of them then waited 5 s for each message.

**Cause.** Linux's header prediction remembers the last window that an ACK announced, and does not look at the window of an ACK that repeats it. The primer
announced the peer's largest, and `TCP_REPAIR_WINDOW` then set a smaller one without telling the prediction. So a peer whose window was fully open was never heard.
It was half, because the fast path also wants a timestamp that counts as later than zero.

**Fix.** The primer ends with an ACK that announces the window that the socket will be given. It covers no byte, so it teaches no round trip.

**Test.** `TestAWindowThatOpensFullyAfterAMoveIsUsed`, in `repair`. Without the fix the window stays at 500 bytes.

**Cost.** One forged segment and three system calls, for a socket whose peer's window is not at its largest.

**Review.** A second engineer restored windows of 0 to 9,000 bytes, in each family, with and without timestamps, and moved twice more at once. The window always opened.
