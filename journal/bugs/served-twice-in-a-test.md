# A test saw a moving connection on two gateways

**Found by:** a developer, who repeated the agent's tests.

**How it showed.** The engineer who fixed K19c saw `TestADrainHurriesNoClientWhileItsGateHasNoLease` report connections that were "served by gw2, and by another", on a very busy host. It failed once in 60 runs without that fix too.

**Cause,** by reading. `agenttest.Fleet.Connections` reads one gateway after another, and that test calls it while its drain runs. A connection that moves in between is seen twice.

**Fix.** It reads the first gateway again, and fails only if that still serves the connection. The test then passed 300 times. Relay is unchanged.
