# V21 and V22: two suspicions about the proxy that changed no code

**Found by:** a review of the limits that the documents admitted.

**V21: 200, and nothing delivered.** An item with only `http-response` has no subscriber, since a long poll is refused. To publish to nobody is no loss. A repeated `id` is promised to make one message. `prev-id` was ignored, and is now refused.

**V22: any `Origin`.** The proxy accepts no WebSocket by itself. The backend gets `Origin` with the `OPEN`, and its refusal reaches the client (`TestTheBackendJudgesAnOrigin`). The guide did not say that this check is the backend's, and now does.
To refuse other origins by default would stop every site whose pages and sockets have different hosts, and only the backend knows which are its own. A backend that trusts cookies and does not check is still open to other sites' pages.
