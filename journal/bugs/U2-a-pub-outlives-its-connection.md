# U2: the judge took a late `PUB` for a repeat

**Found by:** a run of the reconnect comparison; the review of 10ca791 listed it from the record.

**How it showed.** A run of the paced reconnect, on a starved host, had 3 deliveries "repeated or out of order" ([targets-3.md](../measurements/targets-3.md)). No connection moves in that run.

**Cause.** A client that hung up forgot its `PUB`s in flight. The old gateway still sequences those, perhaps after the new one has answered `SUB`, and the protocol then owes the new connection
their `MSG`. The judge counted each as a repeat. That needs a `PUB` to be slower than a whole reconnect, which fits the host.

**What is proved.** The judge was wrong: `TestAPubThatOutlivesItsConnectionMayComeOnce` gives it such a history, and it failed. That these three were of that kind is inferred, since the run's lines were not kept.

**Fix.** Such a `MSG` may come once, in its connection's order, with a number that rises. Twice, or out of order, is still a repeat, and the test checks both. Only the reconnect comparisons hang up, so every other run is judged as before.

**Review.** That also excused the `MSG` of a `PUB` whose `PUBBED` had come before the hang-up, which is older than the new `SUB`. It is a repeat again (`TestAPubThatWasConfirmedDoesNotOutliveItsConnection`).
