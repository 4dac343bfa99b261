# Linux 6.1

Relay claimed 6.11 and needed 6.12, which ruled out the kernels that most people have. [kernels.md](../../docs/reference/kernels.md) lists what
each older one lacks. These were the choices.

## One way to decapsulate, two ways to attach

The flag for decapsulating IPv6 came in 6.3. `bpf_skb_change_proto` does the job on every kernel, so it is now the only way, and every test exercises it.

`clsact` could have been the only way to attach, too. But tcx programs run before any filter, so on a newer kernel another program
could always get ahead of the fence. So there are two. The tests of filters also run on newer kernels, with the probe overridden.

## Replayed packets came out of order

`TestHeldPacketsAreReplayedInOrder` seemed to skip packets on 6.1. Our guess was that the backlog overflowed: it holds 1,000 by default, and
the test replays 3,000. But `softnet_stat` showed no drops.

| guest | runs that failed |
|---|---|
| 6.1, two processors | 5 of 15 |
| 6.1, one | 0 of 15 |
| 6.12, two, and one | 0 of 15, each |

The packets were late, not lost. A redirect to a link's ingress goes through the processor's backlog, which is normally emptied before the write
returns. Before 6.5, it is left to `ksoftirqd` whenever that is runnable. If the writer then changes processor, its next frames overtake.
With a check added on the hold's queue, 14 of 36 runs failed: 7 in the replay, and 7 because the test's own sender had met the same thing in veth.

A replay of more than 16 frames now stays on one processor, and yields every 256, so that the backlog is emptied. The test's sender does the
same. Then 36 of 36 passed. Waiting for the gate to count each frame would be exact, but under load could cost a time slice for each.

## Guests

A guest lays a disk of its own over the host's root, which it sees through 9p. So there is no image to build, and the tools are the host's. It boots in
about 5 s, or 15 with systemd. The datapath's tests took 4 minutes in one guest, so the tests are dealt out to several, one at a time.
On 32 busy cores, the suites took 3 minutes and the upgrade 2.5.

As tests were added that grew to 8.5 minutes. Turning off address randomization in the guest lets QEMU reuse its translations, and letting a guest's two processors
share one thread took a quarter less CPU in one trial, so there are now twice as many guests. That was wrong for the guest that serves clients: its processors then wait up to 100 ms
for each other, and drains that had taken 3 s took 20, with over a hundred aborts each. It kept two threads, and a high priority, until [those proved unsound](../bugs/a-breakpoint-that-was-gone.md). It now has one processor.

## What the guests found in the tests

- From 300 to 420 s after boot, when `jiffies` wraps, every listener checks SYN cookies. Namespaces share the secret, and on an echo connection the two
  directions' offsets cancel out. So one gateway took a segment of another's connection for a cookie, and sent no reset.
- A tight loop of sends can overflow veth's backlog on 6.1, for the reason above: `softnet_stat` counted 1,403 drops in the one run of 32 that lost 1,403 packets.
- Three tests of repair assumed that no timer would go off between two lines, or that a move is quick.

## Not explained

With microsecond timestamps, in a 6.12 guest that the host was starving, `TestTenThousandMoves` twice saw trouble: one PAWS drop, and in another run
one timestamp that fell by 818 µs, on a segment of the socket's own. Six other such runs saw none. Five guests that were less starved saw none, nor did 100,000 moves on
the host with stalls injected. The streams were right; such a drop costs one retransmission.

Guests use CUBIC without pacing, so it is not [pacing's lead](repair.md#a-timestamp-that-fell). Our guess is that a segment which `Activate` forges, stamped a moment later,
overtook one that the socket was sending on the other processor. The test now says whether the earlier timestamp was forged. It still allows no drop.
