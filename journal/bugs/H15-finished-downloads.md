# H15: a drain failed though every download was whole

**Found by:** the review of 10ca791.

**How it showed.** A server checked `Moving` between its writes. The drain completed each last `Write`, the server closed, and the drain said that it had cut those clients off.

**Cause.** Three closes in a row after `Moving` count as a server that closes instead of handing off.

**Fix.** A close does not count if the move completed a `Write` and the handler has not called `Moving` since. `TestADownloadThatAMoveCompletedIsNotAbandoned` shows it.

**Cost.** A faulty handler that keeps the channel, and closes on it after a blocked write, is noticed only by its other connections. A close after `ErrMoving` always counts.

**Review.** A second engineer tried it over all four stacks, with a handler that keeps the channel. No close was counted.
