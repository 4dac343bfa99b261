# A move earns its speed by receipts

**The problem.** Connections moved at full speed, and only afterwards did a drain ask what had become of them. `Retire` never asked. With a release that did not know the last one's state:

| 500 clients | before | now, in one run each |
|---|---|---|
| a drain, to a handler that logs and returns (V5b) | exit 0; 500 cut off | exit 1; 11 cut off |
| `Retire` for 20 s, to a handler that panics (V5e) | nil; 500 cut off | an error; 23 cut off |

A drain also exited 0 when a target's agent stayed away at its end, with nothing known of what it had taken (V5c). Each had been [tried](../bugs/V5b-V5c-what-a-target-did-not-say.md) and [undone](../bugs/V5e-feeding-a-bad-release.md).

**The design.** A target polls the workers that it gave connections, naming those sockets, and sends one `Receipt` for the handoff when none is still being taken up. At most 1 + 7 × served connections may await receipts.
A receipt with none served starts that again after a pause, of up to a second, but bars nobody. That is what the old bar lacked: it outlived a fault of half a second, and the old worker then exited with every client.

| choice | what lost, and why |
|---|---|
| a message of its own | the Ack could carry it, but would then keep its buckets busy for as long as a handler is silent or a worker is paused |
| a window for each target, and one over their sum | with only the sum, two sound targets open it for a third that is bad. With only the first, each of a hundred bad targets gets a batch |
| follow-ups keep to it too, in the core | a window in the drain alone misses a server that is slow to hand off, or often in a `Stay`: its buckets leave empty, and all its clients follow by themselves |
| connections that were asked for in vain widen the next request | otherwise a paused worker gives up its buckets 16 connections at a time, at 20 ms each |
| a missing receipt shuts the window for 2 s | for ever would let one dead agent stop a drain that has other targets |
| the worker answers each poll at once, with a count | an answer that waited for the handlers would look like a hung worker. And a worker of 4c1246d1 already answers that poll, counting all its sockets |
| a handler that has called `Moving` counts as served after 100 ms, and a parked one after its first `Ready` | a second for each step is 5 s for 5,000 silent clients of a `Retire`, which is often all the time that it has |
| only `--deadline` waives the wait at once | a roll has a deadline too, and is how a bad release usually arrives. It waits until its pace is overdue, as does `--within` |

**A `Close` on arrival.** A handler that dislikes its state makes the same calls as one whose download had finished. That was called impossible to tell. But the application can say: one that has a `CheckState` has had its chance to refuse,
and one that has finished calls `Stay`. Any other such `Close` now counts. Every layer sets a `CheckState` beneath it, so the top one says whether the application has, and the test is made before its last words are written.
This breaks a server with no `CheckState` that closes finished connections so; the changelog has the step.

**V5c.** The earlier patch failed a drain for any agent that was away at its end, so one ordinary fault stopped most drains. Receipts are collected as it goes, so now only a target that acknowledged a handoff and sent none fails it.
A commit that was never acknowledged, a target that is down, and an agent of 4c1246d1 are counted as `unconfirmed`, and fail nothing. So is a handoff whose target's agent restarted, once that has asked its workers.

**A wrong guess.** Receipts were to replace the question that a drain asks its targets at its end. They replace only its trial. The question is still the only way to hear of a loss that comes after the receipt,
while the target's agent is away, or in an earlier try, and an agent of 4c1246d1 both asks and answers nothing else.

**What is left.** A bad release loses its first batch, and one client each second for as long as a `Retire` or a straggler goes on trying. One that reads or writes before it closes looks like any server that ends a connection.
One that fails only for a rare kind of client is found at full speed. V26 is bounded only while no connection has been served.

**Tests.** `receipts_test.go` in `core/handoff` and in `daemon/drain`, `TestAHandlerThatEndsOnItsStateStopsTheDrain`, and on a fleet `TestAReleaseThatClosesWhatArrivesGetsFewClients`.
