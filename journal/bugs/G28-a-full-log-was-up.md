# G28: `log_up` was 1 while every publish call got 503

**Found by:** a tester of the proxy, who filled the log to its ceiling.

**Cause.** The metric asked only whether the disk worked.

**Fix.** It also asks for room.

**Test.** `TestAFullLogIsNotUp`.
