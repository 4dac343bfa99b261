# W74: one slow `OPEN` made a proxy stop sending `Expect` for good

**Found by:** a tester, from another's lead.

**How it showed.** Jetty was paused for 0.5 s as a proxy's first `OPEN` arrived. Five graceful restarts of it then closed 100 of 100 talking clients with 1011.

**Cause.** The proxy sends that body after 200 ms. Jetty found it there and left out the `100 Continue`, as RFC 9110 allows. The proxy took it for a backend that ignores `Expect`, and never asked again.

**Fix.** It asks again with the next `OPEN`, and with later ones at gaps that double (`proxy/internal/hold/doubt.go`). A 417 is still final.

**Test.** `doubt_test.go` fails without the fix.

**What lost.** Asking with a `PONG` too: every backend that ignores `Expect` would get events that no client sent, and a client's message would wait behind each.
A fixed gap: behind one address, servers of both kinds would keep changing the proxy's mind, and each change can hold messages for `--backend-timeout`.

**Cost.** At a backend that ignores `Expect`, about 19 more `OPEN`s wait 200 ms in a proxy's first day, and a few more ever after.

**What failed.** The tester of that fix put two routes behind one backend, of which one ignores `Expect`. An `OPEN` on the other changed the proxy's mind, and the first one's clients were closed after 45 s.
So it asks again only on the path that was ignored, and a second such verdict is final (`TestABackendOfBothKindsChangesAProxysMindOnlyOnce`).
The next tester put both kinds on one path, and those clients were closed again. So a request that then waits in vain restores the first verdict for good (`TestAProxyThatWasWrongToChangeItsMindGoesBack`). Such a pool's messages may wait `--backend-timeout`, once.
And after one missed `100 Continue`, a backend that hangs for 35 s has its speaking clients closed, as it did before any of this from 15 s.

**What is left (W74b).** The mistake lasts until another client connects to that proxy on the same path, and a second mistake until the proxy restarts. A restart of the backend before then can still close those who are speaking.
