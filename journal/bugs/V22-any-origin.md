# V22: any site's page could open a WebSocket with its visitor's cookies

**Found by:** a review of the limits that the documents admitted.

**How it showed.** A backend that trusts a cookie, and does not look at `Origin`, served another site's page as that visitor.

**Cause.** Browsers apply no CORS to WebSockets. The proxy left the check to the backend, and at first only the guide was changed.

**Fix** (`origin.go`). Such a handshake gets 403, and the backend `DISCONNECT`, unless the answer to `OPEN` names the origin in `Access-Control-Allow-Origin`. The page can then neither read nor send.

**Test.** `TestAnotherSitesPageGetsNoWebSocketWithItsVisitorsCredentials`.

**What lost.** Refusing every other origin, which stops sites whose sockets have a subdomain, or that use tokens. Dropping the cookies, which fails silently, and would need a flag to undo.

**Cost.** A backend that means to take cookies across sites must send one header. The `OPEN` still reaches it, as any site's `GET` can. The proxy carries the list of public suffixes.

**Review.** Flask-CORS by default repeats any origin, and allows no credentials. So `Access-Control-Allow-Credentials: true` is needed too, as in a browser.
