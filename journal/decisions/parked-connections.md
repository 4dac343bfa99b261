# Parked connections

Serving one message cost a gateway about six times the floor, and each move woke a goroutine on one host and started one on the other. The plan
was a connection with no goroutine, whose writes never wait, and which moves without being woken.

## The API

| option | why not |
|---|---|
| a new type, with `Send` and a callback that is given the bytes | TLS, WebSocket and every user's wrapper would each need a second implementation, and a WebSocket's messages would lose their edges |
| **a mode of the ordinary connection**, in which `Read` and `Write` never wait | chosen |

The layers already lost nothing when a read was interrupted in the middle of a record. So all that they needed was to treat `ErrWouldBlock` as they treat a timeout.

Callbacks must be free to wait, for a login say. They run on a pool that keeps one spare goroutine on its way while any job waits: a batch runs
on one goroutine, and a callback that blocks holds up no other, with no timer. Input comes from an epoll of our own inside the runtime's. A short read is
taken to mean that there is no more, which saves two system calls a message, unless epoll has reported a FIN, an error or an urgent byte.
[L39](../bugs/L39-no-input-yet.md) has since put one of the two back.

## Against a goroutine for each connection

`relay lab bench --load echo --window 6s --round 6s`: 60,000 connections, three alternating pairs on an idle 32-core virtual machine. Only `examples/echo` differed.

| | goroutines | parked |
|---|---:|---:|
| a worker's peak memory, MB | 95 to 96 | 22 |
| gateway CPU for an exchange, µs | 76.9 to 77.4 | 73.7 to 76.0 |
| CPU for a move, all processes, µs | 465, 543, 616 | 477, 477, 478 |
| time to drain, s | 2.3, 3.4, 3.5 | 2.4, 2.4, 2.5 |
| p99 stall, ms | 16, 33, 28 | 17, 19, 17 |

The two slow runs with goroutines waited three to eight times as long for the host's CPUs as the other four. So the last three rows show no difference.

`BenchmarkServing` in `relayws`: 3,000 connections on loopback, the median of three runs on the same machine. Memory and moves include the fake agent, and memory the clients' sockets.
A goroutine that reads and one that writes serve each connection.

| | TCP, goroutines | TCP, parked | secure WebSocket, goroutines | parked |
|---|---:|---:|---:|---:|
| memory, kB | 9.5 | 2.4 | 15.8 | 6.5 |
| one garbage collection, µs a connection | 11.5 | 3.1 | 16.9 | 5.9 |
| a move, both workers, µs | 80 | 51 | 134 | 85 |
| a push of 1,000 bytes, µs | 14.4 | 16.5 | 16.3 | 19.3 |

At rest neither uses CPU to speak of: at most 0.04% of a core with goroutines, and up to 1.3% parked, in the one second after a forced collection. That difference was not traced.

## The wrong guess

We expected a push to be much cheaper. It is not: 84% of a parked push is the `send` itself, in which the kernel carries the packet all the way to its receiver.
When a burst keeps every thread awake, waking a goroutine costs little. At a low rate parking is even dearer, since the poller wakes a second thread for the callback:
at 7,500 messages a second on loopback, on a busy machine, 18 to 20 µs against 13 to 17. That was before the poller let input gather.

So parking buys a quarter to two fifths of the memory, shorter collections, moves that cost a worker a third less when they come back to back, and a `Write` that a fan-out can call in a loop.

## What is left of a move

In a drain of 15,000 Tidewater connections on a busy machine, the workers took about 165 µs for each, and the profile was flat: the scheduler 14%, allocation and
collection 14%, the runtime's monitor thread 7%, closing the socket 7%, decoding 7%. `74a4c19` tried buffering between the layers, raw `dup` and `close`, and growing the
pool's stacks in one step. In four alternating pairs the targets' workers took 97 to 118 µs with it, and 96 to 133 without, so it was taken back.
