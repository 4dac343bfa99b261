# The agent's bounds

After [M1](../bugs/M1-a-full-map-ended-the-agent.md) we read every writer of the agent's bounded tables, and every effect whose failure ends it. This is from reading, except where a test is named.
It leaves out the front, the library and the edge.

## Maps that the agent writes

A failed write to any of the first eight ends the agent, so room is asked for first.

| map | size | filled by | when it is full | test |
|---|---|---|---|---|
| `flows` | 2^19 | stragglers, here and elsewhere | every writer asks `hasRoom`: a handoff is refused or aborted, a cession and a list wait, a moved handshake waits for its client's next answer, and a latecomer stays fenced | `budget_routes_test.go`, `TestFullMaps`, `TestTinyMaps` |
| `ended` | 2^20 | TIME_WAITs that came with buckets or lists | the core counts them, drops the rest, and the gate resets no unknown tuple for two minutes | `TestConnectionsThatHaveEndedKeepNoBucketFromMoving` |
| `reserved` | 2^18 | handshakes that a drain or a contest waits for | the core counts them, and reserves no more | |
| `moved_openings` | 2^17 | handshakes that moved, for 130 s after | both sides ask for room, and the handshake stays. A target took several for one flow without asking, and now refuses | `TestATargetRefusesMoreHandshakesThanItsGateCanKeep` |
| `undecided` | 2^19 | one list at a time | a list that large has no room in `flows`, and is not taken | |
| `holders`, `awaited` | 2^20 | one entry for each bucket | no fleet has more buckets | |
| `destroyed` | 2^17 | sockets that the agent ended, and commits | the older half is forgotten | |
| `taken` | 2^17 | tuples that left a bucket which awaits latecomers | no latecomer of that bucket may finish | |
| `records` | 4,096 | handoffs, transfers and cessions | `takeSlot` fails, and the work is refused or tried again | |
| `spent_cookies` | 2^22 | connections that moved within two minutes of a SYN cookie | that connection's dump fails, and it stays | |
| `members` | 2^13 | the fleet's addresses | an error is logged, and that member's packets are dropped | |
| the lease's fronts | 64 | the fleet's fronts | an error is logged, and that front is not asked | |
| `ports`, `listed_ports`, `watched_ports` | 2^16 | one entry for each port | there are no more ports | |
| `kept_resets` | 2^16 | resets for a dead gateway's clients | the agent waits 2 s, and then keeps the client as a waiter | |

## Maps that the gate writes

None of these can end the agent.

| map | size | filled by | when it is full |
|---|---|---|---|
| `handshakes` | 2 MiB | SYN-ACKs, between two events of the loop | a word says so, and the agent lists the kernel's sockets |
| `waiting_for` | 2^20 | clients that send to a quiet bucket | that client is reset when it next sends |
| `strays` | 2^14 | resets that await a reading of the store | the last reading has to do |
| `acknowledged`, `reset_openings` | 2^12 | answers to moved handshakes | the oldest is lost |
| `kept_probes` | 2^13 | window probes while the lease has lapsed | the oldest is lost |
| `held_tries` | 2^14 | segments that a handoff holds | no copy is kept, so if the agent dies, the client must send again |
| `unclosed` | 2^18 | sockets of servers that have no beacon | a word says that some are not noted |
| `signs`, `last_signs` | 2^13, 2^14 | holders that are seen serving | they have more places than a fleet has gateways |
| `last_sent` | 2^16 | sockets that close first | the oldest goes, and the agent asks its TIME_WAIT instead |
| `openings`, `moved_by_client` | 2^14, 2^15 | handshakes | the oldest goes, and cannot move, or its reset is not noted |
| `last_acks`, `direct`, `refusing`, `copied_flows`, `scores`, `witnesses` | 2^10 to 2^14 | recent flows or ports | the oldest goes |

## Queues and budgets of the process

[Overload](../../docs/reference/overload.md) lists those that have a bound: descriptors, snapshots, messages, the inbox, held packets, handshakes, reports and links. Each refuses, waits or drops what will be sent again. These are the others.

| what | filled by | bound |
|---|---|---|
| closed sockets that await a look | clients that come and go | none, but sweeps speed up ([M3](../bugs/M3-sweeps-fell-behind.md)) |
| the gateway's own TIME_WAITs | servers that close first | two minutes' worth. A handoff weighs them ([M4](../bugs/M4-ended-connections-lengthened-the-freeze.md)) |
| questions to a holder | a successor, once a second for each bucket | 4,096 flows between two ticks, and the rest are ignored |
| buckets that are owed | a gateway's return | 30 s from the last that went back ([M5](../bugs/M5-giving-back-ran-out-of-time.md)) |
| the copy of the routes | every write to `flows` or to a bucket | it is written afresh when it has doubled, which holds the loop for as long as reading the map takes. A full disk removes it, with a warning |

## Other effects that end the agent

| effect | fails when | verdict |
|---|---|---|
| reading whether the kernel has sent cookies, after lost notes | the agent has no descriptor, as in a flood | **It ended the agent.** It now assumes that there were cookies (`TestAFloodDoesNotEndAnAgentThatIsOutOfDescriptors`). |
| looking for a socket, or destroying one | netlink fails | It needs no new descriptor. Left as it is. |
| listing the sockets | 16 dumps in a row may each have skipped one | Left. A list that may lack a socket would lose its client, and a new agent lists again. |
| any write to a map | the kernel has no memory | Left. A new agent starts from what the gate holds. |

The copy of the routes is written before the gate. So the one that M1's crash left has one route more than a map holds. If the gate's pins are removed before any agent of this build has started, it cannot be restored. We left that.
