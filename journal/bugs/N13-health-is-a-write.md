# N13: a store that answers reads, and takes no writes

**The problem.** Under etcd's NOSPACE alarm every drain failed after 20 s with "the store did not answer", while `doctor`, `status` and the metrics were content. They all read. Nothing ever cleared the alarm.

**The fix.** All of them now try a write. It is a transaction whose condition is false, with a put in the branch that is not taken. etcd sends that through Raft and charges it to the quota, but no revision comes of it, so `doctor` still changes nothing and no watch wakes.
A daemon tries every 5 s. `relay store` defragments a file that is over three quarters of the quota, and clears the alarm if it is then under.

| option | verdict |
|---|---|
| list the alarms | Misses every other reason, such as a disk that hangs |
| fail `/readyz` or `/healthz` | A balancer would drop every node, or a supervisor restart them, for a store that no packet needs. They add a line |
| a second metric | The alert that people already have would stay silent |
| defragment only if `SizeInUse` shows room | Built first, and its test failed. That figure changes at a commit, and under the alarm there is none |

**Cost.** One entry in the store's log for each daemon with metrics, every 5 s: 200 a second for 1,000 daemons. It was not measured at that size.
