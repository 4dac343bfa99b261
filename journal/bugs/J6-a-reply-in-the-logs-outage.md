# J6: a reply overtook publications while the log was away

**Found by:** a tester, a model, on the real programs. [The decision](../decisions/an-answers-place-in-the-log.md) had accepted it as a cost.

**How it showed:** A proxy was cut off from the log for 8 s. A client's reply came before a publication that had got 200 before the client asked.

**Cause:** After 4 s of silence a reply went ahead with no place, so that an outage of the log would not stop calls.

**Fix:** It waits in the queue of replies until the log answers, also across a move. A long answer, or one that also subscribes, waits for the log as an `unsubscribe` does.

| option | outcome |
|---|---|
| Close the client with 1011 | Every subscriber that speaks in an outage would reconnect, into the same outage |
| Have the handler wait | Its client's next messages would not reach the backend |
| **Queue the reply with no place** | Chosen. Only what cannot be queued closes its client, after `--backend-timeout` |

The saved state has one new field, beside the latest place that was known. An older proxy ignores the field, and goes ahead as it always did.

**Tests:** `TestAReplyWaitsForTheLogThoughItMoves`, and `TestRepliesThatOverfillTheQueueInTheLogsOutageCloseTheirClient`.

**Cost:** A client that has channels gets no replies while the log is away. One that has none is not affected.
