# J42: a reload that widens a listener resets a few handshakes

**Open.** No fix has been tried.

**Found by:** a tester, who is a model, on the real programs. The last release showed it in 4 of 8 runs, and this build in 12 of 13.

**How it showed.** Reloads switched between `:8000` and `VIP:8000` while short connections came and went. Of 5,000 to 15,000 clients, 1 to 5 were reset. With a fixed `listen`, none of 55,000 was.

**Cause, by reading.** The narrower listener is retired once the wider one serves its address. They are in different groups of `SO_REUSEPORT`, so the kernel has nowhere to put its handshakes. `TcpExtTCPMigrateReqFailure` matched the resets in three runs.

**To try.** Keep the narrower listener open and serve it by `routeFor`, as a wider one is kept.
