# The sixth repeat of the promise check

Someone who wrote none of Relay held e33ec54 to [the list of promises](../../docs/reference/promise-list.md). The seeds were drawn at random.
Other work shared the 32 cores, and these runs overlapped, so **the host was far too busy to judge the 200 ms**.

| program | seed | load average | held | connections | changes of sender |
|---|---|---|---:|---:|---:|
| the audit, in one process | 211258994 | 80 to 580 | 38 of 93; the last 12 were abandoned | 403,437 | 325,058 |
| the audit, [a process for each round](../bugs/U4-the-audit-starved-itself.md) | the same | 280 to 790 | 79 of 105; 11 not timed, 15 failed | 482,147 | 376,103 |
| the list's checker, a process for each round | 2230189 | 430 to 790 | 29 of 31 | 72,773 | 14,521 |
| chaos, 1,000 faults | ten | 255 to 790 | 6 of 10 | | 261,928 handoffs |

No run saw a wrong or lost byte, a second sender, or a wrong "can be powered off". In the last three, the only connection that broke with no death was one that the proxy closed, below.
The second audit's rounds did not burst together, which made its load easier. That has been put right.

## Relay's faults

| promise | where | what |
|---|---|---|
| P37, P39 | first audit: `new-authority`, `port-reuse` | **New, [W18b](../bugs/W18-a-move-that-moved-nothing.md).** An unfinished handshake follows its bucket after `remaining: 0`. The agents' logs name both connections |
| P37 | chaos's logs, not its judge | **New, W18c.** An agent that is stopping takes itself for empty: `moved=-846` |
| P97 | second audit: `flood-holds-back` | S16b. The drain had not ended after 60 s. Targets did not vote in time |

## The judges' faults

**The audit starved its own clients.** That is [U4](../bugs/U4-the-audit-starved-itself.md), and nearly all of the first run's failures. Most were waits. The rest:

- The proxy closed or refused 2,413 clients since "the backend took too long". The audit is that backend.
- Drains gave up 59 TLS handshakes that were over 15 s old (X14, K19). In `sick-target` the clients' first bytes came 24 s after their SYNs. In `shut-windows` they were late enough to meet a cut.
- 51 clients "hung" that had been reset: their writers missed the audit's own deadline of 1 s.
- 239 clients of dead gateways were reset about 108 s after the death, and so too late. By TCP's backoff, their try before that met a slow reboot. That is inferred.
- `closed-ports` could not reach its own test service in 0.5 s.

**Chaos wanted a reset for a copy.** While a bucket's owner is late, a front also sends its last owner a copy, which only a straggler accepts ([H2](../bugs/H2-a-target-that-dies.md)).
The judge took that for a packet that a sound gateway had swallowed. Seeds 3892416, 3620374, 5777564 and 8102185 failed so, for 8 clients of dead gateways.
In each, the try went to two gateways in one millisecond, and the first was frozen, flapping or cut from that front. The old record does not say which hop was a copy, so that is inferred.
The trail now reads that from the tunnel's header. A front's copy is owed no reset, and no longer counts as the front's having passed the packet on.
The packet itself is judged as before: `TestAFrontsCopyIsOwedNoResetAndExcusesNothing`. In a short run, each of 1,161 copies had its original.
Seeds 2796827, 5349082, 5759255, 7371882, 8176702 and 9563212 passed. With handoffs alone, p99 stall was 62 to 141 ms in all ten, beside controls of 17 to 26.
The first three failing seeds then passed with the new judge, on a later build. A seed does not fix how faults interleave, so that proves little, and the fourth was not run again.
In those runs 17 of 16,984 copies had no original within 50 ms. Why was not traced.

**Two moves can look like one.** In `return-alone` (7 connections, then 1) and the checker's `half-open` (4), a connection went from one successor to another gateway, and no command named the first.
Each time its gateway had just returned, was taking its buckets back, and was then drained. Both moves are allowed, and the judges see a gateway only if it sends. That is inferred, and they were not changed.

**A slow `ss`.** Both programs stop a worker, list its sockets, and then kill it. That took about 5 s. In the checker's `workers`, 11 new clients waited for the stopped worker, and were answered as it was killed (P23).
In `worker-crashes` and `proxy-crashes` the drain had by then moved the connections that were to be watched, so those rounds say that they proved nothing.

## The host's faults, in the second audit

| rounds | what | why the host |
|---|---|---|
| 11 not timed, and `proxy-patching` | The controls had 231 ms to 13 s | Nothing moves in a control |
| `slow-handshakes`, `controls`, `front-drains-bgp` | p99 of 484, 211 and 291 ms | Those that did not move had 471, 209 and 291. Mostly in bursts |
| `hostile`, `no-daemons` | Waits of 2 to 3 s | In the same seconds in both, with no handoff. A plain echo on loopback was 1.1 s late as they began |
| `rack1-dies`, `rack3-dies`, `poor-successors` | Waits of 2 to 5 s | On every gateway, with no handoff, and in `rack1-dies` before any fault. 13 that were that late then met their gateway's freeze. Not proved for `rack3-dies` |
| `target-dies` | One connection had not yielded when `--within 4s` ran out | The control had 3.7 s |
| `proxy-log-crashes` | The proxy closed one client: "the backend took too long" | **Not traced.** The audit is that backend |

The checker timed a stall only in `port-reuse`: 226 to 398 ms, moved or not, which it declined to judge.

To test those causes, 18 of these rounds ran once more, three at a time, at a load of 190 to 420. That does not replace the failures.
15 held, with a p99 of 32 to 169 ms for the moved. `worker-crashes` again proved nothing, for the same reason. **Two misses were not traced:**

- `proxy-patching` had a p99 of 409 ms for the moved and 476 for the rest, beside a control of 37. All were due in two bursts, and the control had none.
- In `poor-successors`, one client behind the WAN got all its bytes, but only 122 s after its gateway's freeze of 23 s had ended. It is allowed 110.

## Review

Someone else then read [the judges again](promise-check-6-review.md), and traced what the kept logs allowed.
