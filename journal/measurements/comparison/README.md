# Four ways to empty a gateway

The same traffic under each method, on a fresh lab. `make compare` reproduces it.

Distrust the paced reconnect's stall: the host was noisy, as its control shows. With an earlier build and a lighter load, its p99 was 87 ms. One of the other methods' runs also had
[3 repeated deliveries](../targets-3.md#this-build-alone); Relay's had none.

|                              |           relay |            drop |       reconnect | reconnect-paced |
| ---                          |            ---: |            ---: |            ---: |            ---: |
| time taken, s                |            4.26 |            4.22 |            6.55 |             121 |
| stall p50, ms                |            28.8 |            28.1 |            5900 |             540 |
| stall p99, ms                |              57 |            59.9 |            6520 |            1010 |
| stall p99.9, ms              |            64.8 |             215 |            6680 |            1060 |
| longest stall, ms            |            91.8 |             233 |            6730 |            1160 |
| control's p99, ms            |            53.2 |            45.2 |            48.6 |             220 |
| connections over 200 ms      |               0 |             352 |           60000 |           59346 |
| client timeouts, loss probes |             158 |             472 |            3593 |            9391 |
| logins                       |               0 |               0 |           60000 |           60000 |
| messages missed              |               0 |               0 |          634554 |           12647 |
| fleet's extra CPU, s         |              18 |            20.1 |            66.4 |             223 |

60000 connections, seed 94, 32 cores. The floor, a bare dump and restore of as many idle sockets, is 0.69 s.

- **relay** drains the gateway.
- **drop** drains it too, with a plain restore, and loses the packets that arrive during a freeze.
- **reconnect** has all its clients close, dial, handshake and log in at once. Their stall includes the gap in service.
- **reconnect-paced** has 500 a second do that.

![The distribution of stalls under each method](distribution.png)

![The worst delay over time under each method](timeline.png)
