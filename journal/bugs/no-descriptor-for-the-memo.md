# An agent with no descriptor left could publish nothing

**How it showed.** `TestRunningOutOfDescriptorsUnawaresLosesNothing/gw1_agent` failed every time, once handoffs had streams of their own. The drain never got as far as a handoff. It waited with `no_store`, and the log said `make a memo: too many open files`.

**The cause.** The test leaves the agent two descriptors. A probe of a target now opens a stream beside its call, which took the last. An agent pins its memo before it writes to the store, and each memo is a new map, which needs a descriptor for a moment.
So the weakness was old: an agent that had run out could not tell the store anything, not even of a handoff that had committed.

**The fix.** A daemon keeps its last memo open, and closes that just before it makes the next. Another goroutine could take the descriptor in between, and the write is then repeated as before. The test is unchanged.
