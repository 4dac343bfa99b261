# B9: a reload that narrowed `listen` reset handshakes

A reload changed `listen` from `:8000` to `VIP:8000`. The old listener stays open for its pairs, and got a route with no backend.
A client of that VIP that had not finished its TLS handshake was then reset, though its address was still served.

The route belonged to the listener, and it should belong to the address. A listener that has lost its own route now serves each client by the current route of the address that the client called,
with that route's certificates and backends. If there is none, it resets the client as before.

The other option was to let the old listener keep its last route. That would go on serving addresses that the reload had removed, from backends that may have gone.

Since a client can now cross from one listener's handshake to another's route, the rule that a port cannot begin or cease to end TLS goes by the port. It went by the text of `listen`, so changing both at once got past it.
