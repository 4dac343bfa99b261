# T24 and T25: two tests race a handshake's 10 s

**Found by:** CI on f0c95555, with 22 labs on 16 cores, at a load of about 200.

**How they showed.**

- T24: `TestALatecomerHasOneGatewayThoughBothSendCookies` said "this machine took 9.1s of the 10 s". It failed so in three runs of three.
- T25: `TestAHandshakeThatAFloodPushedOutFinishesAfterItsBucketHasLeft` had a client reset, once.

**T24's cause.** A forgotten handshake is awaited for 10 s. In that time the test floods a gateway, drains it and restarts its agent, all of which need CPU.
In a profile of the test, loading eBPF programs is 38% of the samples, and 35% at 9481d928. These runs were on four cores, of a host with other work:

| | 9481d928 | f0c95555 |
|---|---|---|
| the buckets leave | 0.30, 0.25, 0.20 s | 0.86, 0.93, 0.22 s |
| the agent restarts | 1.5, 1.2, 1.6 s | 1.9, 2.0, 1.1 s |
| every timed step, beside 12 busy loops | 18, 18 s | 27, 24 s |

So both commits fail on a busy host, and both abort handoffs there. The newer was slower in four pairs of five, and we did not find why.

**T25's cause** is inferred. When the clients finish after 7 s it passes (three runs). After 12 s all are reset, in CI's words (two runs).
Load alone did not repeat it: beside 5 or 10 busy loops they finished after 5.0 to 7.2 s.

**Fix.** `make test-hurried-fleets` runs both apart from the other quiet labs. Neither test has changed, nor has Relay. It costs CI one more stage.

**Wrong guesses.** W10b's copy of the routes makes a write for each flow, but that is about 30 ms in all. The fixes of E12, K15d and S15g are not among the profile's largest entries.
