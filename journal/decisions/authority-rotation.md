# Changing the authority with no restart

Our own servers were easy: they build a configuration for each handshake.

**Clients.** Go has no callback for `RootCAs`. The usual trick is to skip verification and do it again in `VerifyConnection`, but
that is not told the address when it is an IP, and checking the address is what keeps one member from speaking for another.
So gRPC's credentials ask for a fresh configuration at each connection, and Go verifies as usual.

**etcd** reads its authorities once, for its listeners and for its calls to its peers, and has no hook.

| option | |
|---|---|
| Restart it within the process | An election or two for each step, and the members must take turns. It is a restart by another name. |
| A proxy in front of its listeners | Its calls to its peers would still trust only the old authority. |
| Let those calls skip verification | Whoever took a member's address could feed it a log. |
| **Give it only Unix sockets, and do all TLS ourselves** | Chosen. |

A member's URL is stored in the cluster, so it must mean the same everywhere. It is `unix://ADDR:2380`, a file in the working
directory: etcd's own socket on that member, and a way out to it on the others. The directory is private, since it needs no certificate.
etcd's timeouts no longer see the network, so keepalives and `TCP_USER_TIMEOUT` stand in for them. Only a member's certificate now
opens the peers' port, where any of the fleet's did. A store made before this has other URLs, and must be emptied.

**Open connections.** They last for months, so dropping an authority would not have shut out whoever had one. Servers now look
each second, and hang up. That closes most of the fleet's connections at the last step, which everything already survives.

With `ca.pem` read only once, `TestCertificatesAreRotatedOnALiveFleet` fails at the first move after the new certificates.
