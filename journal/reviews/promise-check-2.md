# The second repeat of the promise check

After the last fixes, someone who wrote none of Relay held 5e6c90b to [the list of promises](../../docs/reference/promise-list.md), with the same two programs as [the first time](promise-check-1.md).
Both seeds were drawn at random. Each round ran once, and no judge was changed. The two ran side by side, beside other work. The load average was 24 to 90 on 32 cores, and 64 at the median.

No run saw a wrong, lost or repeated byte or message, a reset that no death explains, or a wrong "can be powered off".

## The list's checker: 28 of 31 rounds held

Seed 1059028088, five labs at once, 7 minutes. It had 66,935 connections, 11.8 million segments and 15,627 changes of sender.

| round | promise | what happened | cause |
|---|---|---|---|
| `target-dies` | P20 | Three clients waited about 6.7 s | [H2](../bugs/H2-a-target-that-dies.md), open |
| `commands` | P46 | A dry run exited 1 on a healthy gateway | [W28](../bugs/W28-a-dry-runs-false-blocker.md), new and open |
| `overload` | P39 | One connection moved twice in one drain. It got all its bytes | [A bucket that was passed on](#a-bucket-that-was-passed-on) |

`stale-front` and `crossfire`, which broke in the first check, held. The 200 ms was judged in all five rounds that time it, and the worst p99 was 92 ms.

## A bucket that was passed on

`overload` drains gw1 to agents that are stopped nine tenths of the time. One connection went to gw2, and 3.5 s later to gw4. The logs show why: gw2 refused a straggler,
so the drain had it pass that bucket on, and that move carried one connection.

That is the fix for [H1](../bugs/H1-a-sick-target.md) at work. A command did ask for it, and the operator's guide says so. But the judge lets a drain move only its own gateway's connections,
which is all that a drain did when the list was made. The list counts it as a break, X30.

## The audit: 9 of 9 rounds passed

Seed 31870563, two labs at once, 5 minutes, with 40,571 connections and 23,394 changes of sender. These are the rounds that missed the audit's P5 or P2 in the first check. Its other 65 were not run.

| p99 in ms | control | moved | unmoved |
|---|---:|---:|---:|
| `whole-hosts-vrrp` | 9 | 45 | 23 |
| `whole-hosts-bgp` | 6 | 44 | 22 |
| `slow-handshakes` | 41 | 35 | 13 |
| `stragglers` | 22 | not judged | 36 |
| `front-drains` | 11 | not judged | 18 |
| `front-drains-bgp` | 9 | not judged | 15 |
| `front-drains-vrrp` | 20 | not judged | 29 |

Where it is not judged, the group that moved was empty. These times fit the guess that the busy host caused the first check's misses, but the commit and the seed differ too, so they do not prove it.
`return-alone` and `port-reuse` had no unexplained move.
