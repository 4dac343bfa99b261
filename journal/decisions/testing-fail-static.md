# Testing that Relay fails static

**The problem.** Every fault test passed while a 6 s cut of three gateways reset all their clients. The tests expected that: chaos counted any
cut over 4.5 s as a death, no fault lasted over 10 s, and every client talked, which kept each lease alive. That judge was last whole in `5935cf4`.

All runs were on one 32-core host that other work kept at a load average of 30 to 500.

## Faults that the lab lacked

| to step a node's clock | |
|---|---|
| a time namespace | shifts only the monotonic clocks |
| `LD_PRELOAD` | Go does not go through libc |
| a hook in the daemons | not built: it would test the hook, and miss etcd and crypto/tls |
| **aim the runtime's vDSO pointer at 19 bytes of our own** | chosen: it works on the shipped programs as they run. amd64 only |

A filter names what may pass, so it also drops any traffic that Relay invents later.

## The table, from outside

Before the redesign 49 of the first 61 cases failed. With the gate's check of its proof taken out, the test of a stale front fails by a reset.

They found that `relay status` said only "context deadline exceeded" when certificates had expired, and that nothing noticed a firewall between
agents, or a wrong clock, until a drain ran (`ee47486`, `a5f4196`). The older tests found that a dead incarnation could rejoin a wiped store (`9982e39`).

**With `-hold 5m`,** at `6d01697`, 58 of 62 cases passed. New clients were served after 6.6 to 7.8 s. A timer's first reset came 7.1 to 8.3 s after the grace period.

- Three failed while the host's kernel was locked up, and passed at `082d5f9`. That lock-up was Relay's: a stamp to a host's own front kept its mark,
  so its echo became a stamp again, 1.4 million times a second (`5e9dbc6`). Two cases *passed* it with waits of 59 s, so a wait of 10 s now fails.
- One failed again, five times of five at holds of 130 s and more. A successor whose agent had restarted gave back only the buckets that had connections.
  No client noticed. It asks a past owner only about the buckets that the store names it for, so the past owner now asks for the rest. It then passed twice of two at 130 s.

They also missed five defects that an audit then found, among them a one-way filter and a shut window that had moved (`00e431d`).

## Chaos's judge

A cut is a death only if it outlasted the grace period and the gateway came back as a new incarnation. No reset may come before the proof.

Whether a lost client's packet was owed a reset is harder, since nearly any fault can now delay one.

| | |
|---|---|
| excuse a packet while any node has a fault | with three at once, that excuses nearly all |
| model what each fault holds up | not built: a second copy of failover, which would drift |
| read the gates as each fault is mended | tried in `335b44a`. It missed states that came and went, and excused a whole fault for its last moment |
| **read the gates twice a second; and check a fleet with no fault after every 25** | chosen. It trusts the gates, but only while some fault is in force |

We guessed that 6 minutes of patience would leave no timeouts to excuse. But Linux sends its last SYN at 67 s, whatever the patience. Such a client is now judged by its own packets.

## Campaigns

Each was seeds 21 to 25, side by side: `--faults 200 --connections 300 --churn 10`. A first try was lost to the lock-up, with no verdict.

| at | handoffs | seeds that passed | complaints |
|---|---|---|---|
| `5e9dbc6` | 190,776 | 1 | 14 lost clients had a try unanswered; 21 never connected |
| `082d5f9` | 148,273 | 2 | 8 had a try unanswered; **2 live connections were reset**; a reset 86 s after a FIN; one seed delivered 48% of its load |
| `f5bfc68` | 181,013 | 4 | 7 had a try unanswered; the one that we read had reached a gateway 5 s after its power was cut and restored |

No run had a wrong byte or a second sender.

- A packet that a handoff had held drew no reset, since the bucket was not yet Local. That was Relay's, and is fixed (`f102738`).
- The other unanswered tries that we traced fell while a wiped store waited for a missing gateway, or before a death by the timer could be recorded. The judge now knows both. Not all were traced.
- **The two resets were Relay's.** Their gateway's link was shaped to 1.2 Mbit/s, for 9 s because the busy host was slow to lift it. With that fault held for
  10 s, 8 faults reset 30 clients under moves, and none without. Relay's own traffic goes first, and there it left some clients no packet at all.
  Linux ends a connection that has been refused by its own queue for 7.5 s. Resting between handoffs would slow every drain of a full link, and would not cover follow-ups or the store, so
  it was not built. The gate now gives a refused segment's second try the same priority. Those 8 faults then reset nobody, in 5,623 handoffs.
- Not explained: two IPv6 dials failed with "network is unreachable" as a rack booted. And once, in `TestEveryKindOfFaultOnce`, a moved connection that both sides had closed
  drew a reset 0.5 ms after its FIN. 18,637 connections that were not being moved drew none.

Chaos still passes with the source's fence deleted (25 faults, 6,660 handoffs). The simulation and `make mutate` guard that.

## Three failures, traced afterwards

- **Unanswered tries.** A gate counts the first packet from each node since it booted as a leap of its clock, and resets nobody until the next reading of the store.
  The judge knew only of the reading. Both failures fell at a gateway that had booted, just as new senders reached it. Their gates were not recorded, but
  two more runs of `TestEveryKindOfFaultOnce` showed such leaps at that point of its schedule. The judge now samples them (`735381f`).
- **A reset in answer to a handshake's last ACK,** in both of those runs, once the `queue` fault lasted 10 s. The SYN-ACK had waited 2.2 s in the queue, the queue had refused
  its repeat, and Linux forgets the request at that. It needs no move. Priority would not help in a plain FIFO, so the gate redirects a SYN-ACK to its own link, which hides its fate from TCP.
- **The reset after a FIN is still open.** Plain Linux sends the same one if the server's FIN overtakes its ACK of the client's FIN: the client acknowledges both, and the
  second finds no socket. We made that happen without Relay, but did not see that it was the cause. 85,757 connections and 211,290 handoffs drew none. The judge still reports it.
