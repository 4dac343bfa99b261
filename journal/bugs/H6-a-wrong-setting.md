# H6: a restart with a wrong setting took the gate down

**Found by:** the review of 10ca791.

**How it showed.** An agent was started once with another host's `addr`, or another `link`, and every client of its gateway hung.

**The cause.** It replaced the running programs before anything had checked either. A front did the same.

**The fix.** While programs of its role are running, a daemon refuses an `addr` that is not the host's own, and another `link` unless that has the address.
An agent also refuses an `addr` other than the one with which its gate joined.

**The test.** `TestAWrongSettingLeavesTheRunningProgramsAlone`, in `server/internal/kernel/datapath`.

**The cost.** Changing a gateway's address takes a drain and a reboot.

**Review.** Each refusal exited 1, though a bad setting is promised to exit 2. Now it does, unless the host merely lacks the address, which may come back: then its unit must try again.
A front does not remember its address, so for it another host's `addr` is such a case.
