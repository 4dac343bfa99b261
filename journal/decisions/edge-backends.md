# relay-edge: choosing backends, and knowing that they work

**The problem.** The edge had one policy, the fewest pairs, and a check that passed for anything that accepted. A trial as a platform engineer would make it found these, each with a script that runs the real program.

| | before | after |
|---|---|---|
| one backend of three accepts and closes | 2 of 60 new clients served | 60 |
| one of two refuses the edge's certificate, in TLS 1.3 | 1 of 50 | 50 |
| a name with three addresses | 30, 0 and 0 clients | 10 each |
| a name whose first address is silent | 20 s for each client | under 2 s for the first |
| DNS fails for a moment | 0 of 20 served | 20 |
| a backend loses power, and its clients send | none of 10 told in 240 s | all in 142 s |
| default Socket.IO on two backends | 17 of 40 never answered | none lost, through three drains and power cuts |

Each row is mended by one change below, and by no other.

## The shape

A pool is one list of backends with its policy, names and checks. It knows no listener, so a route can later have its own. A pair keeps only the member that it was given.
Its saved state is unchanged, byte for byte. The backend's name in it is now ignored, and a pair that arrives is counted by its leg's address, which is right for old and new states alike.

## Choosing

| question | chosen | why not the other |
|---|---|---|
| stickiness | weighted rendezvous hashing of the client's address | A stick table must be shared by hundreds of processes, and outlive them. A ring or Maglev needs a table for each set of sound backends, and Maglev moves a few other clients. Rendezvous costs a hash and a logarithm for each backend, once for a connection |
| health, backups and failed dials | one rank for each member. The policy chooses within the best rank | Each policy would need its own rules for skipping |
| a name's TTL | none: every 5 s, and the last answer stands | Package net hides the TTL. A DNS library would bypass `/etc/hosts` and the search list |
| a name with both families | each address is a backend. One that could be dialled only from the host is put off, and the other family tried | The edge cannot know the fleet's egress families. Learning them in each process would make processes disagree. Pairing the nth IPv6 address with the nth IPv4 one joins different hosts |
| half an answer from DNS | a look-up is strict only for a name that has had both families | Always strict fails on servers that drop AAAA. One look-up for each family may end at different suffixes of the search list |

## Checking

- **A backend must keep the check's connection for 100 ms.** That one rule finds a full broker, a published Docker port with nothing behind it, and TLS 1.3's late alert. A longer stay would hold a worker of each synchronous server for every edge process.
- **A pair that the backend ends without a word brings the next check forward.** Counting it as a failed dial was the first idea. But many servers close silently on garbage, so one client could then move all of a backend's sticky clients, or send everybody to the backup.
- **Such a backend also gets no more than its share for 10 s.** One that closes only after it has read something passes every check but an HTTP one, and with no pairs it was given 58 of 60 new clients. It now gets 20. A client that provokes this gains nothing: it makes the policy a round robin.
- **There are two ways to be down.** A backend that closes or answers 503 has been reached, so its gateway is not blamed, and lends no buckets. Otherwise a server that closes on the `LOCAL` header would have stopped every drain after the upgrade.
- **The first check decides.** Racing a name's addresses, as RFC 8305 does, would open two legs for one client. Preferring whichever passed first would break stickiness at each restart.

## A vanished peer that has been sent something

Keepalives stop while TCP has data to repeat, and that lasts 15 minutes.

| option | |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends a peer that answers every probe of its shut window, which may pause for an hour. And it would travel to an older release |
| reset the pairs of a backend that checks call down | Checks leave by another address, and a 503 is how a backend asks to be drained. It does nothing for a dead client |
| **look at `TCP_INFO` of each pair every 20 s** | Chosen. It is two system calls for a pair in that time, less than its keepalives cost, and nothing for each message |

A side has vanished if it has ignored three tries and said nothing for 140 s. A gateway that is cut off must lose nothing, so the look heeds the bit by which the gate suspends the kernel's own timeouts.
The bit by which an agent does so is not heeded, since that stays on a socket that moved while it was unanswered.
A gateway with a grace period of 5 minutes was cut off for 175 s, with streams under way in both directions, and lost none of its 20 pairs.

## Retiring

`retire: 10/s` is a key, and not a command, so a process that restarts or gets pairs in a drain goes on with it. The rate is each process's. A rate for the fleet would need the store, which workers do not reach.
The pairs are reset: a FIN would pass off a stream that was cut as whole.

Two processes at `20/s` sent 200 clients away in 11.7 s, and at most 21 in a second, while both gateways were drained in turn.

## What a pair pays

A pair is 112 bytes, as it was. These are the edge's CPU times on one core, over loopback with no agent and 100 clients, in four runs of each build, alternately, on a busy machine. The new build has [the limits](edge-limits.md) too, unused.

| | before | after |
|---|---|---|
| 100 bytes there and back, µs | 18.4-19.9 | 18.3-19.5 |
| a connection with one such message, µs | 137-172 | 129-175 |

## `--check` is stricter than a start

An expired certificate or `cert: ""` fails `--check`, but a start only logs it. A file that served yesterday must serve today, and a process that refused to start would leave its other listeners, and its neighbour's pairs, with nobody.
