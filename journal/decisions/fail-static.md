# Failing static

## The problem

Three ordinary events made Relay itself reset or silence every client of a healthy fleet:

| event | what happened |
|---|---|
| three of four gateways lose the network for 6 s | they were declared dead after 4.5 s, and dropped their connections when they came back |
| the fronts and the store lose power, and the store returns empty | a gateway needed a lease to rejoin, and a front needed its record to give it one; after 10 s each declared itself dead |
| a router drops UDP to the VIP | leases were renewed that way, so every gate fenced itself; after 150 s its own keepalives ended the idle clients |

One verdict, death, was doing two jobs. New clients need a successor within seconds, and a wrong guess there can be harmless.
Old clients need a reset eventually, and a wrong guess there is the storm that Relay exists to prevent. The old design, with its
coroner and the asking of holders about SYNs, was removed in 5935cf4.

## The successor

The options below were weighed on paper. Only the chosen ones were built.

| option | why not, or why |
|---|---|
| Only lengthen the timer | New clients would wait as long as old ones. |
| A standby for each bucket, known to the fronts | A second kind of claim, which every handoff would have to carry. |
| **An unheard owner is a holder of stragglers that has not yet listed them** | Chosen. Quiet buckets, lists and forwarding for single flows existed already. What is new is that an owner can cede. |

A successor must tell its own packets from the old owner's. Looking for a socket is not enough: a SYN cookie has none, and a forged SYN makes
a half-open one that would swallow a live connection's packets. So whatever has no *connected* socket goes to both, and neither may reset.
That replaced asking the holder about each SYN, which cannot work when the holder is silent.

| coming back | why not, or why |
|---|---|
| The stragglers follow their bucket | Free, but all 60,000 would move off a healthy host. |
| It takes the buckets over in turn | A takeover from a gateway that is live, and may be in the middle of handing the bucket on. |
| **It cedes, lists, and is handed the bucket by an ordinary handoff** | Chosen. Takeovers only ever happen to a gateway whose record is marked, and the mark fails its next write. |

A takeover is stored first in a field that fronts ignore, and published as a claim only when the gate has it. Otherwise a write whose answer
was lost, followed by a wipe, would leave fronts steering by a claim that nobody holds. That removed the special order for "uncontested" claims.

A target that has voted cannot drop its dormant sockets, since an unheard source may have committed. It now holds those flows one by one, as
in a follow-up, and serves the rest of the bucket.

## Proof, and the lease

Proof that a gateway has no successor could come from the fronts, but the front that matters is the stale one. It comes from the store, and
lasts 3 s; a successor waits that out. This puts 3.3 s into the takeover, which is why a gateway is unheard after 3 s and not 4.5.

With no daemon running, a lease lapses on an idle gateway. A keepalive would then find it lapsed every time, and nine would end the
connection. Two things prevent that. An outgoing segment is cloned into a request for a lease. And a keepalive is refused, which TCP does not
count. A window probe is the same packet, and must *not* be refused, so the gate notes whose window is shut. Raising the keepalive count was
simpler, but only helps workers that use our library, and finds dead clients after half an hour.

## Measured

In the lab, on a machine busy with other work:

| | |
|---|---|
| power loss to all new clients served | 6.7, 6.9 and 6.9 s |
| power loss to resets, with a grace period of 10 s | 17.3 s, three times |
| a frozen gateway with 60,000 connections: to new clients served | 6.9 s |
| its thaw to having all 4,096 buckets back, with 3,000 new connections | 3.3 s; none of the 63,000 was lost |
| the three events above, with 100 clients each | none lost; longest waits 6.7, 13.5 and 0.0 s |

## Wrong guesses

- We counted any stamp as an answer. A gateway that can send but not receive would never have been unheard.
- We let a gate learn the fronts' addresses only from a lease. When every packet came as an offloaded batch, which cannot be made into a stamp,
  it had nobody to ask, and a test hung for 30 s.
- We let a bucket in a handoff reset unknown tuples. The simulation showed a source answering the copy of a successor's new connection.
- We judged contested tuples by the agents' ledgers. The simulation fooled those with repeated SYNs and late reports, so both sides ask their kernels.
- We let retransmissions vanish in a lapse, and asked one front at random. An audit saw a push wait 26 s with the fronts' daemons down: once TCP had
  backed off for longer than a lease, each try came after the lease that the last had won. They are now refused, and every known front is asked.
- We thought that heartbeats on the tunnel's port could not be parted from it. But a filter has a direction: an audit stopped all that one gateway sent
  to the fleet, and the 356 clients that it went on serving were reset when the grace period ended. A successor now watches the copies for progress.
  That came too late with a grace period of 3 s, and would have with any that ran out while the store was down. So a front now lets the store's mark stand
  for 6 s first. We did not wait for a successor's word instead: there may be no successor, and then no death. A short grace period costs up to 6 s more.
- We let every past owner ask for a bucket back. When a gateway and its successor both returned, the successor asked the gateway, and an audit saw an old
  connection move. A successor now gives way to those that it stood in for.
- We went through a census inside the state machine, and so in the agent's loop. With 2^20 buckets that took 255 ms, which a frozen client would have felt.
- We kept a front that boots from announcing until the store was whole. With deaths now slow, one silent gateway kept the whole service dark.

## Left

After a wipe nobody inherits until every gateway is back or dead. Going on without one would need every bucket to be quiet towards it, and it
might turn out to hold the newer claim. That takes two faults at once, and `relay dead` ends it.
