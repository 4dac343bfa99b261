# O8: `/readyz` was 503 on a gateway that served

**Found by:** a tester of the operator's tools.

**How it showed.** An agent restarted while the store was down. New clients were served, but `/readyz` said that the gateway had not joined, and `relay_mode` gave no mode. That breaks P217.

**Cause.** Both went by what this agent had read from the store.

**Fix.** Until then they go by the mode that is pinned with the gate, if this incarnation has joined.

**Test.** `TestAGatewayIsReadyThoughItsAgentRestartedWithoutTheStore`.

**Cost.** None.
