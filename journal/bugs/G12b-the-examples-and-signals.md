# G12b: SIGHUP or a closed log ended Tidewater

**Found by:** a search for the proxy's mistake elsewhere.

**How it showed.** The program died at its first line of log after the reader had gone, and a gateway's clients would go with it.

**Cause.** That is Go's default for both signals.

**Fix.** It ignores them. So does `echo`, which the package installs.

**Test.** `TestTidewaterOutlivesItsTerminalAndTheReaderOfItsLog`.
