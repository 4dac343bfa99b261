# O4: a dead daemon raised no alert

**Found by:** a tester of the operator's tools.

**How it showed.** On hosts that are both gateway and front, as all of `setup`'s are, `RelayDaemonDown` fired for only some of four dead daemons. That breaks P218.

**Cause.** Our `prometheus.yml` has each target's `instance` be its node's name. Both daemons then wrote to one series, and the living one kept clearing the alert.

**Fix.** That file adds the target's port as a label. `instance` stays the host's name, so a drained gateway still silences both.

**Test.** `TestEachDaemonOfAHostHasItsOwnAlert`.

**Cost.** Each series gains a label, and so starts afresh once. A copy of the old file needs the two lines.
