# The check of the promises for 0.3.0

A model that wrote none of Relay read the requirements and the documents, and ran an outside checker on the real programs. The checker imports nothing of Relay's. It records every byte that clients and backends send and get,
and every TCP header that a gateway sends, while nodes fail. Then it holds that record to [the promises](../../docs/reference/promise-list.md), whose ids are used here.
Its 31 rounds had not run together since 0.2.0, and the handoff, the planner, the tunnel, the roles and the edge had all been rebuilt. Fourteen rounds were added for what is new.

## What is promised now, and what checks it

"Here" is the outside checker. The tests that are named were looked up, and not run for this review.

| promise | since 0.2.0 | checked by |
|---|---|---|
| bytes once and in order, one sender, whole handoffs, no reset, no step in timestamps or windows (P1 to P6, P9, P29) | the same, but quiet sockets are read in place and born | here, in every round |
| p99 stall under 200 ms (P4) | the same | here, with 6,500 clients at most; the bench, for 60,000 (P7) |
| daemons, stores, fronts, workers and gateways may fail (P10 to P23, P25 to P27) | a planner chooses the successors | here, and the audit |
| a dead gateway's clients are reset in time (P104, P105) | the same | here, now with several deaths and the planner's; the audit |
| commands (P35 to P49, P51, P52, P54, P55) | a move that leaves some behind exits 1 | here, and the audit |
| a drain ends no handshake unless it has a limit (P30) | **stronger:** any drain used to | here; `lab/test/e2e` |
| nothing moves unasked (P39) | **weaker:** a gateway that cannot serve a port lends its buckets | here, where a gateway with no worker may do so |
| deadlines, eviction, and drains of many (P101 to P103, P112) | a deadline's work is spread | the audit |
| a release that cannot resume connections costs one batch (P70, P73) | **new** | the audit; here, a target's worker that crashed failed the drain and was named |
| a crashed worker's output is delivered (P24) | **stronger:** its backlog too | not here |
| TLS, WebSockets and Tidewater (P75, P77, P84 to P86) | the same | here, in every round |
| the backend's side of a pair (P107 to P110) | the same | here, now; the audit |
| routes, `X-Forwarded-For`, the PROXY header and `balance: source` (P113 to P116) | **new,** and added to the list by this review | here, now |
| the edge's client certificates, weights, checks, retirement and access log | **new** | `lab/test/pairs`, `lab/test/interop` and the edge's unit tests |
| roles, revocation and `relay rekey` (P96) | **new** | `lab/test/faults`; chaos changes the key |
| `kubectl drain` loses no connection | **new** | `make demo-kubernetes` |
| the upgrade and the way back (P111) | from 0.2.0 only | `lab/test/upgrade` |
| the library, the proxy, the hosts and security | | the audit, and `lab/test` |

## The new rounds

| rounds | clients | faults |
|---|---|---|
| five of quiet sockets | up to 6,000 that are mostly quiet, beside 500 of every other kind. In a trial move, 293 to 295 of 300 were read in place, and 296 to 298 born | within 30 ms of a drain's first move, either side's agent, worker or host dies, or the agent is paused or cut off. One round has random faults instead |
| one dense | 8,500 on one gateway, which all begin to send as the first moves | a front, the store's leader, or the target loses its power |
| three of the planner | 2,000, on 12 or 20 gateways | one, two or five gateways die, and the host that plans dies with them or about a second later. In one round every host is a front too |
| five of the edge | 720 more: streams with and without TLS, TLS that is passed through by SNI, pipelined HTTP on four routes with forged fields, upgrades, slow readers and slow backends | drains, reloads and restarts; dying agents, edges and hosts; freezes and cuts; the store's leader; fronts under keepalived |

A death excuses only the connections that the dead had. Any that another gateway had before or afterwards must live.

## What was seen

| build | rounds | seed | result |
|---|---|---|---|
| 69b023df | the 31, unchanged, two at a time | 32044 | 29 held, with 70,247 connections, 15,112 moves and 12.8 million segments in all. `paused-worker` and `source-dies` broke |
| 69b023df, and then with the first fix below | 13 of the new, one or two at a time | 32044 and three others | no connection or byte was lost. Two of the planner's had late resets, and the edge's broke on resets of finished connections |
| ebc11f54, with the fix of the missed resets | 44, three at a time | 817129 | 39 held, with 148,240 connections and 94,345 moves in all. `quiet-hosts` broke by the checker's fault, and four were starved |
| the same | the 45th, and those five again with less beside them | 817129 | all held. `edge` needed a second repeat, with nothing beside it |

