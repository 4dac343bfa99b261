# J3: `--evict` dropped a stream that its client had ended

**Found by:** a tester, a model, on the real programs.

**How it showed:** A client sent 100,000 bytes through a pair that could not move, had them and its FIN acknowledged, and left. The backend was slow. `drain --evict` exited 0, and the backend got about 30,000 bytes and a reset.

**Cause:** [B19](B19-evicting-a-stalled-pair.md) had the worker reset whatever was left of a pair. An eviction is honest only because the client learns of it, and this client never could.

**Fix:** A pair is spared while its client's FIN has come and its backend has yet to acknowledge every byte (`internal/worker/evict.go`). A client that has closed only its half is spared too, since the edge cannot tell it from one that has left.
The worker lists such pairs in each answer to the evictor's look, so they are neither reset nor counted. It checks again when it is told to evict, for a late FIN or an older agent.

| how to know of the FIN | outcome |
|---|---|
| The edge has read it | It may lie behind input that the edge does not read while its leg is full |
| TCP's state | The host of a client that has left answers the next keepalive with a reset, and the state is then `CLOSE` either way |
| The pending error, which is `EPIPE` after a FIN | Only the first call to meet it is told |
| **`TCP_INQ` counts the FIN, and `SIOCINQ` does not** | Chosen. The difference outlasts a reset |

**Tests:** `TestAnEvictionSparesAStreamThatItsClientHasEnded`, and `TestADrainEvictsNoPairThatIsDeliveringAnEndedStream` on a fleet. The latter takes over the case of B19's test that demanded this loss.

**Cost:** A backend that never reads such a stream fails the drain, even with `--evict`. To close that backend's connection ends the pair.

**Left:** A server on an open port does not use Relay, so nothing says what it has read of a socket that both ends have closed. That became [J3b](J3b-evicting-an-open-ports-last-input.md).
