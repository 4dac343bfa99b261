# W11: a secure WebSocket server was opted in without asking

**Found by:** the review of 10ca791.

**How it showed.** A server that called only `Accept` on WebSocket over TLS got `ErrMoving`, and so a drain cut its clients off.

**Cause.** The upper layer withdraws its check with `CheckState(nil)`. The lower one stored a pointer to that nil, and took the pointer for a check.

**Fix.** It looks at the function. `TestOnlyCallingAcceptOptsNoLayerIn` tries all four stacks. It cost nothing.

**Review.** A second engineer set a check and withdrew it, over all four stacks. None was opted in.
