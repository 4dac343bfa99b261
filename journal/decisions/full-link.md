# Behind a full link

**The problem.** An outside audit shaped a gateway's link, which our lab had never done. The fence is an egress program, and those run
before the qdisc, so segments that had passed it went on leaving after the commit. With one shared queue, the drain also starved.

The test (`lab/test/hosts/queue_test.go`) has 50 echoing downloads with 512 KiB each on their way, 100 chatty clients, and 100 Mbit/s
with a 200 ms queue on both gateways. Taps see segments as they leave the queue. Each figure is one run, on a busy machine.

| | outcome |
|---|---|
| priority, no wait | The drain exits 0. On 127 of 150 connections the senders took turns; on 37 the target skipped sequence numbers. |
| the wait, no priority | 17 of 150 moved in 10.6 s. Then the drain failed: its call to the target had timed out. |
| both | 150 moved in 3.5 s and, in a second run, 3.6 s, with 26 and 34 aborted handoffs, and no breach on the wire. |
| both, behind a plain `tbf` | 32 moved in 10.2 s, and the drain failed. |
| the same, once the agent gives the `tbf` a `pfifo_fast` | 150 moved in 3.8 s. |
| both, behind a `bfifo` that the operator chose | 12 moved in 10 s. The drain fails, with no breach and no client lost. |

## Knowing that a segment has left

The kernel charges a socket for each segment until the device has sent it, and `SO_MEMINFO` shows the sum. After the fence it can only
fall, so one reading of zero is enough. It costs one system call for the socket, and two for the raw sockets that send forged resends.

We did not try the alternatives. No eBPF hook comes after the qdisc. A marker packet sent through the queue proves nothing under `fq`
or with several transmit queues.

A handoff waits 10 ms for everybody, since a longer wait would freeze idle connections for the sake of a busy one. Whoever is left
becomes a straggler, which needed no new mechanism, and gets 2 s once it moves alone or has failed four times.

## Priority

The gate's egress program sets `skb->priority` by port. That is one place for the agent's calls, the store's, the signals and forwarded
packets; socket options would have needed a change in each dialer and listener, and could not cover the last two. We set no DSCP, since
what a network does with one is not ours to assume.

**A wrong guess:** that priority was enough. `tbf` and `htb` put a FIFO behind each class unless told otherwise, and that is how people
shape a link. The first run of that case failed, as above. So the agent replaces a FIFO that the kernel supplied, and leaves alone one
that somebody chose. The price is that the queue's limit becomes the link's `txqueuelen`.

**Left.** The aborts are unexplained. We suspect the deadline for a vote, which assumes that snapshots travel at 20 MB/s, while this link carries 12.5.
We did not measure clients' stalls here.

## Draining over an overloaded link

In the [audit's](../../lab/audit/README.md) round `overloaded-link`, two of four gateways have 4 Mbit/s, and 2 to 3 MB queued for 350 to 500 clients.
Draining them took 6 to 8 s and 9 to 14 s, and lost nobody. In one run, the connections that moved stalled for 1.9 s at the median and 17 s at p99.
With no drain, p99 over all four gateways was 1.5 s. The application's own connections to its backends are starved in the same way, and may time out.
