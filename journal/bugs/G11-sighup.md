# G11: SIGHUP killed the proxy

**Found by:** a tester of the proxy.

**How it showed.** A hook that signals after renewing a certificate cut every client off. systemd takes that for a clean exit, and does not restart.

**Cause.** Go's default.

**Fix.** It is ignored. The proxy sees a new certificate by itself. `relay-edge` already reloads at it.

**Tests.** `TestAProxyOutlivesSIGHUP`.

**Cost.** A proxy outlives the terminal that it was started in.
