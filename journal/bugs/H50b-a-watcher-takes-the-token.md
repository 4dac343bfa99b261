# H50b: a finished download is blamed for its watcher (open)

**Found by:** the tester of [V5](V5-closes-that-were-not-counted.md)'s fix, which caused it.

**How it shows.** A goroutine turns `Moving` into a context. The move completes the download's last `Write`, and it closes. Every client has every byte, but the drain fails with `cut_off`. At 63ae1b46 it exited 0.

**Cause.** The watcher takes the token, so the close counts as the move's doing.

**Tried, and failed:** [complete a blocked `Write` first](../patches/H50b-telling-later.patch), and close `Moving` only at the next one, or after 100 ms. That only moves the blame by one piece:
a download with one piece left, which now hands off, was told during its last, and failed the drain. The patch has that test.

**Tried too:** [excuse such a close once the server has handed a connection off](../patches/H50b-a-good-record.patch). A sound server's download then passed. But a feed that hands off only when it is idle
was excused for its slow clients, whom a drain would cut off with exit 0. The patch has both tests.

**No fix is possible.** Take a download in its last `Write`, and an endless feed that returns when the same context ends. In both, the watcher receives from `Moving`, the `Write` returns, and the handler calls `Close`.
One client has everything and the other is cut off, and no call or packet differs. Whichever `Write` the library tells them in may be the last.
63ae1b46 excused both, and so cut off every client of the feed and exited 0. We blame both: that drain loses nothing, and can be repeated.
A handler tells them apart by calling `Stay` before `Close` when it has finished.

**Test.** `TestAFinishedDownloadIsNotBlamedForItsWatcher` is expected to fail.
