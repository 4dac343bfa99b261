# A scope and a barrier

## The problem

A follow-up was a second protocol inside the first, by 45 tests of one flag. "Ask the workers and wait" was written four times in the core and
twice in the agent, once with a sleep. Groups and cheaper handoffs would have had to be fitted to each.

## What was done

- `scope` lists all that differs between a handoff of buckets and one of stragglers, in the order that it happens. Each has a file.
- A `barrier` is one poll of some workers. The end of a drain, a transfer's outcome, forgotten handshakes, fitness and the dry run all use it.
  The agent waits with `mailbox.await`, which the loop tries after each turn.
- The methods that keep the ledger and the gate in step are the ledger's, and cannot reach a handoff.

## Wrong guesses

- I expected three methods (hold, undo, finish) and a smaller package. There are sixteen, because the two kinds really do differ at that
  many points, and the package grew by 188 lines. The gain is in reading.
- A target waited for the store "if it is no follow-up". I made that "for each of its claims". But a target that a new agent finds after its routes
  were made permanent has no claims to show, and acknowledged at once. The transcripts and unit tests passed; 4 of 5,000 schedules lost a bucket.
  The first fix covered only a record that was active, and a mutation that is listed as redundant showed that.
