# W26: part of a roll's hook escaped its guard

**How it showed.** A command under `timeout` went on after its hook had been ended, and could reboot a host that served again. As a background job it was not waited for.

**Cause.** The guard knew only the shell's process group, and `timeout` makes its own.

**Fix.** The guard waits for its whole session. To end a hook it signals all its descendants, in any session, until none is left.

**What it does not do.** It does not wait for a descendant in another session: ssh's master connection, or a lab's node that the hook has booted, would never end.
Nor does it end one that also has a network namespace of its own, which would power that node off again.

**Tests.** `TestAHookLastsAsLongAsJobsInOtherProcessGroups`, `TestEndingAHookEndsAllThatItStarted`, and `TestAHookDoesNotWaitForADaemon` for the other side.

**Cost.** A search of `/proc` when a hook's shell has ended, and every 20 ms while a hook is being ended.
