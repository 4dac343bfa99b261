# Versions, and upgrading in place

**The problem.** Maps had a version and workers sent one, but calls and records had none. Worse, nothing stood between a new
daemon and the link: a build with another tunnel header would have swapped its programs in, and dropped every packet.

| option | why not, or why |
|---|---|
| one number, equal everywhere | no rolling upgrade across any change |
| each pair of nodes negotiates | the tunnel has no handshake, and records have no reader to ask; it also finds out after the swap |
| **the fleet has a version, and a build speaks a span** | one check, before anything is touched; the memo makes it work with the store down. etcd and Kafka do the same. |

Calls carry the caller's span as well, for whoever started before the fleet's version was raised.

Maps have one version and no span. Converting a map under a running program would race with it, and a drain and a reboot are
what Relay is for. The kernel compares only sizes, so a test compares each field's name and offset with a list.

**What we had missed.** Refusing at start is too late for a package: the old agent has stopped by then, and the remedy, a drain, needs
an agent. So the package asks `relay version --can-replace` first.

**Not built:** the command that raises a fleet's version. There is no version 2 to test it with.
