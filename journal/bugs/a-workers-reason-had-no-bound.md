# A worker's reason had no bound

**How it showed.** A mock worker answered a drain with malformed frames, and one of them was merely large: a reason of 10 MB. Afterwards the agent's log had a line of 31 MB.
A worker that declined each of 60 sockets with 20 MB took its agent to 447 MB in 12 s, against 71 MB with 100 bytes, and left 20 MB in the log. Nobody was lost.

**The cause.** Only the Go library cut a reason to 512 bytes. The agent kept whatever came, for each socket, outside its user's quota. It also put that in a drain's progress, and in a vote, which other users' frozen clients wait for.
The Python worker sends the whole text of an exception. 0.2.0 has the same code.

**The fix.** The library's rule moved to `workerlink.Sendable`, and the agent applies it to each reason that it reads. The cut is copied, since a substring would keep the whole.
Ending the link instead would have punished a worker that kept to the reference, which gave no limit.

**The test** is `TestOnlyTheStartOfAWorkersReasonIsKept`.
