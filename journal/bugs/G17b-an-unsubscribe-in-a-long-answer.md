# G17b: a channel outlasted its `unsubscribe` in a long answer

**Found by:** a tester of [G17](G17-a-long-answer.md)'s fix.

**How it showed.** The backend answered `unsubscribe` and 9 MB, and then published. A slow client got that message. And with `--backend-calls 2`, idle clients kept ten requests open.

**Cause.** The channel's end was placed when the last part was read, which is up to the client. The turn was given back at the first part.

**Fix.** The place is the log's head when the answer's last `unsubscribe` or close is read. If over 1 MiB of updates makes the proxy stop holding them back, it first ends the channels whose `unsubscribe` it has read.
A long answer keeps its turn, for up to `--backend-timeout` like any other call.

**Tests.** `leave_linux_test.go`.

**What lost.** To obey the order with its own part: that brings updates forward, past a snapshot that a later part may have.
To place it at the answer's start, which was built: a tester showed that it dropped what a handler published between 4 MiB and the order.

**Cost.** A question to the log for each long answer, and each such order. If the hold has ended early, an answer that subscribes again to a channel that was ended then closes its client with 1011.

**What is left.** An order far into the answer is read only as the client gets there. `TestASlowClientDoesNotPutOffAnUnsubscribeAtTheEndOfALongAnswer` is expected to fail.

**Fixed since,** by [one rule for every answer](../decisions/an-answers-place-in-the-log.md).
