# A test moved clients to a proxy that was not yet serving

**Found by:** CI, in `TestAProxyWithAnotherLogRefusesTheMove`.

**How it showed.** The move was not refused, and a client was "closed instead of handed off". On busy cores the test failed twice in about 480 runs.

**Cause.** The test's fixture. It called `Serve` on a new goroutine, and that sets `CheckState`. A real worker greets its agent at its first `Accept`, which comes later.
But `relaytest` starts a listener as soon as a move names it. So a proxy with no check yet took the clients, and then could not open them.

**Fix.** The fixture waits for the proxy's first `Accept`. The test's checks are unchanged.

**Wrong guess.** We suspected the source, since the message names a close there. A stack trace showed the target.
