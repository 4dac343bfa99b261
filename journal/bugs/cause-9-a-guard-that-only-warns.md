# A missing guard only warned (S8, W3c)

**The problem.** Two guards need something of the host, and without it the agent logged a warning and went on.
Without programs on a cgroup, a worker could bind its frozen socket to another user's port ([S8](S8-repair-mode.md)).
Without a copy of the firewall's rules that outlives the agent, a reload cut clients off ([W3c](W3-firewall-reload.md)).

## Binds

| option | why, or why not |
|---|---|
| refuse to start without cgroup v2, and compare each worker's `/proc/PID/cgroup` | The programs go by the cgroup in which the *socket* was made, so a process's own says nothing. And a fleet whose workers are root's needs no guard. |
| tell a frozen socket by `SO_REUSEADDR`, which reads 2 in repair mode, so that one set of programs serves a whole host | Only the program before the bind can read it, and that one runs before the socket's lock is taken. The race is the one that was lost 119 times in 500. |
| **ask the kernel** (chosen) | Mark the socket, and bind it to an address that no TCP socket can have. The programs are asked first, so `EPERM` proves the guard, and any other answer binds nothing. |

The agent asks for each listener at its `Hello`, so that a worker is refused at once and told why. It asks again for each socket that is lent, since a user may have a second listener elsewhere.
It asks for a socket of its own as it starts, since those that it rebuilds are of its cgroup. Root is not asked.
Nor can an MPTCP listener be, which refuses a second bind by itself; the first version refused such workers, and a test caught it.

**The cost** is one `bind` for each socket that moves, which has not been timed. A worker that is not root's is refused on a host with no cgroup v2, and on a lab if `ip netns exec` started it.

**A wrong guess:** that only odd hosts had such workers. Our own tests did, wherever one made a listener in its own process. And the test of the units' privileges had never had the guard:
its agent could not follow the lab's link to its cgroup, warned, and passed.

`--only-service-users` is now the default, as it was in the package's unit. That keeps whoever can merely log in from being a worker, and so from [holding a socket's lock](S7-lingering-close.md).

## The firewall

An agent now refuses to start if the kernel has nftables, and there is neither a legacy `raw` table nor a socket that somebody keeps. A gate that is running is left as it is.
A lock that is only taken is no reason to refuse: all of a lab's agents share one, and the next try is a second later.

Deleting the held table, and needing the legacy one, would have removed about 170 lines. It would also refuse every kernel that is built without legacy iptables.

**A limit remains** on such kernels: `nft` refuses a ruleset that was saved as JSON, unless `relay-held` is left out. [The earlier entry](W3-firewall-reload.md) has the argument and the attempts.
A flush spares only a table that has an owner, and the kernel refuses any file that names one. The refusal is loud, and it loses no client.

## The second reading

By a model that wrote none of this.

| tests | verdict |
|---|---|
| `listenAs`, the MPTCP listener, the echo's replacement, `confine.sh` | Only where the socket is made has changed. As strict, and the confined agent now has its guard |
| `TestAWorkerThatSharesItsPort...` | Stricter: it may no longer fail before Linux 6.6 |
| `TestAReshapedSocket...` | It showed the kernel with no guard, which no worker but root's can now reach. The refusal is tested on a fleet, and the guard in `TestALentSocketCannotKeepAListenerOffItsPort` |
| `TestTheHeldTableOutlives...` | Such an agent is refused. Its replacement tests `Secure`, and not that the agent calls it |
| `TestARulesetSavedAsJSON...` | It now asserts a limit. Agreed that it is one: only an owned table survives a flush, no file may name one, and the refusal leaves the running rules as they were |

`relay doctor` told of neither refusal. It now has the check `cgroup`, and `firewall` fails with neither legacy iptables nor the socket's unit (`TestWhatTheAgentWouldRefuse`).
It cannot know where a worker will be started, or as whom. Nor does it try iptables' lock as the agent's user.
