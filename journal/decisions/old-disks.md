# A store on an old disk

A member that has forgotten a write can elect one that never had it. We used to leave that to the operator. With a real copy
put back, and no vetting, all four cases of `TestAStoreOnAnOldDiskLosesNoWrite` fail. In two the store answers without a
write that it had acknowledged. In two etcd panics, as the leader commits beyond the end of the member's log.
The rules are in [store.md](../../docs/reference/store.md).

| option | why not, or why |
|---|---|
| Count starts, and have the peers remember the count | A copy that is taken while the member runs has the latest count. |
| Ask the peers for the last index that it acknowledged | Only the leader knows, and it may be the one that is down. We use it when there is a leader. |
| Always rejoin as a learner | Every restart would change the membership and take 5 s or more (12 s in one run), with no spare member meanwhile. It is no help when all restart. |
| **Have the others commit a write first** | Then a majority of them has everything, and what this one forgot is of no account. A follower's restart took 0.3 to 0.5 s, a leader's 3.9 s. |

**When all restart,** our first thought was that Raft is safe once every member is up. It is not: the two who lack a write can outvote
the one who has it. So they compare logs while stopped, and only a majority starts, with the best among them. Equals start in order
of name, or the two laggards would start together. Three took 4.2 s. These are single runs on a busy machine.

**When a peer is down,** nothing can be proved. A survivor sees the same whether the other two were off, or went on without it.
We weighed three answers.

- Wait for all. It is safe, but with one member dead, any restart of a second would stop the store, and burials with it.
- Go on, and have the fleet restore the contents. After a power cut to the whole fleet there would be nobody to remember them.
- Wait only if the files are a copy. That misses a snapshot of the device, in a case where no majority with its data runs anyway.

We chose the last, with `--wait-for-all` for those who have such snapshots. That lost writes, and [waiting is now the default](../bugs/L10-waiting-for-all.md).

One cost is new. A member that restarts while the other two are up, but cut from each other, waited for that cut to heal, until [H9](../bugs/H9-store-hangs.md).
