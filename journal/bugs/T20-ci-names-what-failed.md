# T20: CI's last lines named no test

**Found by:** four refused submissions. Only the end of CI's output was kept, and that held a lab's logs and a table of stages.

**Fix.**
- `.ci/run` ends with each failed test's name and first message. Each stage's whole log stays in `$TEST_LOGS`, with those of the failed tests' labs.
- A fleet test that fails says how late the host itself ran. That excuses nothing: it tells a starved test from a slow fleet.
- Installing, generating, compiling and lint come before the first test. The library's tests on the oldest Go, which compile everything again, ran beside the quiet fleets. They are now a stage of their own, and the mutations end before those fleets begin.
- Each fleet test's program has its own `setsid` group. Linux shares the CPU out by those, and each of the lab's daemons had one, while the clients of all tests shared one with every compiler.
  A study had reproduced that: 24 busy loops in the test's group failed `TestAKilledGatewayIsReplacedAndReturns` 3 times of 3, and in another group none.
- A test's lab is marked by a locked file. The next test takes down any lab whose owner was killed.

No test's limits, timing, workload or seed changed, nor the number of labs that run at once.

**Test.** `TestTheSummaryNamesEachFailure` runs the summary on real output of `go test`. `TestALabWhoseOwnerWasKilledIsSwept` covers the last point.

**Cost.** About a minute more for CI.

## The reason, and not the first note

A later refusal ended with "Linux 6.1.0-61", the first thing that `TestUpgradingTheKernel` logs. Go prints a note and an error alike, and only the last 1,000 characters of CI's output are kept.
To print the first message from every line of a test, as we did next, filled those with the lab's logs.

The summary now looks up in the source which lines only log. It prints the first and the last of the other messages, with their further lines, and all failures share 950 characters.
A function that calls `t.Helper` logs by `testkit.Notef`, since its notes would bear the same line as its errors.
