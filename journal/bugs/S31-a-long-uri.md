# S31: a long URI kept a WebSocket from moving

**Found by:** a tester of the library.

**How it showed.** Clients of `examples/website` asked for WebSockets with URIs of 1,049,000 bytes, and then kept silent. The drain failed, since their states were over the limit. That breaks P77.

**Cause.** The URI travels in every state. Under an `Upgrader` only `MaxHeaderBytes` bounded it, which by default allows more than `MaxState`. So did `NewListener`'s 32 KiB, with a small `MaxState`.

**Fix.** Both answer 414 to a URI of over a quarter of `MaxState`. That leaves room for messages that have partly arrived, and for the application's state.
A fixed 32 KiB was considered. It would have refused URIs that the proxy serves, and done nothing for a small `MaxState`.

The example had the same fault of its own: its state is the user's name, which a cookie could make as long. It now bounds that, and the guide says to.

**Tests.** `TestAWebSocketsURICannotKeepItFromMoving` and `TestANameThatCouldNotTravelIsRefused` fail without it.

**Cost.** By default, a URI of over 256 KiB gets no WebSocket. An `Upgrader` sends that 414 after it has hijacked the connection, so middleware does not see it.
