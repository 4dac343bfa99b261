# S11: a client could get round the proxy's filter

**Found by:** the review of 10ca791.

**How it showed.** Some libraries take a request for WebSocket events by its `Accept`, which was not checked. `Upgrade: h2c` gave a tunnel in which nothing was dropped.
And a page that reflected its request gave away a `Grip-Sig`, which could publish for an hour.

**Fix.** `Accept` is checked as `Content-Type` is. No `Upgrade` is passed on, and a 101 or a `CONNECT` is refused. Trailers are dropped, and any punctuation in a header's
name counts as a dash. A `Grip-Sig` has the claim `"use": "grip-sig"`, which the publish API refuses. An audience would not do: PyJWT refuses one that it was not told of.

**Tests.** `TestAClientCannotGetRoundTheFilter`, `TestAReflectedSignatureCannotPublish`.

**Cost.** No tunnels or request trailers through the proxy.

**Review.** Repeated, folded and oddly punctuated headers, two `Upgrade`s in either order, `Grip-Sig` in `Connection`, and a trailer were all refused or dropped.
