# The lab's machines and fabric

The lab must hold 540 nodes, take commands from any namespace, and leave nothing behind however it dies.

## No mounts

The usual way is a bind mount in `/run/netns` for each node, and a mounted bpffs. But `ip netns exec` runs its command
in a mount namespace of its own, whose mounts never reach the host. A `restart` run from there would make a node that
nobody else could see. These options were weighed; only the last was built.

- Enter the mount namespace in which `up` ran. That fails if `up` itself ran under `ip netns exec`.
- One supervisor for each lab, with an RPC for every command. It is more code, and `down` still needs a second way
  for when the supervisor has died.
- One idle process for each node, which holds the namespace and a detached bpffs as descriptors. Links lead to them
  through `/proc`, which is the same everywhere. Power loss is then only killing processes: the pinned maps go with the
  last descriptor, and there is no mount to forget.

## No pid files

A pid file can be stale, and there is a gap between forking and writing it. Instead a process is the lab's if it is in a
node's namespace and has the node's mark in its environment, and it is signalled through a pidfd after a second look.
Two details: in the middle of `execve` a process has no environment, so the look is retried; and Go's main thread must
never enter a namespace, since `/proc` would then place the whole process there.

`kill` and `down` took up to 2 s, against 27 ms for `pause`. They wait for init to reap the dead, and the test host's
does so only that often. The wait stays, since a zombie passes `kill -0`, but it comes after the fault has had its effect.

## Cuts

Policy rules can drop by incoming link and destination, but a client's packets reach a gateway inside a front's tunnel,
where no rule can look. So one small BPF program on each of the router's links looks up (from, to) in a map, and again
with the inner packet's client. A cut is a write to the map, and survives either side's reboot for free. Cutting one
node from 542 others took 16 ms, the command's start included.

## Order

veth hands a packet to the sending CPU's backlog, so I expected a sender that changes CPU to reorder its own flow, and
to need RPS. It did not happen. With 32 senders that each moved to another CPU every 4 packets, on a host with a load
average of 56, none of 640,000 packets was overtaken or lost. The backlog is run before the send returns. RPS stays
off. This does not cover a host so overloaded that the backlog is left to `ksoftirqd`.

    go test ./internal/lab/fabric -run '^$' -bench Order -benchtime 1x

ECMP uses hash policy 3 with the 5-tuple. Policy 1 reuses the hash that a packet brings from its socket, which no real
router sees and which changes on retransmission (read in the kernel's source, not measured).

## Speed

Linux 7.3, 32 cores shared with other work; one run each.

| lab | `up` | `status` | `down` |
|---|---|---|---|
| 500 gateways, 40 fronts, `--workers 1`, with stand-ins for the daemons and workers | 6.4 s | 0.16 s | 3.8 s |
| the same, with the real programs | 26 s | 0.22 s | 37 s |

The real fleet took 17 GB. While it went down, the host's load average passed 600. Why `down` is so much slower with the
real programs has not been looked into.
