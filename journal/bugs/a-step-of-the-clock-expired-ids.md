# A step of the log's clock could double a retry

**Found by:** a tester of stored data, as a lead by reading. It was never seen on a running log, whose host's clock we cannot set.

**Cause.** NATS forgets an ID by its time of day, and `Publish` counted its four minutes by the publisher's own clock. So a log that restarted an hour ahead would take a retry for a new message.

**Fix.** Each link notes the log's time. `Publish` also gives up once four minutes have passed by that.

**Test.** `TestNothingIsRetriedOnceAStepOfTheLogsClockMayHaveExpiredItsID`, which alters a link's reading.

**Cost.** A call fails that is in flight at the first new link after such a step. A caller's own retry across one, as of a GRIP `id`, may still make two messages.
