# T23: five failures in a run of CI, each caused by a fix

The run was of 86dcf12f, on a busy host.

| what failed | cause | repair |
|---|---|---|
| Every test of a front on Linux 6.1 | F3g's fix took its stack past that kernel's limit | The stack is smaller |
| `TestEmptyBucketsStayIfTheOnlyTargetIsSick` | V16's fix polled the workers all the time, so one that had just hung was still trusted | That fix is undone |
| `TestAgentsWithFewDescriptorsTakeTurns` | CAUSE | REPAIR |
| `TestUpgradingTheKernel` | It gives a port to another user, which V24's fix refuses | It takes the operator's step |
| `make mutate` | Four conditions that it names had been rewritten | It has the new ones |