No run had a wrong byte, a second sender, or a step in a timestamp or a window. The product changed again after these runs, so they do not stand for the check of the last build.

| break | cause | outcome |
|---|---|---|
| A drain with no limit closed a client in its TLS handshake (P4, P22, P25) | The limit of an earlier drain outlived it by up to 250 ms | [fixed](../bugs/a-limit-outlived-its-drain.md), with two tests |
| When a second host died 1.5 s after the first, about one client in twenty missed its reset at the death, and got it when it next sent (P104, P105) | Its bucket had been dealt to the second, so two dead gateways may have had it | [fixed](../bugs/F3s-two-holders.md) by another model, which had found it at the same time |
| That second host's clients were reset after 12.6 s, where 11 s are promised (P104) | The others waited for its front's report to expire | open, as [F3t](../bugs/F3t-two-fronts-in-turn.md). The checker now names it when resets are up to 3 s late after just that fault |
| A drain exited 0 though its source was to lose its power (P35) | The checker's own. Taking the link down took 456 ms, and the drain had ended meanwhile | the round now strikes again if that happens, and that late death excuses no loss |
| Fifteen quiet clients were reset after a source died in its drain (P18) | Most likely a commit that never left the source, which the promises allow. They had sent nothing from it, so the judge did not know that they were there, and that record cannot prove it | the checker now notes which sockets the source had given up, and which a target holds undecided. It then saw nine such losses, all of that kind, and excuses only such sockets |
| A client moved 40 ms after `rebalance` had exited (P37) | It was in its handshake, and the command had counted two such | the checker allows as many as were counted |
| With `http`, backends saw about 2,900 resets (P107) | The edge resets a connection that it has finished with, by design. Only the journal said so | the edge's page says so. The checker allows it only after a whole exchange, and only for another route, `Connection: close` or the client's end |
| Five of twenty gateways' clients were reset after three grace periods and 5.9 s | My own bound of 5 s more, which no page promises. The wait for a late answer is tripled too | the bound is 8 s more |
| My first round of crashing workers waited minutes for a drain | A crashed worker's slow reader, for which a drain waits up to 280 s, as documented | its slow readers now read at once after the crash |

**Starved rounds.** With three or four heavy labs on five cores, `edge`, `planner` and `planner-late` broke the bound on waits, by up to 10 s, and the capture of `edge-freeze` overflowed. The first repeat of `edge` was starved too, with waits of 18 s.
In the traces that I read, the client itself sent nothing for seconds, and the gateway answered at once when it did. Alone, `edge` had a p99 stall of 48 ms at worst, and 80 ms with another seed.
The strikes of `edge-deaths` all came after its drains had ended, so it held and proved nothing; its repeat held with 410 lost to deaths. The checker now runs its heavy rounds one at a time, and fails a round whose strikes mostly miss.

Two more changes make the checker stricter. An unplugged socket no longer counts as its old gateway's, except as above, and a worker that is to crash is stopped for about half a second, where it was nearly three.

**Forgeries.** The judges caught all 20 of the old forged records, and all 19 new ones: 15 of the edge, such as a request on the wrong route or a forged address that gets through, and 4 of deaths.

## A second reading of the checker's changes

A model that wrote neither Relay nor the checker read every change to it, and ran none. Each is held to [the promises](../../docs/reference/promises.md), to the outside contract that acceptance checks rely on, and to the targets that were set for the planner.
**Five checks are looser than a promise.** None of the changes loosens the check of bytes, or of a second sender.

