# Every bug's reproduction, before 0.3.0

Each of the 210 scripts once showed a bug on the built programs. They had not been run whole since the handoff, the planner, the tunnel, the roles and the edge were rebuilt.
A model that wrote none of those ran them unchanged, twice, eight at a time on four cores of a busy machine.

| build | held | failed | set-up failed |
|---|---|---|---|
| 69b023df | 206 | H7; F3 with two of six | A3, H10 |
| ebc11f54, with the fix of F3s | 206 | F1, F2 | A3, H10 |

## Failures

| | cause | outcome |
|---|---|---|
| H7 | [A claim of the VIPs waited for RTNL](../bugs/H7c-a-claim-that-waited.md) | Fixed. It held in seven runs of seven |
| F3 | [A bucket with two holders made no note of its clients](../bugs/F3s-two-holders.md) | Fixed. It held in three runs of three, two of them copies that logged more |
| F1 | A throttled gateway moved 262 of 1,000 in its notice. The script confines it to a tenth of one core | Probably starved: see below |
| F2 | The p99 was 277 ms, where 200 is allowed. The client's own timer was 41 ms late | The same |

While F1 and F2 ran the second time, the same four cores also had the datapath's tests, two fleet tests and other scripts. No client lost a byte. Both held in the first run, and in each of three runs alone.
Alone, F1 took 18 to 23 s of its 30, and F2's p99 was 59, 83 and 77 ms. No trace was taken of the failed runs, so starvation is inferred.

In one of those runs of F1, `ss` still listed 8 sockets on the gateway just after its drain had moved all 1,000. They were probably [old sockets](../../docs/design/tcp-state.md) that the throttled worker had yet to close. That was not traced.

## Set-ups that a right change has defeated

**A3** kills a worker that has just been given backlogs, and demands that no stream ends cleanly when it is cut short. It needs some client to be cut, and none is: [the kernel now keeps the backlog](../bugs/V13b-the-kernel-keeps-the-backlog.md), and all 600 got every byte.
A copy ran its workers as `nobody`, with 60 clients of 12 MiB each, which is more than the kernel lets them leave with it. One client was reset, and none ended cleanly.
`TestABacklogIsGuardedFromBeforeTheVote` is as strict. With A3's fix taken out, both that test and the copy failed.

**H10** needs `relay remove` to exit 0 while another agent is stopped, and the removed host to join again with its old certificate. The command now exits 1, since the old key still counts, and the certificate is revoked.
A copy that accepts that exit and renews the certificate held. `TestAStaleMemoryBringsBackNoRemovedGateway` has the same faults, and forbids the removed gateway for 20 s where the script looks once.
It does not restart the new gateway's agent, as the script does.

## A changed test

F3s changed one case of `TestAClientThatAThirdGatewayMayHaveIsNoWaiter`. A model that did not write that read it, and found it as strict. It noted that no test has two holders of which neither is the route's.

## The edge as HAProxy's replacement

The guide has the three translations, which a test gives to `--check`, and the table of differences. CI's three workloads each drain every gateway and cut its power: Socket.IO on two backends, Mosquitto with client certificates, and a WebSocket behind a path. Each passed once here.

The same model then tried one edge on loopback, with clients and backends of its own, and found nothing wrong. These trials had no agent, and so no moves.

| part | tried |
|---|---|
| choosing | 300 sources through two processes with their lists in different orders, and then with one backend fewer; weights; a backup |
| health | an HTTP check that fails and recovers; `retire` at 10 a second, which ended 20 of 40 in 2 s |
| HTTP | 15 requests that were pipelined, hidden in a body, framed in two ways or too long, or had a forged address or dots in their paths; bytes straight after an upgrade |
| TLS | ended and passed through on one port; no certificate, and an expired one; a revocation between a session and its resumption, in both versions; the PROXY header's names; two addresses on one port |
| limits | in all, for a source, and idleness |
| seeing it | one line for each of 12 connections; the counts of refusals and failed handshakes; expiry |
| `--check` | ten bad files, each refused with its cause; merge keys and a trailing `---` |
