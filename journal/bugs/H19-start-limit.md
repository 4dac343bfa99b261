# H19: systemd gave up on the proxy

**Found by:** the review of 10ca791.

**How it showed.** Before the network was up, `relay-proxy --route` exited at once, five times in a second, and its unit stayed down.

**Cause and fix.** The two units lacked `StartLimitIntervalSec=0`, which the daemons' have. They now have it, and wait a second between starts.

**Test.** `TestSystemdNeverGivesUpOnAProxy` reads the units. Once, by hand, systemd 252 in a guest was still restarting the log after 11 failures in 20 s.

**Cost.** A proxy that crashes is back after 1 s, not 100 ms.

**Review.** `systemd-analyze verify` finds no bad setting in the log's unit. The one other unit that restarts and keeps the limit, `relay-echo@`, needs no network to start.
