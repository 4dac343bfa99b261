# A large drain swamped the message router

**Found by:** one drain of a million subscribers from a gateway of 63 workers. Those that had moved got nothing for 12 s, and those that had not waited a second or more.

## The cause

Each of the bench's clients has a topic of its own. A hub sent the router a request as soon as it had one, so each arrival was a `want`, and each departure a `drop`.
Each was a NATS message through TLS, with an answer, and the backbone's one router took them in turn. Nothing slowed the 252 hubs when it fell behind.

Arrivals wait for their answers, so they waited in that queue. Past 2 s of silence a hub breaks its link, and past 65,536 requests NATS drops some, which ends sessions.
A hub then asks again for every topic that it has, behind the requests of its own dead session. Published messages share the router's lock and its NATS, which is why the others waited too.

## How we knew

`BenchmarkDrain` in `fanout/backbone` has real hubs and a real backbone, and no clients' sockets. **Its first two forms found nothing.**
With buckets of 32 arriving at once, the hubs batched by chance. With the backbone in the same process, a busy backbone starved the hubs, which then batched too.
It took a backbone on a core of its own, as the bench and any real fleet have, and arrivals one at a time, as a worker took them up.

These are single runs, with the backbone on one core and 252 hubs on four. The lab of a million was not run again on the old code, so that this was its cause is an inference, from the same symptoms at the same number of hubs.

| | moves a second | worst stall, moved and unmoved | links broken | the hubs' CPU for a move |
|---|--:|---|--:|--:|
| before, buckets of 32, one process | 100,000 | 97 and 72 ms | | 34 µs, with the backbone's |
| before, one at a time, one process | 100,000 | 699 and 422 ms | | 52 µs, likewise |
| before, 600,000 | 40,000 | **14.4 and 12.4 s** | 72 | 54 µs |
| after, 600,000 | 40,000 | 633 and 611 ms | 0 | 39 µs |
| after, 1,000,000 | 100,000 | 512 and 357 ms | 0 | 18 µs |

The cost of a move now falls as the rate rises. The half second that is left is of a backbone whose one core is full, and also collects its garbage.

## The fix

A hub has one batch of requests on its way at a time, so the router's queue is no longer than its hubs are many, and a busy router gets larger batches. A drop waits for the next request, or for a message of its topic.
The poll every 500 ms still goes out unanswered, so that a lost request shows. Nothing on the wire has changed. The router also looks a topic up once for a request, not three times.

| option | why not |
|---|---|
| At most one request in 5 ms | 252 hubs could still send 50,000 a second, and every subscription would wait. Reasoned, not built |
| A longer queue at the router | It keeps the sessions, and the wait. Not built |
| The agent moves topics for whole buckets | The library knows nothing of topics, and a storm of new subscribers has the same shape |

We had guessed at a scan of a popular topic's subscribers for each arrival. There is one, but only for each answer, and a hub asks for such a topic once.

## The same collapse, after an outage

We then drained 400,000 in a lab of 252 workers on five cores, which its own clients filled. A minute in, the starved backbone was silent for 2 s, and every hub broke its link. They went on doing so until we stopped the run, 30 s later.
So we paused the benchmark's backbone for 3 s. Each hub then asks for all of its topics, which no window on requests can spread. One that waited 2 s in the queue gave up, left its request there, and added another.

| subscribers | before | after |
|--:|---|---|
| 1,000,000 | a worst stall of 5.8 s, with the pause; 253 new links | not run |
| 2,000,000 | **no recovery in the 90 s of the run;** over 5,000 new links | 11.8 s; 253 new links |

A hub now waits 10 s for a new session's first answer, and twice as long each time that this runs out. A router that has a queue speaks to every session twice a second, or hubs that it had served, and had no messages for, would give up on their polls.
It ends no session for silence meanwhile, since that one's requests may be in the queue. The price is that a router which goes silent just as a hub has found it costs that hub 10 s, not 2.

**Tests:** `fanout/asking_test.go` and `fanout/backbone/busy_internal_test.go`.
