# H64: a new gateway asks no lease of a front that it has never heard from

*[Cause 8](cause-8-death-by-timer.md) has since settled H64.*

**Found by:** a tester of the core.

**How it showed.** There were two fronts, and front1's daemon was stopped. gw3 joined, and `relay move` gave it 96 clients, which worked. Then front2 lost power.
front1 still delivered every packet, by way of gw1, but gw3's lease lapsed and all 96 waited, in both runs; so did 93 of 93 in a third. If gw3 joined before that daemon stopped, all 200 carried on. That breaks P10 and P26.

**Cause.** A gate sends stamps only to the fronts in `lease.fronts`. It learns those from heartbeats, and from packets that come straight from a front (`note_front`). The agent adds none.
A front without its daemon sends no heartbeat, and still steers to the old owner. A forwarded packet keeps no lease alive. No gateway was down, so no other front had told it of the new owner.

**Until it is fixed,** add gateways only while every front's daemon is running. If it has happened, start any front's daemon.

**Test.** `TestANewGatewayGetsALeaseFromAFrontThatHasNoDaemon` is expected to fail. It has a real front, two real gates and a client, but no daemons, and sees the newcomer fence a byte without having sent a stamp.
It does not show the bug if the front's address is first written into that list. A fix in the agent would need the test to make the same call.

## What a fix would take

None was built. The lease is what silences a dead gateway, and neither of these is plainly safe.

- **The agent writes the members' fronts into the list.** That needs no new signal, and is the likely fix. But:
  - Nothing takes a front out of the list. One that is removed while it is cut off, and was never drained, does not abstain. It echoes every stamp once it is back, and a death no longer waits for it.
    Now only gates that have heard from it would ask it. The agent would add more, above all from its memory of the members, which may be stale. So it must take fronts out too, and not while the store is being restored.
  - The gate writes the list with no lock, and stops reading at the first empty place. A second writer must leave no gap.
  - The list has 16 places, and a fleet may have 40 fronts. The one that survives may not be in it, and fronts that are off or drained must not push out those that answer. A longer list is a change of the program and of a pinned map.
  - A new gateway could get its first lease from a front that has no daemon. It would then say that it is ready, and take buckets, though no daemon hears it.
- **Fronts always tell one that has no daemon of every claim.** Its packets would then come straight to the newcomer. But that sends every claim each second for as long as a daemon is stopped,
  and a gateway whose clients are all idle, or all come by other fronts, still does not learn of it.

**Cost.** None: no program has changed.
