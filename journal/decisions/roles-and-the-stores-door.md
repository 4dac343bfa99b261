# Roles, and a door that reads what it lets in

**The problem** was V46. A test took gw3's certificate, drained gw1 with it, turned balancing off, and went on writing after `relay remove gw3`.

## Roles

They are organizational units, which any authority can write. The plain names were the first idea, but a company's authority may already put `OU=gateway` or `OU=store`
in a certificate, and an upgrade would then have taken powers from it. So each has the prefix `relay-`.

One table in `wire/rights.go` refuses what it lacks, and a test fails for any call that is not in it. A host is its own operator, since the unit that drains it at shutdown has only the node's key.

| `relay certs issue` with no `--role` | |
|---|---|
| refuse | the safest, but every renewal script that follows the last guide would exit 2 |
| all four | nobody gains anything |
| **operator with no address; the other three with one** | chosen. A renewal keeps the roles that it finds |

That default hid a hole at first: the door trusted the role store, which every such node has. Now it trusts that only at a member's address.

A refill is allowed only to the caller. The plan also bounded it by the donor's fair share, and `PassOn` by the caller's stragglers. Neither was built: the donor knows neither
figure exactly, a wrong refusal fails a boot or a drain, and a gateway can take any bucket by a higher epoch in any case.

## The door

It dials etcd from a socket with a name of its own, and an interceptor finds the certificate by that name. A node is known by its addresses, since no document ever asked that its certificate have its name.

| how to judge a write that depends on the store's state | |
|---|---|
| add conditions to the transaction | exact, but a refusal looks like a conflict, and the caller tries for ever. Conditions cannot say "only these fields differ" |
| read through the log before each write | a round among the members on every handoff |
| **read the member's own copy, and look again before refusing** | chosen |

The second look sends the caller's own conditions with no writes. If they fail, the caller gets that answer, as it would have without a door. Otherwise the write is judged at
the revision of that answer. So neither a member that lags nor a caller that has lost a race is refused. A write may be wrongly *allowed* for as long as a member lags.

A gateway's own writes need no read. Checking one takes 9 to 10 µs for a change of 48 claims, and 42 to 47 µs for a base of 2,048 (`BenchmarkTheDoorChecksAHandoffsWrite`, three runs on a shared core).
A planner's share is checked for what it changes before the door asks whether its owner lives. The other order reads every gateway's record for each share, which is the square of the fleet.

**Wrong guesses.**

- We expected no refusals in a healthy fleet. The first run logged one for every daemon that started: its empty memory sent writes that are conditional on a restoration. They are no longer sent to a whole store.
  After that, a run of chaos with wipes, deaths and removals logged none.
- "Nodes may write the stamps" was too much. A stamp that is deleted, or put with a lease, counts from one again, and every honest daemon then empties the store as a backup.
  So does a record that says that this generation has ended, and a front's record without its enrolment. Each is refused now.
- Reading the member's own copy seemed harmless. But etcd stops by itself when its member is removed, and a read of its closed database panics. No fleet test met that; reading etcd's code did. Each read now runs attached to the server.
- A sign of life with no lease would have kept a revoked gateway from ever being declared dead.

**A memory that comes late** is no longer believed whole. The client then sends only what is still worth having: ended generations, commits and, from a front, deaths.
Letting each host speak once in each generation was the other option. A thief would simply keep its turn.

**Rules for writes begin at wire version 4.** An older daemon takes any refusal for a fault of the store, and would try for ever.

## Emptying the store

| who may discard a generation | |
|---|---|
| any node, as before | it can then restore whatever it likes, which undoes every rule |
| a node that proves that the store was once further, by a signature of the door's | the right answer for a lone witness, but every answer would need signing |
| **two hosts, or an operator** | chosen |

The first host's request is noted, and that host stops using the store. It must remember its doubt, since the backup soon makes up the revisions that gave it away.
The cost is that a lone witness waits for an operator. In the tests of backups, a second host always knew.

**Still open.** A gateway that has been declared dead can join anew, and then put its dead incarnation back as living. A daemon that restarts with a memory of that death doubts the store, and so seconds the thief.
The cure is to bar each dead incarnation as its successor joins, which leaves a key for every reboot of a roll.