| change | verdict | why |
|---|---|---|
| `source-dies` strikes again if the drain exited 0 before the link was down | As strict | The late death is struck from the record, so any connection that it costs breaks the round. A fourth miss fails it too |
| A socket that its dead source had unplugged is excused only if a target awaits a decision | Stricter than the old check, which excused them all. **Looser than the promise** | The promise is no loss once the commit has reached the target or the store. The checker asks only whether that target has any handoff pending, and never asks the store. So a quiet socket of an earlier, committed handoff to the same target is excused too, unless it sends data over a second after the death |
| P37: as many clients may follow a move as it counted in `handshakes` | As [the guide](../../docs/guides/operating.md) says. **Looser than the contract** | The contract has a move that leaves connections behind count them in `remaining`, and exit 1. It makes no exception for a TLS handshake, and 0.2.0 listed this as the known issue W18b, which was [closed by restating P39](../bugs/W18-a-move-that-moved-nothing.md), and not by a fix. The checker also takes any client that had read nothing before the move for unfinished, on the edge's plain ports too |
| With `http`, a backend's connection may end with a reset after a whole request | **Looser than the promises** | A handoff may cause no reset. But a reset at any time between two requests on different routes is excused, though a handoff may have caused it. So is any reset after the client's half-close, which P109 and the contract have the edge pass on. The edge does reset there if no response is owed, and its page now says so. Requests and responses are still compared byte for byte, and pairs without `http` have no such excuse |
| P105: with many dead, resets have three grace periods and 8 s, where they had 5 | As strict | The promises give no bound, and the planner's target is 15 s more. The 8 s run from the last death, up to 1.6 s after the first, and F3t can add 3. That makes 12.6 s, and four times the checker's own lateness |
| P104: resets that are up to 3 s late are named as F3t | **Looser than the promise,** by those 3 s | It is a listed bug, but the round holds and the checker exits 0, so read its notes. The excuse covers all of the first gateway's clients, and F3t only those whose buckets the second was given |
| P104's new check itself | **Looser than the promise** | Each gateway's bound runs from the last death of its wave, which gives the first up to 1.6 s more. It judges only near clients that sent data over 3 s after the death, and the contract covers any that sends in the grace period. It also allows four times the checker's own lateness |
| Slow readers hurry after a worker's crash | The judge is as strict, but the load is easier | Every slow reader of the round hurries, and not only the crashed worker's. So the rest of that drain meets few shut windows, and its wait of 280 s is not tried |
| A round fails if most of its strikes miss | Stricter | A strike counts once a move was seen, so one whose fault lands after the drain's end still counts |
| What another gateway had is never excused; a worker's sockets are listed by inode | Stricter; the same | |
| Heavy rounds run one at a time | As strict | No limit, load or seed changes |

The planner's target of a successor for every bucket within 5 s is not checked here. New clients are judged only from 15 s after the deaths, which is the promise.

## What nothing checks

- **No record from outside, under faults,** has the edge's `idle-timeout`, `max-connections`, client certificates, TLS to backends or access log, or a change of key in a drain of pairs. `idle-timeout` has only unit tests.
- No round here has merged packets, a fleet of mixed releases, or more than one kernel. The lab's nodes share a clock.
- Faults land within milliseconds of a first move, and not at a chosen step. `lab/test/crash` and the simulation do that. A worker is stopped before it is killed, so that its sockets can be listed.
- If a source dies in a drain at full speed, any connection that had sent nothing from its target is excused. Only the paced drain shows that those which had moved earlier live.
- The stall is not judged in the dense drains, since a node fails in each.
- A drain with a limit that orders a paused worker to give a handshake up cannot count it. That follows from the code, and was not tried.
- No page bounds how long after three grace periods a lost zone's clients are reset.
- All that [the limits](../../docs/reference/limits.md#not-tried) list as not tried: above all a physical network card, any client but Linux, and a run of over an hour.

## After the last fix

All 45 rounds ran once on `cb2c86d7`, with the seed 2521, two at a time on each of four sets of eight cores. **43 held, and two broke a check.** None had a wrong byte or a second sender. Neither was run again.

| round | what broke | cause |
|---|---|---|
| `planner-late` | 89 clients were reset 11.9 s after their gateway's death, where a grace of 6 s allows 11 | **The product: F3u, which is open.** The front that was to report the gateway died a second after it. Another reported it at 3 s, and its grace ran to 9.2 s. The fronts then let its lease run out, for 2.5 s. This round had failed before, and we had blamed starved cores |
| `no-workers` | one client was reset with no death to explain it | Probably the checker. That client finished its handshake 1 ms after the workers were stopped, and was reset within 10 ms of their being killed. We think that it was in their accept queue, and missed the checker's list of their sockets |

The audit then ran on the same commit, with the seed 225687 and seven labs at once. We stopped it after 54 of its 121 rounds, all of which had passed.
So did a million schedules from the first seed 810000001, which we stopped after about 620,000. **One had failed: K63, which is open and not traced.** It also fails without the last three fixes.
