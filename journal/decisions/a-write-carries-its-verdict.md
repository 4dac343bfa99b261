# A write carries what it was judged by

**The problem.** The store's door judges a write by its member's own copy. That may lag, and raft may hold the write for 7 s more. So [a revoked operator's writes landed](../bugs/Z2-a-verdict-outlived-its-rules.md).
The door also had three paths for a write, and [one ignored an error](../bugs/Z1-a-failed-read-opened-the-door.md).

| option | for | against |
|---|---|---|
| Catch up before each write | Three lines | A round trip to a majority for each handoff's write, and a record can still change between the verdict and the write |
| etcd's own permissions, which it checks as it applies | Exact | They know ranges of keys, and the rules are about values |
| One key that changes with the rules | One condition | The last release's commands do not write it. The members' stamp would do, but it changes so often that writes would keep being repeated |
| A condition on all the revocations | It needs no new key | Every member would read them all for every write, and they are never deleted |
| **Conditions on just what the door read** | Exact, and most writes read nothing but the caller's own revocations, of which there are none | A loop, and a nested transaction |

The door reads at one revision, and notes each key and range. It nests the caller's transaction in one with those conditions, and judges it again if they fail.
A branch that is not allowed is emptied, and the caller is refused only if that branch was taken. This replaced the trial transaction, and the separate path that noted a doubt.

**What could go round for ever.** Whether a gateway lives takes every gateway's record, and in a roll one is always changing. So that read relies only on there being no new key, and on the one record that it found.

**A wrong guess.** The caller's first branch was at first kept unnested, in the belief that etcd counts no nested put against its quota. This version does.

**Cost.** On one busy core and with no fsync, a small write takes 93 to 109 µs through the door, and 77 to 82 µs with only the look at the stamp that it had before. That is three runs of 5,000.
A read looks at the stamp twice, which adds 9 µs. A refused write now goes through the log.
