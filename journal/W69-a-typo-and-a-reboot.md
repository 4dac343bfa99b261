# W69: a mistake in the file kept a shutdown from draining (W69b is open)

**Found by:** the tester of the operator's tools.

**How it showed.** After a typo in the `front:` section, on a host with no front, `relay host drain` exited 2 at once. The reboot reset 35 to 62 of 150. So it did with a `cert.pem` that did not match `key.pem`.

**Cause.** The command reads both afresh, and as strictly as a daemon. The agent, which has good ones in memory, is never asked.

**Fix.** If the file is refused, `relay host drain` alone reads each top-level key by itself, and skips what is bad. If that leaves no `store`, it fails as before, and does not look for a lab.

**Test.** `TestAShutdownReadsPastMistakesInTheFile` fails without the fix. The tester's case now keeps 150 of 150.

**Open: W69b.** The certificates, and the settings that the drain itself needs, must still be good. `TestAShutdownDoesNotGiveUpHalfwayThroughARenewal` shows it.
Trying again would only hold the shutdown up, since nobody mends a file then. A last good copy would be a second private key on disk, which outlives its replacement.
The fix is for the daemons to take the order on a local socket, which is a new way in, and needs a design of its own.

**Cost.** None for a good file.
