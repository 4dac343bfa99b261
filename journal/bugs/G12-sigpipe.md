# G12: SIGPIPE killed the proxy

**Found by:** a tester of the proxy.

**How it showed.** It died at its first warning after the reader of its stderr had gone.

**Cause.** Go's default for descriptors 1 and 2.

**Fix.** It is ignored, as in `relay-edge`.

**Tests.** `TestAProxyOutlivesTheReaderOfItsWarnings`.

**Cost.** Those warnings are lost. The counters remain.
