# Egress addresses

**The problem.** A proxy that dials its backend from the host's address can move the client, but must then dial again, and the backend's session is lost.
The connection to the backend (a leg) can move only if the fronts steer it, and it moves with its client only if both are in one bucket. [The design](../../docs/design/egress.md) says how that works.

## Putting a leg in a given bucket

| option | cost of a dial | |
|---|---|---|
| try ports until the hash fits | one hash for each bucket: about a million at 2^20 | a bucket's tuples are then a matter of luck, so the unlucky ones fill early |
| take the bucket straight from the port and address | nothing | the gate also uses the hash's high bits, as tags and places, so it would need the hash anyway |
| **leave a column out of the hash, and mix it in afterwards** | one hash | every bucket has exactly one tuple in each row |

A prototype took the column from the port first. Taking it from the address first wastes fewer ports: with 4,096 buckets, whole blocks of 4,096 ports cover 28,672 of the 31,744.
One address cannot serve the default 65,536 buckets, so `relay init` halves them until there are 30 rows. That gives 1,024 buckets, and by Erlang's B formula 15,000 pairs. No such number was measured.

In eBPF the test for a prefix has no branch, since the hash is inlined about ten times. It loads on Linux 6.1. With no egress addresses the verifier removes it.
On a busy machine, `BenchmarkAClientBesideEgress` gave a client's outgoing packet 368, 379 and 394 ns without egress addresses, and 482, 406 and 372 ns with them. That is too noisy to give the cost.

## A dial on a tuple that is in use

The gate took a socket in SYN_SENT for a connection. So it let out the reset with which TCP answers a challenge ACK, and stopped copying the backend's packets to an unheard owner.
In the prototype that ended 17 legs of 17. Such a socket now counts as none.

The agent must also learn of the collision, and TCP wakes nobody for it.

| option | |
|---|---|
| give up after a fixed time | the prototype's 400 ms could not tell a slow backend from a collision, and left 21 empty connections |
| have the gate note it in a map | a map, and a step for each packet |
| have the gate turn the ACK into a reset | that reads as a refusal |
| **read `tcpi_segs_in` at 25 ms, and at doubling intervals** | a socket that is in SYN_SENT and has had a segment was challenged. An ordinary dial is over before the first look |

Putting the epoch in an IPv6 address would rule collisions out in that family. IPv4 needs the other mechanism anyway, so there is only one.

## Telling a dead gateway's backends

| option | |
|---|---|
| rely on the backends' keepalives | many have none. The prototype left 196 idle legs open |
| record each leg in the store, or at a peer | a write for each connection |
| reset a leg when its client is reset | an idle client never is |
| **try every tuple of the inherited buckets** | no state, and no cost until a gateway dies |

That is why a bucket has at most 256 rows, even in a /64. The probe is an ACK, since a SYN would leave a half-open socket for each miss. The search is slow where a few gateways have many buckets:
21,845 buckets of 256 rows are 5.6 million packets for each backend, or 280 s for two successors. It is not repeated, so it narrows the need for keepalives and does not remove it.

## Adding them to a running fleet

The prefixes are constants of the programs, which is what makes them free for a fleet that has none. So each daemon loads its programs again when it hears of one, as at any restart.
To rewrite the layout's record would need another watch in every daemon, and a stale daemon could put the old record back in an emptied store. So gained prefixes are keys among the members, which only grow.

## Who may dial

Any program can bind to a local address, so a list in the agent alone would guard nothing. The gate passes a SYN from an egress address only with a mark that takes `CAP_NET_ADMIN` or `CAP_NET_RAW` to set.
