# W62: a renamed host's daemons could not restart

**Found by:** a tester of the operator's tools.

**How it showed.** A gateway's host was renamed, and its agent restarted, as an upgrade does. The agent exited for ever with "another gateway has this name or address".
So the next reboot could not drain it, and its 103 clients were reset. That breaks P58 and P60.

**Cause.** A node's name is by default its host's. [W2](W2-shutdown-gives-up.md) mended that for the shutdown's command, and not for the daemons.

**Fix.** If no name is set, a daemon takes the one that its pinned memo has for its address, and warns. A node that is drained does not, so that it can still be renamed on purpose.

**Test.** `TestDaemonsThatRestartOnARenamedHostKeepTheirNames` fails without it.

**Cost.** None. Once it is drained or has rebooted, it is refused as before, with no clients to lose, until `name` is set or the old one is removed.
