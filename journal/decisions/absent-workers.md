# A worker that is alive and has no link

Two bugs had one cause: an agent could not tell a worker that had ended from one that was paused, so it used timers.

- The outcome of a restart was kept for a minute. A worker that came back later was told to serve its copy of the socket. If the other
  worker had finished with it, a request was served twice.
- A drain waited a second for a lost link. A connection that both ends have closed is in none of the kernel's tables, though its
  worker may not have read it. The drain said that the host could go.

`test/crash/worker_test.go` shows both on real sockets, and failed on both before the change. At first it sometimes passed
without the fix. The paused worker was in the test's process group, which the kernel wakes when its shell exits. It now has its own session.

## How to know that a worker exists

- *Remember each link's process ID with the gate.* No change to the protocol. But a process outlives a listener that it closes while
  the agent is down, and would block drains for good. It misses a worker that never linked, and fails across PID namespaces.
- *Read `/proc/PID/fd`.* Exact, but the agent would need `CAP_SYS_PTRACE`.
- *Hand each worker a locked file.* The kernel knows when it is gone. It takes a new message and a descriptor on every link, still misses a
  worker that never linked, and fails silently if the directory is cleared.
- *A Unix socket with an abstract name.* Chosen, and called a beacon. It is one `bind` in the worker and one field in `Hello`. The agent
  keeps nothing: the absent are the beacons in `/proc/net/unix` less those of its links.

The price is that any local user can light one. Such a user could already hold up a drain, by keeping a connection.
We looked again at ignoring strangers' beacons. The kernel can say whose one is, but a new agent cannot say who is a stranger: the worker
that matters has no link, and perhaps no socket in any table. A wrong guess loses bytes, where a false beacon only fails a drain that names it.

## How to know that it has its verdict

Our first plan was to forget an outcome once nobody was absent. That is not enough. A worker can be paused with its link intact
and its verdict still in the agent's queue, and lose both later. So the agent asks. A `Yield` for socket 0 must be declined, and a
link keeps order, so every existing worker already gives the answer. A restart's records are now freed at once, not after a minute.

Having a worker stand down whenever the agent does not know its handoff would not do: that is also how every aborted handoff
looks after a restart, and those connections must go on.

A drain ends with the same poll. A worker can be paused between accepting a client and reporting it, with its link intact, so a
paused worker now holds up a drain even if it seems to have nothing.

The old timers remain as floors, for workers that have no beacon.

## A worker that crashes with a dormant socket

This was listed as an exception, and is not one. Before the worker's vote, or if the handoff aborts, the source keeps the connection.
After it, the connection is that worker's own, and ends with its others. `test/crash/dormant_test.go` checks all three, and needed no fix.

The agent could offer the socket to another worker until it activates it. We did not build that. It moves the line by the millisecond
or two between vote and activation, and would give one socket two adopters, of which an agent that restarts must pick one.

## A report that comes too late

The simulation found one more, after 140,000 schedules. A connection ended while its worker was absent, and its bucket left and came
back, so its TIME_WAIT was now only a quiet route. The worker's `Opened` was taken for a new connection, which removed the route, and the
client's repeated FIN drew a reset. Such a report now waits as a stray, unless the kernel has a socket for it.
