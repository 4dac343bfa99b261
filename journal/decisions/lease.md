# The lease and the coroner

Figures are from Linux 7.3 on a shared 32-core virtual machine that was busy with other work.

## Who renews the lease

The plan let a front or the store echo a gate's timestamp. Both choices were reasoned, not measured:

- The store would need the agent, so a paused agent would fence a healthy gateway, and a burial would have to wait for the
  store's leases too. We left it out. The price is that a gateway cut from all fronts is fenced, though it could still send.
- A stamp sent to a front's own address would reach a front that is evicted and has never heard of the verdict. Sent to a
  VIP, it reaches only the fronts that a burial waits for.

eBPF cannot make a packet, and its timers cannot send one. So the gate borrows the first 56 bytes of an arriving ping or
tunnelled packet, clones it out, and puts them back. Offloaded batches are left alone. Cutting a clone down to size would
have been tidier, but a packet off veth still owes a checksum at an offset that must stay inside it.

Looking at the lease costs a sent segment about 30 ns: 201-215 ns without, 234-242 with
(`go test ./internal/datapath -run '^$' -bench GateEgress -count 3`).

## A drop that TCP is told of is fatal

The obvious fence returns `TC_ACT_SHOT`. TCP takes that for local congestion, tries again every 500 ms, and counts each try as
an unanswered window probe. A socket with one byte to send **timed out after 7.9 s** behind that fence. Redirected to no
link, the segment looks sent and lost, and the same socket was still open when we stopped watching at 20 s.

The fence of a handoff had the same flaw: a frozen socket whose client's window was shut was reset after a pause
(`TestAFrozenSocketOutlivesItsWindowProbes` failed before the change). There at first only bare acknowledgements vanished, because
data that looks sent would wait for a timer after an abort. But with an open window and nothing in flight the probe is the data
itself, and that socket was reset too (`TestAFrozenSocketOutlivesItsUnsentData`). Now everything vanishes once a handoff has been
fencing for a second. The gate keeps that time, since the agent may be the one that is paused.

The application's own keepalive and user timeout would still end a held socket. Turning them off needs a note of what they
were that outlives the agent. Setting one high bit of the user timeout suspends both, and is its own note. A socket that wakes
with timers behind it resends or probes at once. `go test ./test/crash -run Stalls -stall 60s` lost no connection at its
three points. What remains is TCP's own limit: about 15 minutes for a dormant socket or a shut window, and 2 minutes for
data in flight beyond a window that has shrunk to nothing (both from reading the kernel).

## The budget of 15 s

A lease of 4 s, with as much silence before a verdict and 2 s of skew met twice, adds up to about 14 s. The two need not be
equal, and only the silence decides which cuts are forgiven. So the lease is 3 s and the silence 4.5 s.

| from a power loss to | 4 gateways, 4 fronts | 500 gateways, 40 fronts |
|---|---|---|
| dying | 4.9 s | 5.1 s |
| dead | 8.3 s | 8.8 s |
| the last heir's claim | 8.6 s | 9.5 s |

Those are single runs, timed from the start of `relay lab fault kill`. With 2 s of skew, and one front cut from the store as
well, new clients were all served after 9.8 and 10.1 s (`go test ./test/faults -run KilledGateway -v`).

That front can never testify, and lags nobody while the fleet is at rest. So a coroner sets a barrier as soon as it has a
suspect, and the router has evicted the front by the time the others agree.

## The herd was not where we looked

We built the coroner to cost the store nothing while all gates answer, and it was on time at 500 gateways. Then every agent
read the whole fleet five times a second to learn whether it was an heir. Agents logged 479 timeouts, and 14 s after the
power loss only one heir of four had its buckets. Now each agent reads the dead gateway's own record, and waits 100 ms for every
gateway that is ahead of it in line, unless an intent names it. No request timed out after the death. Hundreds still do
while all 500 boot at once, and are tried again.

## Can the test fail?

With the lease check taken out of the gate, `TestABuriedGatewaySendsNothingForWhatItLost` fails: a client reads bytes from
the buried gateway.
