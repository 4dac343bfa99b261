# N18: a retry confirmed by a copy from an earlier run

**The problem.** A page that says "I sync, and I have it" proves nothing about a copy that an earlier run wrote ([cause 4](cause-4-a-log-taken-on-trust.md)).
It is wider than its row said: a server that always syncs can be killed between a write and its sync.

**What NATS does,** by reading 2.15.3's `filestore.go`. A start syncs no messages. Nor does a repeated ID. The periodic sync takes only files that this run has written.
A write syncs the whole of the file that it goes to, and not the one before if it begins a new one. Files hold 4 to 8 MB.

| option | |
|---|---|
| fail every retry whose copy is older than the servers | Exact, but fails the ordinary retry across a restart. A caller that keeps trying is then delivered twice, after five minutes |
| the publisher remembers its first try | The retry may come from another process |
| wait 30 s | That is only when Linux begins to write, by default |
| **a header, and a new write** | Chosen |

A publisher sends only on answers under a second old, and says so in a header. If a majority has run since before the copy was written, its word is proof as before.
Otherwise a copy without the header fails, and one with it is confirmed once that majority has synced a new message, which has no topic.
Ages are compared, not times, so the publisher's clock need not agree with NATS's.

**Costs,** on a NATS of your own only, and not timed. 18 bytes a message; one more question after a second's silence; two for each repeated ID; and about one empty message for each process that retries across a restart.

**What is left** is in [what cannot be fixed](../reviews/what-cannot-be-fixed.md#n18-what-is-left-not-agreed). No test cuts power, or watches NATS's system calls.

## The retry now fails

The new write left a gap of one message for each file, and a failed call ranks below a loss. So the first option replaced it, and the header and the empty message are deleted ([the patch](../patches/N18-a-new-write.patch) brings them back).
The cost: a call that a restart of the majority catches fails, though its message is delivered. A caller that then takes a new ID is delivered twice, as after any failed call.
A restart of one member of three fails none, and the embedded log is not affected.
