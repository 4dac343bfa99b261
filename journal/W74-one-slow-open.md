# W74: one slow `OPEN` made a proxy stop sending `Expect` for good

**Found by:** a tester, from another's lead.

**How it showed.** Jetty was paused for 0.5 s as a proxy's first `OPEN` arrived. Five graceful restarts of it then closed 100 of 100 talking clients with 1011.

**Cause.** The proxy sends that body after 200 ms. Jetty found it there and left out the `100 Continue`, as RFC 9110 allows. The proxy took it for a backend that ignores `Expect`, and never asked again.

**Fix.** It asks again with the next `OPEN`, and with later ones at gaps that double (`proxy/internal/hold/doubt.go`). A 417 is still final.

**Test.** `doubt_test.go` fails without the fix.

**What lost.** Asking with a `PONG` too: every backend that ignores `Expect` would get events that no client sent, and a client's message would wait behind each.
A fixed gap: behind one address, servers of both kinds would keep changing the proxy's mind, and each change can hold messages for `--backend-timeout`.

**Cost.** At a backend that ignores `Expect`, about 19 more `OPEN`s wait 200 ms in a proxy's first day, and a few more ever after. A mixed pool can change its mind as often.

**What is left (W74b).** The mistake lasts until another client connects to that proxy. A restart of the backend before then can still close those who are speaking.
