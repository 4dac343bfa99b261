# The gate as a pipeline

**The problem.** `gate.c` had 663 lines. `gate_ingress` made ten tests for its own clones before it reached the route, and `deliver` did about ten side jobs.
Its marks were defined in a dozen files, and three header fields had meanings that no name showed.

**What we did.** `gate.c` keeps only the order of the steps, in about 220 lines. Each folder has its own steps, and `marks.h` gives the clones one range, so one test finds them.
No datapath test changed.

## The header's fields

| option | |
|---|---|
| A longer header, with new fields | Every open connection's segments were sized for 36 bytes, and the last release drops any other version. Not built. |
| Fields behind the packet | A copy may be a batch, which can have no tail. By reading, a SYN off a virtual link would also get its checksum over that tail. Not built. |
| **Name them where they lie** | `struct tunnel` has `question`, `unrefused` and `held_since`, and is the one place that knows their offsets. Nothing changes on the wire. |

A seal's deadline was kept in `Route.Epoch`. That never leaves the host, so it simply got its own field, `SealedUntil`, and its own kind of route in the gate.

## A real host's branch

Gateways that share a kernel share its secret for SYN cookies, so their gates keep the cookies apart. A real host's does not, and only the emulated guests and one datapath test ran that way.
Giving every host the lab's branch would delete the difference, but a flood would then cost real hosts their slow clients. So the build with the tag `sabotage` takes the real branch.
Every crash test uses that build, and so does a new case of `TestAHandshakeThatAFloodPushedOutFinishesAfterItsBucketHasLeft`.

## One netlink library

`sockdiag` framed its own messages. It now uses `vishvananda/netlink`, as the rest does. `mdlayher/netlink` remains only as the connection that package `nftables` takes.
These are from `BenchmarkWith60000Sockets`, run alternately on a busy host:

| four runs of each | a listing, ms | a lookup, µs |
|---|---|---|
| our own framing | 65-78 | 4.3-4.7 |
| the library | 68-79 | 6.3-8.2 |
| and a list that starts at its last size | 51-54 | 7.5-8.0 |

For each call the library clears a buffer of 64 KiB and asks for its own address. To pay for that, the agent now looks a connected socket up once, where it did so twice.
