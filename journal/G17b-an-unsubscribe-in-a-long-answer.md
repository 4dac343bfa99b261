# G17b: a channel outlasted its `unsubscribe` in a long answer

**Found by:** a tester of [G17](G17-a-long-answer.md)'s fix.

**How it showed.** The backend answered `unsubscribe` and 9 MB, and then published. A slow client got that message. And with `--backend-calls 2`, idle clients kept ten requests open.

**Cause.** The channel's end was placed when the last part was read, which is up to the client. The turn was given back at the first part.

**Fix.** The place is the log's head when the first 4 MiB have arrived, wherever in the answer the order is. If over 1 MiB of updates makes the proxy stop holding them back, it first ends the channels whose `unsubscribe` it has read.
A long answer keeps its turn, for up to `--backend-timeout` like any other call.

**Tests.** `leave_linux_test.go`.

**What lost.** To obey the order with its own part. That is still late if it is at the answer's end, and it brings updates forward, past a snapshot that a later part may have.

**Cost.** One question to the log for each long answer. What a handler publishes after it has written 4 MiB counts as after its answer.
If the hold has ended early, an answer that subscribes again to a channel that was ended then closes its client with 1011. An order that has yet to be read cannot keep those updates back.
