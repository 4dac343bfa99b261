# W26: part of a roll's hook escaped its guard

**Found by:** the review of 10ca791.

**How it showed.** A command under `timeout` went on after its hook had been ended, and could reboot a host that served again. As a background job it was not waited for.

**Cause.** The guard knew only the shell's process group, and `timeout` makes its own.

**Fix.** The guard waits for all its descendants. To end a hook it signals all its descendants, in any session, until none is left.

**What it does not do.** It does not wait for ssh's master connection or an agent for keys, which would never end. A daemon with a network namespace
of its own is neither waited for nor ended: it is a container, or a lab's node that the hook has booted.

**Tests.** `TestAHookLastsAsLongAsJobsInOtherProcessGroups`, `TestEndingAHookEndsAllThatItStarted`, and `TestAHookDoesNotWaitForWhatSSHLeavesBehind` for the other side.

**Cost.** A search of `/proc` when a hook's shell has ended, and every 20 ms while a hook is being ended.

**Review.** A job under `setsid` still outlived a hook that had succeeded, since the guard waited only for its session. `TestAHookLastsAsLongAsJobsInOtherSessions` shows it.
The cost of waiting: a hook that starts a daemon on the operator's own host does not finish. The guard names that process.
Two of the lab's tests took any process with the old hook's ID for that hook, and one failed so on a busy machine. They now compare when it began, too.

**Second review.** With a real `sshd`, hooks ended at once after plain `ssh`, `ControlPersist` and `ssh-agent`. Through a jump host they lasted as long as the
master did, since its `ssh -W` stays behind. So did they for an agent's helper. Neither is waited for now: `TestAHookDoesNotWaitForTheHelpersOfSSH`.
Any other `ProxyCommand` of a master still is.
