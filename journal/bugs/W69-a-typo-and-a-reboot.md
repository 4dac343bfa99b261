# W69: a mistake in the file kept a shutdown from draining

**Found by:** the tester of the operator's tools.

**How it showed.** After a typo in the `front:` section, on a host with no front, `relay host drain` exited 2 at once. The reboot reset 35 to 62 of 150. So it did with a `cert.pem` that did not match `key.pem`.

**Cause.** The command reads both afresh, and as strictly as a daemon. The agent, which has good ones in memory, is never asked.

**Fix.** If the file is refused, `relay host drain` alone reads each top-level key by itself, and skips what is bad. If that leaves no `store`, it fails as before, and does not look for a lab.

**Test.** `TestAShutdownReadsPastMistakesInTheFile` fails without the fix. The tester's case now keeps 150 of 150.

**W69b.** The certificates, and the settings that the drain itself needs, must still be good. `TestAShutdownDoesNotGiveUpHalfwayThroughARenewal` shows it.
Trying again would only hold the shutdown up, since nobody mends a file then. A last good copy would be a second private key on disk, which outlives its replacement.
The fix is for the daemons to take the order on a local socket, which is a new way in, and needs a design of its own.

**Cost.** None for a good file.

## W69c: a copy in place of the socket

[The socket](cause-5-whose-drain.md) needed a daemon that answered, and one that had crashed could not start on the bad files either.

Each daemon now saves its settings and PEMs once it is ready and the store has answered, and after each renewal. The copy is in `/run`, which answers the objection above, and counts only in its own boot. The socket is gone.
`relay host drain` uses the copy, and holds a lock on its directory. A daemon that starts while that is held reads no file. So a file that parses and is wrong does no harm either.
The files win only if they reach the store and the copy does not, as when the authority was replaced while the daemon was stopped.

| lost | why |
|---|---|
| a daemon always falls back on its copy | `systemctl restart` after a typo would succeed, and the operator believe that the setting was in force |
| a file that marks the shutdown | it would outlive a drain that is killed |
| leave an agent that an operator has stopped | its clients are still served. `relay-revive` now starts it when the drain has failed and will try again, which on a host that has left the fleet it does not |

[What is left](../reviews/what-cannot-be-fixed.md#w69c-a-host-on-which-no-agent-can-run) fails loudly.
