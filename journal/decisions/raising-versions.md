# Raising a fleet's versions

The fleet's versions were part of its layout, which is written once, and which a daemon reads once and pins. So there was no way to raise them: a
command that rewrote the layout would have changed nothing that a running daemon knew, and a store that was lost would have got the old ones back.

They are now among the members, which every daemon already follows, pins and restores. Each raise adds a key, and the highest counts.

| option | why not |
|---|---|
| Rewrite the layout, and watch it too | A second watch in every daemon, for one field. |
| One key, written by compare-and-swap | Restoring after a loss needs the same loop, since daemons remember different values. Keys that only add up need none. |
| Each daemon records what it speaks in the store, and the raise is one transaction over those records | It would close the gap below, but costs a write at each start, and the record of a stopped daemon says nothing of the package that is installed. |
| Raise by itself once all are upgraded | That ends the way back at the moment when a bad release is first everywhere. |

The command asks each daemon, and then writes. A node can go back to the older build in between. That daemon then refuses the store's members, as
if it had lost the store, and keeps passing traffic. The command names it, because it does not confirm the new versions.
