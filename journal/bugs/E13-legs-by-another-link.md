# E13: a leg that left by another link was not fenced

**Found by:** a tester of 20b87cd3.

**How it showed.** Each gateway reached its backend by a second link. Drains with no fault reset 54 to 124 of 1,500 pairs, and exited 0.

**Cause.** The filter on other links fenced only a route that was in a handoff. A target that aborted forwarded the bucket, and its destroyed sockets' resets then reached the backend.

**Fix.** That filter fences any destroyed socket. It holds a leg to every route, since no container has one, and gives it the gate's other steps: the checks of a dial and a search, the notes for a TIME_WAIT, and the answers to probes.

**Tests.** `TestALegIsFencedOnAnotherLinkToo`, `TestALegThatIsDestroyedSendsNoResetByAnotherLink`.

**Left.** On a link with no Ethernet header, as WireGuard's, a leg gets the fences alone.
