# X45: one connection that could not move kept a drained host from rebooting

**Found by:** a tester of the package, under systemd.

**How it showed.** An idle client had connected to `relay-edge` at the host's own address. The shutdown's drain succeeded, and 390 s later the host was still going down. By reading, so it would be for a proxy whose backend had stopped, and for `apt remove`.

**Cause.** A worker's unit has no limit on its stop, since another worker may yet come. In a shutdown none will, and a unit has only one `TimeoutStopSec`.

**Fix.** `relay-cutoff.service` stops beside the workers, after the drain. In a shutdown it sends them SIGINT after 90 s, and SIGKILL 5 s later. The package's removal waits 90 s, and is then refused.

**Tests.** `lab/test/install/cutoff_test.go`, with a stand-in for `systemctl`.

**Cost.** In a shutdown, the edge resets the pairs that are left by then.

**What failed (X45c).** The same limit for the proxy. Its host went down in 92 s, but a tester lost acknowledged messages whose backend was back after 105 s, so that was undone. Left to try: give up only the ends that it owes.

**Passing the debt on.** A review proposed that a stopping proxy give what it owes to another. It does so already: the connection is kept until the backend has been told, and moves like any other. `TestAProxyThatStopsPassesWhatItOwesToAnother` now shows that.
What is left of X45c is a proxy with no other to give to, and the last events of a WebSocket that has no connection, as after an `OPEN` that was answered too late. Nothing carries those to another process.
