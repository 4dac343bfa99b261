# T22: two failures in a run of CI beside other loads

The run was of 6a378a26, at a load of up to 240. Its emulated guests took 1.6 to 2.6 times as long as usual.

**`FuzzABatchNeverPanics`.** The test's archive was wrong: see [V64](V64-checks-that-could-not-fail.md).

**`TestRelayRetakesItsPlace`, on Linux 6.12,** gave up after 30 s. To retake its place a gate loads its programs again, so that wait is the kernel's verifier, under emulation.
Twelve such waits on a quiet host took 8 to 16 s, so the slowdown is enough to explain it. That is an inference: the failed run recorded no more. The test takes as long natively as at 20b87cd3, and it is unchanged.
