# The rebuilt handoff, tried from outside

A model that wrote none of it tested the batches on the worker link, the flat snapshots, the restore with one forged ACK and the streams. It used the real programs, on four cores of a busy host, so no time here is a measurement.

## What was tried

Its own worker and clients checked every byte and every ending. They had states of up to 9 MB, up to 5 MB of unread input, shut windows, half-closes, and slow `Save` and `CheckState`.

| trial | outcome |
|---|---|
| drains while agents were killed, paused and cut, and workers were paused and replaced | nobody was lost |
| the same in a fleet of 0.2.0, with each killed agent replaced by either build, both Go libraries, and 0.2.0's Python worker | nobody was lost |
| `raise-version` in a drain, and the target's agent killed at once | nobody was lost. The drain exited 1 for want of receipts |
| about 1,000 resets of the agents' streams in 20 drains; reboots behind stateful firewalls | every drain finished, and nobody was lost |
| the store paused, and both agents killed, in a drain of 12,000 | nobody was lost |
| buckets of 950 on workers that were full; 300 of 9,000 with a `Save` of 200 ms; all with a `CheckState` of 20 ms | no slower than 0.2.0 |
| 31 kinds of bad frame from a mock worker, whose decoder was written from the reference | no crash and no descriptor leaked, but [a reason had no bound](../bugs/a-workers-reason-had-no-bound.md) |
| seven quiet clients at 150 ms, with and without timestamps and scaling, some with windows of a few segments | after a move, segments, windows, timeouts and the next transfer's time were as with 0.2.0 |
| ten rounds of the audit that strike drains, with seed 7731 | none failed. One was too busy to judge the 200 ms |

## Four runs of chaos failed

None lost a byte, or a connection that no fault explains. They were not run again.

| run | what it reported | our reading |
|---|---|---|
| `--edge`, seed 90417 | A mended fleet could not be drained. | An agent was away for 11 s, so three pairs were dialled from the host, as the edge's reference says. Chaos does not excuse that. |
| a WAN with 1% loss and an MTU of 1,400, put in while it ran: seeds 55102 and 811, and 811 on 0.2.0 | A new sender skipped sequence numbers. | Each example is on IPv6, within seconds of the change of MTU, and its gap is one segment of the old size. Linux probably dropped that itself. We did not prove it. |
| the same three | Two gateways answered one SYN differently, once in each run. | A handshake moves after half a second, and the new owner answers a repeated SYN afresh. Chaos has no lossy path of its own, so its rule has not met that. We did not prove this either. |

With seed 811 both builds also missed the 200 ms, as that path must. 0.2.0 alone sent three resets; its one example was to a client that had closed.

## Changed tests

| test | as strict as before? |
|---|---|
| the tests of repair, the core, the agent, the link, the layers and Tidewater's state that follow new types and helpers | yes |
| `TestMalformedSnapshots` lost "no sender" and "port out of range" | No, since a fleet that is not raised still decodes that form. **`TestMalformedNestedSnapshots` restores both,** and adds five. |
| `FuzzMessages` took only flat messages | No, for the same reason. **It takes both forms again.** |
| `FuzzRestore` takes flat bytes | Yes. Both forms become one struct before any check. |
| `TestOneUsersSocketHoldsUpNoOthers`, `TestTheSnapshotOfAGroupOfOneHasNoFieldThatIsNew` | Yes. They only changed files. |
| the crash tests' points | Stricter: `amid-yield` and `amid-adopt` are new. |
| `malformedFromPeer` | Stricter: it tries streams too. |
| the simulation's yields, adoptions and floors | Stricter: it can fail inside either, and no floor was lowered. |
| `pace/window_test.go` became `lanes_test.go` | The subject was replaced. Its cases for refusals, much state, a late drain and recovery from a slow start have successors. Their bounds were fitted to the new design, so they guard it and do not judge it. |
| `relaytest` sends frames | Yes. The scripted tests of the worker, and `agenttest`, still cover messages. |
