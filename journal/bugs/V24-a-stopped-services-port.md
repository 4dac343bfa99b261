# V24: another service could take a stopped one's port

**Found by:** a reading of the threat model of 63ae1b46, which admitted it.

**How it showed.** With a service stopped, any other system user could listen on its port, link to the agent, and get its new clients.

**Cause.** A port was its user's only while that had a worker or a connection, as on plain Linux.

**Fix.** The agent keeps each unprivileged port for the name of the last user who served it, in `ports.json` in its state directory (`ports_kept.go`). `port-user` gives it to another.

| what lost | why |
|---|---|
| keep it for the user's number | systemd may give a dynamic user another at any start. We first took that to mean that nothing could be done |
| only a setting | the default would still be open |
| keep it until a reboot, or for a day | at a boot every service is stopped, and a thief can wait |
| keep privileged ports too | root has chosen who may bind those, and replacing one server on 443 with another would fail |

**Test.** `TestAStoppedServiceKeepsItsPort`.

**Cost.** To pass a port to another user, or from root, now takes a setting and a restart of the agent. The worker's log and `relay status` say which. A port that nobody has served on a gateway still goes to the first who does.
