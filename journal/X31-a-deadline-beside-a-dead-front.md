# X31: a short deadline beside a dead front

**Open.** A front was killed 2 s into `drain --within 4s`. Of five such drains, three exited 0 after about 5 s, and two exited 1 after about 4.9. With `--within 7s`, two were in time.

**Cause.** The others report a dead front after 1.75 s, and the gateway then pings it for 1 s (`confirmSilence`). The deadline does not stop that second, nor always the write that follows it.

**Test.** `TestADrainKeepsItsDeadlineBesideADeadFront`, which is expected to fail.

**The fix to try.** None has been. Stopping the pings at the deadline would only turn late successes into failures. Pinging while the handoffs go on would save that second.
