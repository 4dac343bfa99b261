# Changed tests, the sixth time, and four open bugs

These verdicts are model-labelled, by a model that wrote none of the code, tests or arguments. It read each test and its diff, and planted no bug.

## Four tests that had been eased

| test | as strict? | why |
|---|---|---|
| `TestARemovedFrontHoldsNothingUp...` | Yes | It demanded no key, and now demands exactly the one that [S14's fix](../bugs/S14-removed-address.md) needs. An extra key fails it, and so does a missing one. Its checks of clients are the same. |
| chaos's `firstTimeout` | As strict as it can rightly be, for a held SYN | A first sample R gives a timeout of R + 4 × R/2 (RFC 6298), so the flat 3 s was wrong. The allowance needs a packet that a fault took, and the earlier stall is judged by itself. It is wider than that reason: any stall in the last 5 s earns it, whether or not TCP took a sample. |
| `TestUpgradingTheKernel`'s guest | In its assertions, yes. In its conditions, no | The change gave QEMU two threads and a priority, and touched no check. Kernels are compared as before. It no longer tries a starved gateway on an old kernel. |
| the fleet roll's load | **No** | `fleet-roll*` has 1,500 clients on one machine. [Run 2](../measurements/separate-machines-2.md) failed with its routers at 90% of their CPU, which those rounds never come near. They are a different test, and that failure stands. |

**The overtaken ACK** ([T17](../bugs/T17-an-overtaken-ack.md)): sound. A bare segment is excused only at the joint of two segments of data that came before it, with a timestamp between theirs.
A probe is one byte short of the stream's end, so no segment of two bytes or more has begun there. A clock that went back also stamps data, and any other PAWS counter still fails the test. So does a capture that dropped packets.
One gap: a probe goes by what is acknowledged, so with data in flight it could lie at a joint, if the client had acknowledged just one byte of a segment. The unit test has no case with a FIN, though T17 says so. The rule does refuse it.

## Later changes

| test | verdict |
|---|---|
| `TestNoFrontIsSteeredRoundAGatewayThatItCanReach` | Stricter. The expected failure is now an assertion, and the opposite case is new. A front of 63ae1b46 gives no names, so in a mixed fleet the old input still has the old result. |
| `TestAGateTakesCopiesFromASuccessorThatJoined...`, deleted | It was expected to fail, and had no packets. `TestAGateLearnsOfAnOwnerThatJoined...` is stricter about clients, since one must get its echo. It sets the routes itself, so nothing now runs the join, the takeover and the question together. |
| `TestOnlyADrainsStragglersAreStranded...` | Stricter. Both sides of the 10 s stay, and both sides of the deadline's 3 s are new. The case with no drain now has the shorter wait, which is the harder one. |
| `TestAPushGetsThroughAfterACutThoughOtherFrontsAreOff` | Its text is restored, but it covers less: it passes only because its gate has an agent's reading of the store. The rest is F3d, which has an expected failure, and `TestAPushGetsThroughWithNoStore...`, which has no cut. |
| `TestTheWordOfAFrontThatMayHaveBeenPassedOver...` | As strict. The agent's reading is aged by exactly one lease, the least that the rule allows. |
| `TestALongElectionDoesNotPutADeathOff` | It restores the case that was dropped, as F3b's expected failure, and still demands the death. |
| the simulation's lease | A model of the new rule, with the same sum as `take_word`. No check changed. |
| the audit's judge of P2 | It was looser, and has been reverted. |

## Can these be fixed?

None is shown to be impossible, so each stays a known issue. None has a whole fix that is small.

| bug | verdict |
|---|---|
| [S7b](../bugs/S7-lingering-close.md) | A process for each user would fix the exit, and lookups without `sock_diag` the pause. Both are large. It loses nothing and gives no wrong answer. |
| [K19](what-cannot-be-fixed.md#k19-what-is-left-not-shown-to-be-a-limit) | Agreed that a flood's handshakes cannot all move, and that TLS's need a server of our own. But the drain chooses to end them. It could wait out a cookie's two minutes, and fail on a TLS handshake unless it has `--evict`. That is little code, and lets any stranger slow or fail a drain. |
| [S15b](../bugs/reserved-tuples.md#s15b-still-open) | Agreed for gateways that share a kernel and use its cookies, after a failover: nobody is left who knows whether the first segment ran. The row is wider. Comparing boot IDs would clear containers on separate hosts, and an orderly second move could be reported. |
| [W42d](../decisions/one-clock.md#what-a-review-found) | A heartbeat that names its front's boot would fix it. That changes a signal, and delays every death by a lease. |
