# G4: a stop hung up on publish calls

**Found by:** a tester of the proxy.

**How it showed.** With no secret, SIGTERM closed a call with 256 of its 2,000 items delivered.

**Cause.** A caller with no key never leaves the lobby, and closing the lobby's listener hangs up on all who are in it. Any other call had 5 s.

**Fix.** The port is closed, and the server waits for every call. Each has limits of its own, which no longer count a pause of the proxy.

**Tests.** `TestAStopAnswersTheCallsThatHaveBegun`.

**Cost.** A caller that stalls in mid-request delays an exit by 30 s, and one that reads no answer by a minute.
