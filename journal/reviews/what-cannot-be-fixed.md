# What cannot be fixed: a second reading

A bug may become a limit only if the journal shows that no fix is possible, and somebody who did not write that argument agrees.
These verdicts are a model's second reading. It wrote none of the arguments. It looked for a fix to each by reading, and built none.

| bug | is a fix shown to be impossible? | so it is |
|---|---|---|
| [X13](../bugs/X13-between-vote-and-commit.md) | yes | a limit |
| [L3](../bugs/L3-log-goes-back.md) | yes, for a log on one host that may restart without ending its subscribers | a limit |
| [K14](../bugs/cause-8-death-by-timer.md), what is left | yes, while a timer declares death. The figure of 3% is no bound | a limit |
| [W3c](../bugs/cause-9-a-guard-that-only-warns.md), the ruleset saved as JSON | yes, on today's kernels | a limit |
| [K27b](../bugs/K27-another-program-first.md) | only against a program that means to get past | a limit against that; since fixed for any other |
| [S7b](../bugs/S7-lingering-close.md) | no | still a known issue |

## X13: agreed

The two runs differ only in what a dead host did after its last message. No survivor can see that, and a read may have effects outside the fleet.

We tried letting the target serve only once the source or the store has noted that it will. That note is then the commit, and the target can die just after sending it.
Replaying the connection on the source would need an application whose effects can be undone, which Relay cannot ask for.

## L3: agreed, on a condition

The disk, the host and every process that is left are the same in both histories, so no rule tells them apart.

But one rule is safe in both: end every subscriber whenever the log starts on a host that has forgotten it. Nearly that was built and undone, because a restart that loses nothing is promised to close nobody.
So this is a choice between two promises. And that rule would still miss a snapshot that includes the host's memory.

We tried ending only the subscribers that were cut off. A proxy cannot know that it was: a cut and the log's power loss are the same silence.
A mark in the fleet's store is exact only if it is written before each message is confirmed. That is a second host, which `--replicas 3` already gives.

## K14: agreed, but not for the figure

If every client has vanished, or its path passes on nothing that depends on what the gateway sent, then a live gateway and a dead one look alike. Any timer buries both, and with no timer no crash is noticed.

The argument does not cover a path that loses 10% of its packets, or half. Its answers still depend on the challenge, and a tally with wider steps and more rounds could read them.
That would move the threshold and close nothing, so the limit stands. But 3% describes today's code, and `TestAClientWithoutSACKIsAWitnessThoughHalfOfItsACKsAreLost` should stay as an expected failure.

## W3c's JSON: agreed

With no legacy table, the rules must be in nftables. To outlive a flush their table needs an owner, every listing includes it, and the kernel refuses a file that writes to it.

| we tried | why it fails |
|---|---|
| the flag `persist`, of Linux 6.9 | The table outlives its owner, but a flush then takes it. |
| a new name every few seconds, so that a saved file names a table that has gone | A file that is saved and loaded at once is still refused, and so is one that is saved while the agent is stopped. Every tool that watches the ruleset would see the changes. |
| no held table, and the rules put back after a flush | That is W3 again: clients are reset. |
| refuse such kernels | That only narrows the promise. |

## K27b: not agreed, as the row has it

Whoever may load a program on the link may also take any fence away, so nothing stops a program that means to get past.

But the row is about one that merely goes first and passes packets on. The entry itself names a fix for that, and rejects it for its cost, by reading: **a second fence in netfilter**, through iptables' `bpf` match, reading the gate's maps.
It runs before any of the link's programs, belongs to one network namespace, and sees SYN-ACKs. So it has neither fault of the fences on the cgroup that were tried.
It would need that match in the kernel, and add work to every segment. Whether its drops would lengthen a freeze has not been measured.

That may well be too dear for so rare a fault. It is a trade-off, and no proof.

## S7b: not agreed

Its entry says "neither is shown to be impossible", and names the fixes. We found nothing against them.

- **The exit.** Make every call that takes a socket's lock in a process for that user, which holds none of the agent's other descriptors. It must be outside the agent's cgroup, or systemd waits for it all the same.
- **The lookups before Linux 6.9.** Use eBPF and `/proc/net/tcp` in place of `sock_diag`.

Both are large, and only a hostile worker sets the bug off. `--only-service-users`, now the default, makes that rarer.

## N18, what is left: not agreed

This argument is by the model that wrote [the fix](../bugs/N18-a-copy-from-an-earlier-run.md).

A confirmed retry can still be lost if all of these happen, on a single server or on enough members.

1. The copy was left unsynced, though its publisher had just seen a majority sync. The server was killed between the write and the sync, or a member that does not sync wrote it.
2. NATS began a new file before its next synced write.
3. Power fails before the kernel writes the old file.

A server that was killed just before its sync and one that was killed just after have the same files to read, and so give the same answer to every question.
Any rule that confirms that copy in the second, which is the ordinary retry, confirms it in the first. So one must fail ordinary retries, or have the copy written again.

| to have it written again | why not |
|---|---|
| ask NATS to sync | We found no such request |
| delete the copy, and publish it anew | Subscribers that have had it get it twice |
| erase a neighbour, which rewrites its file | It needs a spare message in each file, whose bounds no page shows. The gap would end subscribers that are behind it |
| a second copy under another ID, from which readers fill the hole | The first ID goes with the first copy, so a third try is stored as new. Readers would have to know repeats themselves |

