# W66: a roll did not say that its refill had left gateways out

**Found by:** a reader of [W63b's fix](W63-a-move-at-a-new-agent.md).

**How it showed.** The other gateways' agents stopped during the last hook. The roll waited 10 s, left the patched gateway empty, and exited 0 with no word of that.

**Cause.** A refill reports the gateways that it passes over. `relay undrain` prints them, but the roll read only the count of connections.

**Fix.** The roll names each one, and says to run `relay rebalance` once it is back.

**Test.** `TestARollNamesTheGatewaysThatItsRefillLeftOut` fails without it.

**What lost.** Exiting 1. Every host is patched and serving by then, and that was found wrong for `rebalance` beside a gateway that is down.

**Cost.** None. The gateway still stays empty, and the result of `--json` does not show it.
