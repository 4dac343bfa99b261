# X45b: one client that had vanished kept a proxy stopping for a quarter of an hour

**Found by:** a tester of the proxy, who waited 240 s. A lone proxy refuses new clients meanwhile.

**Cause.** The stop waits until each client has its last bytes, and did not tell a host that answers nothing from a slow reader.

**Fix.** Once it is closing its clients, the proxy resets each whose TCP has ignored three tries, and has been silent for a minute of the proxy's own running time. That covers WebSockets, streams, transfers and sockets that are closed already. Each is logged and counted.

**Test.** `TestAProxyThatStopsWaitsForASlowClientAndForNoneThatHasVanished`.

**What lost.** `TCP_USER_TIMEOUT`, which also ends a reader whose window is shut.

**Cost.** A cut of about a minute during a stop resets clients that would have had their last bytes. One whose input is still unread is left to TCP, since a reset would discard that.
