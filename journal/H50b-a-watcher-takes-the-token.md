# H50b: a finished download is blamed for its watcher (open)

**Found by:** the tester of [V5](V5-closes-that-were-not-counted.md)'s fix, which caused it.

**How it shows.** A goroutine turns `Moving` into a context. The move completes the download's last `Write`, and it closes. Every client has every byte, but the drain fails with `cut_off`. At 63ae1b46 it exited 0.

**Cause.** The watcher takes the token, so the close counts as the move's doing.
