# K27: another eBPF program can bypass the fence

**Open.** No fix has been tried.

**Cause.** The order of the programs is checked on a timer, and not when a fence goes up.

**Test.** `TestAProgramThatTakesFirstPlaceLetsNothingPastTheFence`, which is expected to fail.
A frozen socket's byte reaches its client. It needs tcx. Deleting `clsact` on an older kernel, which silences a node until its daemon restarts, is not tested here.

**The fix to try.** Check the link's tcx revision before each freeze and again before the commit, and abort if it has changed.
