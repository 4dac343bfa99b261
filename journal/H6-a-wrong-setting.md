# H6: a restart with a wrong setting took the gate down

**How it showed.** An agent was started once with another host's `addr`, or another `link`, and every client of its gateway hung.

**The cause.** It replaced the running programs before anything had checked either. A front did the same.

**The fix.** While programs of its role are running, a daemon refuses an `addr` that is not the host's own, and another `link` unless that has the address.
An agent also refuses an `addr` other than the one with which its gate joined. It exits 1, not 2, so that its unit tries again: the address may only be missing for now.

**The test.** `TestAWrongSettingLeavesTheRunningProgramsAlone`, in `server/internal/kernel/datapath`.

**The cost.** Changing a gateway's address takes a drain and a reboot.