The last is not impossible: it is another format of the log, in which NATS no longer knows the repeats. So the claim is only that no fix exists while it does, and while ordinary retries succeed.
An operator closes it by running `sync` before each start. The embedded log syncs its own files then.

**The second reader, a model, does not agree.** The argument itself names two fixes, so this is a known issue again. Its test fills a file of a real NATS, and sees the retry confirmed by a write to the next.
The first was then [built](../bugs/N18-a-copy-from-an-earlier-run.md#the-retry-now-fails), which closed it.

## W69c: a host on which no agent can run

This argument is by the model that wrote [the fix](../bugs/W69-a-typo-and-a-reboot.md). A second model, which wrote none of it, agrees, with one correction: a masked unit is not beyond a fix, since
`relay-revive` could run the program itself. But masking is root's order that it must not run, and Relay should obey that. That reader also rebooted a systemd guest, once, whose agent had been stopped
and whose `relay.yaml` and `cert.pem` were spoiled. It lost no client.

Only a process on the host can read a socket's state, and only one with the fleet's certificate is believed by a target. A shutdown now has both whenever an agent has reached the store in this boot, which it must have to own a bucket.
What remains is that root has taken one away: masked the agent's unit, removed or replaced its program, or deleted the copy in `/run` and spoiled the files too; or the certificate has expired, and there is no good new one.
A second copy of the program or the key could be taken away as well. To accept a peer with no valid certificate would let any host take connections. And systemd gives a unit no way to call a shutdown off.

So `relay host drain` tries for as long as it is allowed while the kernel has clients, and then fails, saying that the host is not drained and why. With no usable settings at all it fails at once, and names the mistake.

## K19, what is left: not shown to be a limit

This is the argument of the model that wrote [the fix](../decisions/handshakes-move.md). A drain must end though a client says no more, and a cut looks the same. So a handshake either moves or is given up.

**TCP in a flood.** To finish a handshake, an owner needs its numbers or the secret that made its cookie. Linux neither exports nor sets that secret. The numbers take memory for each SYN, and a sender chooses how many there are.
So some flood overflows any table, and nothing tells its SYNs from the real one. Larger tables would move today's bounds, and close nothing.
One design escapes that: the gate makes its own cookies with the fleet's key, and the agent makes every such socket. But then no client connects in a flood without an agent,
and after a death the heir cannot know that a cookie was used, so it would execute a first request twice. That trades a reset for a wrong answer.

**TLS.** `crypto/tls` cannot save half a handshake. It could be replayed on the target, from the client's bytes and the source's random numbers and signature, but only if both have the same
certificate, ticket keys, callbacks and version of Go, and a drain is how those are changed. Only a TLS server of Relay's own would do. So this half is not shown to be impossible, only to cost that.

**A second model read this, and did not agree to call either half a limit.** For TLS nothing impossible is claimed. For TCP it agrees that some flood's handshakes cannot *move*.
But they need not be given up either: a cookie expires in two minutes, and a drain could wait that long, for no new SYN reaches a bucket that has left. The 10 s are a choice between a reset and a slow drain. K19 stays a known issue.

## An open port's client that has reset: not agreed (L35d)

This verdict and the next are by a model that wrote neither the code nor the arguments.

[The argument](../bugs/cause-1-connections-that-have-ended.md) was that nothing can see such a socket, and that its input is as good as in the server's own buffers. But the server has not read it, and the client saw it acknowledged.
On a lab, a drain exited 0, and the server then read one more byte. For a worker, the same bytes count as lost.

And it is only `sock_diag` that cannot see it. On loopback, `ss` listed nothing, while `/proc/PID/fd` still had the socket, and its descriptor gave the port and 5 unread bytes.
So a drain could end by walking the descriptors, with an eBPF iterator or `pidfd_getfd`. We did not build that. It costs a walk and perhaps a privilege, which is a trade-off, and no proof.

**[One fix](../patches/open-port-iterator.patch) was then written, and could not be run.** The gate leaves a note in the storage of each socket on an open port, and a drain ends by counting the notes with an `iter/bpf_sk_storage_map` program.
The gate loaded. The iterator did not: the test host answered `EPERM`, with no verifier log, to root with `CAP_BPF`, `CAP_PERFMON` and `CAP_SYS_ADMIN`. We did not learn why.
A drain that cannot count must fail, so on such a host every drain with an open port would. It would also wait for the close, and not only for the read. L35d was later [closed without an iterator](../bugs/L35d-open-ports-sockets.md).

These were thought through, and not built:

- *An iterator over descriptors.* It could tell what is unread, but only a program that declares a GPL-compatible licence may read the kernel's structures. Relay's declare none.
- *`/proc/PID/fd` and `pidfd_getfd`.* The agent would need `CAP_SYS_PTRACE`, and so could read any process.
- *A map that the gate fills and `cgroup/sock_release` empties.* That hook misses a socket that nobody accepted, or one outside the cgroup, and its entry would hold up every later drain.

## A dry run that names what a drain would end: agreed in part (S10d)

**A limit, for a stream or for a server that waits on `Draining`.** What the application does on hearing of a drain is its own code. Two that differ only in that look alike until they are told, and telling them ends requests, which a dry run must not do.

**A bug, for an idle HTTP/2 connection under `WithGoAway`.** There it is `relayhttp` that sends the GOAWAY, and it knows that beforehand. It could report such a connection as it does one of HTTP/1: in the way only while a request lasts.
On a lab the dry run exited 1, and advised ending the connection at a drain, which the server already did. The drain then succeeded. This errs on the safe side.
