# Tests took each other's ports

**Found by:** CI, in `TestAClientInItsHandshakeIsServedIfAReloadStillServesItsAddress`: "listen tcp 0.0.0.0:43593: bind: address already in use". Relay did not change.

## Cause

The test found a port by listening at 127.0.35.1 and closing, and then bound it on every address. That port need never have been free at 127.0.0.1, where the tests of up to 32 packages were listening.
Other tests closed a port and bound it again, or dialled it and expected a refusal. Earlier fixes had each moved one package to a loopback address of its own, which is no help against a listener on every address.

## Options

| option | result |
|---|---|
| Bind again after a failure | It is a retry, and does nothing for a dial that reaches a stranger. |
| A network for each package | Chosen, as `go test -exec scripts/own-network.sh`. It covers tests that nobody has found, but not two tests of one package, nor a plain `go test`. |
| Hold the port | Chosen too, as `testkit.Port`. A socket with `SO_REUSEADDR` binds it on every address and never listens. With a range of four ports, 8,000 binds to port 0 never got the one that was held. |

Two things nearly went wrong. The tests of `fanout` and `relay-kube` may ask the module proxy, which a warm cache hid, so they keep the host's network. And `fanout` cannot import `testkit`, which only `go mod tidy` showed.

## Another test that failed by chance

`TestALineSaysWhyAConnectionEnded` failed twice in eight runs on busy cores. Its backend reset a connection as soon as it had accepted it. If that beat the end of the edge's dial, the log rightly said `unserved`, and not `backend-failed`.
The test now carries a message first, with the same assertions. It then passed 500 runs on the same busy cores.
