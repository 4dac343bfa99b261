# N17: a NATS of your own discarded young messages

**The problem.** Its stream had the ceiling as `max_bytes`. Publishers that passed it together made NATS discard, and a restart then forgot those IDs ([cause 4](cause-4-a-log-taken-on-trust.md)).
A router that started with a smaller retention did the same, with no crowd: `TestASmallerRetentionDiscardsNothingYoung`.

| option | |
|---|---|
| `DiscardNew` | 2.15.3 refuses before it proposes a message. 2.11.0 refuses on each replica as it stores, which fits the 76, 76 and 74 messages seen before. Every full log would take that path |
| **no `max_bytes`** | Chosen. Only routers discard, and by age. Both kinds of log now have the same settings |

**Costs.** An account that demands `max_bytes` is refused. Nothing is reserved, so a router asks instead whether each server's `max_file_store` and the account's limit are large enough; it cannot know what other streams will take.
A server that reaches its limit refuses messages, keeps the rest through a restart, and resumes once routers have discarded. That is tested on one server.
By reading, 2.11.0 also checks that limit on each replica as it stores, so its replicas can differ there; 2.15.3 does not.

**A wrong guess.** We hoped to delete the publishers' looks at the log's size. No ID depends on them any more, but they are what keeps a disk from filling.
The embedded log would need them with `DiscardNew` too, since it could refuse one message of a pipeline and take the next.
