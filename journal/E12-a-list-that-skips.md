# E12: the kernel's list of sockets can skip one (open)

**Found by:** a tester of 63ae1b46, as a lead. It has been shown only with a table of 128 chains, while half of 2,000 sockets closed: the list lacked up to several of the others.

**Cause.** Between two messages, the kernel remembers its place as a count along one chain. If a socket before that place goes, the next is passed over.
The agent depends on the list only for a socket that no worker reports and that the gate's notes lack.

**No fix was built.** A second list would make it rarer, not impossible. One of 60,000 sockets took 73 ms on a busy host, and in a flood it is made in a freeze.

**Test,** which is expected to fail: `TestAListHasEverySocketThatOutlastsIt`.
