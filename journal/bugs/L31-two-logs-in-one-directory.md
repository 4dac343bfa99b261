# L31: a second log in one directory overwrote the first's messages

**Found by:** a tester of the proxy and the log.

**How it showed.** A second `relay-proxy` was started in the first one's working directory, with ports of its own. After the first log's next restart, five messages that had got 200 were gone, and their subscriber was closed.

**Cause.** Only the port kept two logs apart. Each wrote the same file, at its own offset.

**Fix.** `backbone.Start` locks a file in the directory before it touches anything else, and fails if another log has it (`fanout/backbone/lock_linux.go`). The lock ends with its process.

**Tests.** `TestASecondLogIsRefusedTheFirstsDirectory` fails without the fix. Two beside it check that a failed start frees the lock, and that a log which cannot make one still runs.
In the tester's script the second proxy now exits, and says why.

**What lost.** Locking the directory itself, as [the store does](H18-lost-sockets.md): any user who can read it could then keep the log from starting.
Failing whenever there is no lock to be had: a full disk would then stop a log that could serve what it has.

**Cost.** One descriptor. There is no lock outside Linux, or against a log of an earlier release.
