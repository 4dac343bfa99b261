# The figures that were published with 0.2.0

The commits `1d4926a3` and `b7253875` are not in the history, so their runs cannot be repeated. That is why these figures left the documents.

Each run had a 32-core virtual machine (AMD EPYC), which also held the clients. A gateway is drained and loses its power, and every byte is checked: no drain by Relay lost a connection.
The **control** is the same traffic with nothing moving. **Stolen** time is how long the machine's processors waited for the host's: in the two windows for `1d4926a3` and its pairs, and otherwise over a whole run. [The bench](../../docs/lab/bench.md) has the method.

## A drain of 60,000 connections

    relay lab bench --floor=false --burst=false --round 10s --window 10s --seed 9041

They are TCP, TLS and WebSocket, at a steady 2 KB/s each. The two commits ran in turn, and each cell has three runs.

| | `88ba13a9` | `63ae1b46` | aim, missed in each row |
|---|---|---|---|
| time to empty, s | 3.4, 3.3, 3.2 | 8.8, 4.7, 4.2 | 2 |
| p99 stall (the control's), ms | 59 (29), 60 (32), 64 (25) | 85 (59), 55 (31), 55 (29) | 15 over the control |
| a freeze's p50 / p99, ms | 34/73, 34/73, 34/74 | | 10/25 |
| CPU for a move, µs | 390, 412, 428 | 611, 466, 513 | 200 |
| CPU for a delivery, µs | 48, 50, 49 | 53, 52, 49 | 36 |
| an agent's peak memory, MB | 160, 159, 158 | 138, 143, 139 | |
| stolen, s | 0.7, 0.5, 0.5 | 20.6, 0.9, 0.6 | |

With equal stolen time, the stall is longer than the last release's. [Smaller handoffs](../decisions/smaller-handoffs.md) would shorten it.

## Shedding 10,000 of them

    relay lab bench --floor=false --burst=false --round 3s --window 3s --move 10000 --seed 3111   # to 3113

`63ae1b46` had more time stolen in every pair, which flatters the comparison.

| | `1d4926a3` | `63ae1b46` | aim, missed |
|---|---|---|---|
| time, s | 0.78, 0.68, 0.56 | 0.88, 1.49, 1.01 | 0.4 |
| p99 stall (the control's), ms | 59 (28), 63 (31), 60 (31) | 87 (24), 88 (31), 166 (23) | |
| stolen, s | 0.4, 0.1, 0.1 | 0.8, 4.8, 0.4 | |

## The drain of 60,000, through bursts

    relay lab bench --floor=false --seed 2054   # to 2056

| | `b7253875` | `63ae1b46` | aim, missed |
|---|---|---|---|
| time to empty, s | 6.3, 4.2, 4.3 | 8.9, 8.2, 6.9 | |
| p99 stall (the control's), ms | 83 (56), 86 (63), 83 (63) | 136 (69), 329 (114), 74 (54) | 15 over a control of under 60 |
| stolen, s | 0.6, 0.6, 0.8 | 2.9, 4.5, 0.3 | |

One run of `1d4926a3` (seed 3104, 2.3 s stolen) took 6.5 s, with a p99 of 113 ms (78). Its p99.9 of 202 ms misses the aim of 200.

## 200,000 connections, on 15 seconds' notice

    relay lab bench --load dense --notice 15s --floor=false --seed 2061   # also 2062 and 2063

They are mostly quiet WebSockets over TLS, drained through bursts. The power is cut on its own clock. The commit is `b7253875`. The aim of 6 s is missed.

| stolen, s | time to empty, s | p99 stall, ms | in the control |
|---:|---:|---:|---:|
| 18.7 | 11.6 | 111 | 55 |
| 23.1 | 10.2 | 65 | 56 |
| 2.2 | 9.1 | 61 | 49 |

One run of `1d4926a3` (seed 3121, `--window 20s`, 9.4 s stolen) took 12.4 s, with a p99 of 72 ms (58) and a p99.9 of 98.

## Three gateways of 60,000, warned at once

    relay lab bench --drains 3 --full --gateways 9 --rate 200 --notice 15s --floor=false --window 20s --seed 3131

One run of commit `1d4926a3`, with 0.5 s stolen, emptied them in 8.2 s. The p99 stall was 74 ms, against 49 in the control, and 92 for the busiest clients.

## The gate's work for each packet

    scripts/packet-cost.sh

These are one profile each, with 1.1 s stolen. The aim of 1.0 µs each way is missed.

| µs for a delivery | gate, out | gate, in | front |
|---|---:|---:|---:|
| `b7253875` | 1.1 | 1.9 | 1.8 |
| `63ae1b46` | 2.4 | 2.8 | 1.9 |

Their drains took 2.8 s and 4.9 s, with p99 stalls of 70 and 51 ms, against controls of 36 and 30.

## Gateways that lose power unwarned

    relay lab crashes --grace 5s one host1 two zone

One run of `1d4926a3`. Every client of the dead was told.

| lost | last client told, s | aim | HAProxy | new clients served, s | aim | HAProxy |
|---|---:|---:|---:|---:|---:|---:|
| one of four | 9.3 | 10 | 10.9 | 2.7 | 3 | 10.9 |
| a host of three | 9.5 | 10 | 11.3 | 3.4, a miss | 3 | 11.3 |
| two of six | 20.5 | 30 | 10.4 | 2.6 | | 10.3 |
| a zone | 20.4 | 30 | 11.2 | 4.0 | | 11.1 |

## The edge beside HAProxy

    relay lab edges

One run of `1d4926a3`, with 0.2 s stolen. **Its CPU figures and rates flatter Relay.** HAProxy ran behind the gate and paid for it, the front was left out, and the links passed whole batches.
Counted truly, that release's edge took 1.3 times HAProxy's CPU for a message, and 2.6 times for a download. [The later figures](../decisions/a-tunnel-that-merges.md#what-each-step-gained) replace these.

| | relay-edge | HAProxy | aim |
|---|---:|---:|---|
| clients lost in a drain, of 8,000 | 0 | 8,000 | none |
| download; upload on a core, MiB/s | 624; 770 | 354; 378 | as much |
| new connections a second | 1,772 | 1,122 | as many; the edge's agent has another core |
| CPU for a small message, µs | 32.5 | 39.7 | half: missed |
| memory for an idle pair, kB | 9.3 | 17.8 | half: missed |

| with `--load` | time to empty, s | p99 stall (the control's), ms | stolen, s | aim of 200 ms |
|---|---:|---|---:|---|
| `quiet`: 100,000 pairs | 6.0 | 59 (47) | 0.1 | met |
| `busy`: 60,000 pairs | 6.4 | 432 (446) | 0.2 | missed, even with no drain |

## Each interface

    go test ./lab/bench -run '^$' -bench Interfaces -benchtime 1x

One run of `1d4926a3`. A cell has the seconds to empty, and the p99 stall in ms. The runs of 60,000 had 58 s stolen in all, and the others under 1. Those of 60,000 with 100 KB were not made.

| connections, and state for each | 1,000, 100 B | 1,000, 100 KB | 60,000, 100 B |
|---|---|---|---|
| `Read` | 0.19, 7 | 0.53, 44 | 3.5, 40 |
| parked | 0.18, 10 | 0.46, 43 | 1.9, 34 |
| `relaytls` | 0.20, 13 | 0.43, 25 | 2.0, 35 |
| `relayws` | 0.18, 10 | 0.47, 37 | 2.2, 36 |
| `relayhttp`, with no state | 0.17, 9 | | 3.8, 44 |
| the worker protocol, in Python | 0.21, 22 | 0.43, 46 | 3.5, 36 |
| `relay-proxy`, with its own state | 0.23, 23 | | not measured |

## Others

These have pages of their own, which name the build that each was taken on: [a drain beside a reconnect of every client](../measurements/comparison/README.md), [500 gateways](../../docs/lab/scale.md), and [the proxy beside Pushpin](../../docs/lab/proxies.md).
