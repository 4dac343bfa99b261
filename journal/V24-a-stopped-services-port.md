# V24: another service can take a stopped one's port (open)

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**Cause.** A port is its user's only while that has a worker or a connection, as on plain Linux.

**No fix was built.** The agent cannot tell a thief from the same service under a new user ID, which systemd may give a dynamic user at any start. To keep the port for its last owner would lock that service out.
Only the operator knows whose a port is, and no setting says so yet. A port under `net.ipv4.ip_unprivileged_port_start` is safe.

**Test,** which is expected to fail: `TestAStoppedServiceKeepsItsPort`.

**Left to try,** says a tester: a setting that gives each port to a user's name.
