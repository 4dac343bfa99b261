# L36: the last proxy left while its clients were still reading

**Found by:** a tester, from another tester's lead.

**How it showed.** A lone proxy got SIGTERM. Two clients had 3 and 6 MB to read, read steadily, and pinged now and then. Both were reset after about 2 MB, with no close frame. That breaks P71.

**Cause.** The proxy exited 5 s after it had queued its close frames. The kernel answers input on a socket that has no process with a reset, and drops what it has not sent.

**Fix.** Before it exits, the proxy waits while its closed connections' bytes are unacknowledged, for 30 s at most.
At first it also gave up after 5 s with no progress. The tester of that fix showed that a steady reader of 15 kB/s makes none for longer, since Linux opens its window in large steps (`TestTheLastProxyWaitsForAReaderThatPauses`).

A second `Retire` would have waited too, but also for streams and idle connections, which do not end. Nearly every lone proxy would then have taken 30 s longer.

**Test.** `TestTheLastProxyWaitsForAClientThatIsStillReading` fails without it.

**Cost.** A proxy that no other relieves may take 30 s longer to exit, as it does if a client is dead: a tester measured 65 s, against 35. Its port is closed meanwhile. That is within the unit's 90 s, unless its backend is away too.

**What is left (L36b).** A client that needs longer may still be reset, and so knows that it has missed something. In the first case, the client with 3 MB now gets it all, and 1001. The other had 6 MB, needs 100 s, and is reset.
With no limit, one client could put off a restart for hours. `TestTheLastProxyWaitsHoweverLongItsClientReads` shows it.
