# H16: the log stayed broken after its disk was full

**Found by:** the review of 10ca791.

**How it showed.** Publishing got 503 long after there was room, and `log_up` was 1.

**Cause.** NATS takes no message after a failed write, until it is restarted.

**Fix.** The server looks each second, waits until a trial write works, and restarts NATS within the process. To exit would cost a single proxy all
its clients. `log_up` is 0 meanwhile.

**Tests.** `TestTheLogResumesOnceItsDiskHasRoom`.

**Cost.** A health check each second.

**Review.** The disk was filled eight times under four publishers, on tmpfs and on ext4, with the log turning over. All 64,134 confirmed messages came once, in order, under
their numbers, and nobody was ended.
