# The proxy at scale

**The problem.** [`relay-proxy`](proxy.md) had only ever had a handful of clients and one embedded log. We gave it a GRIP backend that speaks Tidewater's lines, so that
the bench's checking clients could judge it unchanged (`relay lab bench --load proxy`). Every figure here is one run on a 32-core virtual machine that was busy with other work.

## It used up its ports

The first run, of 60,000 squeezed on to three cores, moved 44 connections in 30 s. The gateway had 21,000 sockets in TIME_WAIT, and over 45% of the CPU went on the kernel's search for a free port.
Each proxy allowed 2,048 calls but kept only 256 idle connections, so once the backend fell behind, most calls dialled, which put it further behind.

Now there are 512 calls, every connection is kept, and an idle one ends with a reset, as HAProxy's do. We did not lengthen the idle time of 1 s, since common servers close theirs after 2 to 5.
A client that waits for a turn can now move: before, a slow backend held up the drain. A turn that found no backend is kept for 200 ms, which bounds the rate of tries with no circuit breaker.

On three cores the next run no longer spun on ports, but still failed: it was overloaded, calls took over 15 s, and 11,966 clients were closed with 1011. A later try, which got under two cores
and was overloaded before any drain, closed nearly all. A backend that stays too slow for longer than the proxy's timeouts loses the clients that speak.
With all the cores, at 144,000 deliveries a second, 60,000 drained in 5.1 s with a p99 stall of 76 ms (control 46), no second `OPEN` and no `DISCONNECT`. That was just before `3e5c0cb` landed, with its changes.
Two runs at `84f3fd1` also lost nothing, but missed the stall by far: 4.3 s (control 2.1) and 2.9 s (3.5). Other work had half the cores or more, and the clients were seconds behind in reading.
So they neither confirm the first figure nor rule out that the changes below cost some of it.

With the backend stopped for 11 s across a drain of 6,000, all but the 1,024 that had a turn moved meanwhile. The rest followed, and nothing was lost.

## A graceful restart of the backend closed clients

500 clients made 2,000 calls a second, while a Go backend was shut down gracefully and started again, 30 times. **119 were closed.** A stopping server drops idle connections and requests that it
has not begun, and the proxy could not tell those from requests that it had acted on.

| option | |
|---|---|
| send it again, as browsers do | repeats a message if the backend died while acting on it |
| ask the kernel whether the request was acknowledged | proves it unseen only if the FIN crossed it on the wire. Not built |
| **`Expect: 100-continue`** | **0 closed**, in two runs. It costs a round trip for each call |

The first entry had turned that down, for its cost and because it relies on the backend. So a proxy stops asking a backend that does not answer, and `OPEN` never asks.

## A NATS of your own

Killing the leader of three under load lost nothing. Two quieter faults were there:

- Any member answered "what is the latest message?", and could be behind. A new subscriber could then get a message from before it subscribed. The first test of this passed, because members begin to answer only after a few seconds.
- A call's items were pipelined, which relies on the server never dropping one from the middle. With a stock server's queue set to 4, a call of 300 never finished. Only the embedded server gets a pipeline now.

A log that came back empty would have left clients deaf until its numbers caught up. The proxy now exits.

## Against Pushpin

`relay lab proxies`, with Debian's 1.36 and windows of 8 s. Each cell is `relay-proxy` / Pushpin. Every Pushpin client was cut by its restart, and none of Relay's.

| WebSockets, and deliveries/s | deliveries/s per core | p99 stall, ms | kB for each connection, in all |
|---|---|---|---|
| 1,000 and 4,000 (a window of 5 s) | 13,700 / 6,700 | 13 / 24 | 101 / 129 |
| 2,000 and 8,000 | 15,500 / 7,200 | 14 / 44 | 60 / 94 |
| 5,000 and 10,000 | 19,400 / 5,400 | 23 / 222 | 31 / 75 |
| 2,000 and 8,000, with `SaveWakeups` | 20,800 / 7,500 | 17 / 428, on a machine that had become very busy | 0.62 of Pushpin's |

We were unfair to Pushpin twice before we noticed. Lowering `client_maxconn` to save it memory made condure panic. Raising `message_rate` to a million gave a p99 of 255 ms where 0, for no limit, gave 24.
At 10,000 connections, with that high rate, it made only 1,250 of 10,000 deliveries a second: 92% of its handler's time went on inserting timers into Qt's list. So the default is 2,000, where it does best.

## Where our time goes

A delivery is nearly all the kernel's `send`; the proxy's own code above that is about a seventh of it. So parking and batching had little left to give. At these rates the rest is threads waking, in the proxies and in NATS.
`relay.SaveWakeups`, with input gathered for 4 ms, took a delivery from 57 and 58 µs to 49 and 48 (two alternating pairs, 10,000 connections, `--load proxy`). The p99 stall was 66 and 55 ms before, and 143 and 72 after, beside controls of 60 to 104: too noisy to call.

A call to the backend costs several deliveries, and its profile is flat. We took one plain saving: `Grip-Sig`, 4.5% of it, is now signed once a second.

## Later, on a quiet machine

`relay lab bench --load proxy --seed 1` at `45c49b6`, once: 60,000 WebSockets drained in 3.8 s, with a p99 of 59 ms (control 22) and a longest of 128. Nothing was lost, and the backend saw no second OPEN.
So the slow runs above were the busy machine's.
