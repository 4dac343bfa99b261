# One clock for a crash, and resets at the verdict

**The problem.** After a power loss clients were told in 108 s, or 29 s with a grace period (G) of 5 s, and never if two gateways of six went. New clients waited 7 s.
The verdict came at G + 10 s, and a client then slept until its next retransmission. [The design](../bugs/cause-8-death-by-timer.md#the-same-timers-for-a-crash) was written earlier.

| after the last answer | 63ae1b46 | now | what gave it |
|---|---|---|---|
| unheard | 3 s | 1 s | four heartbeats. With three, by arithmetic, a link that loses 10% each way would be unheard five times as often |
| successors serve | 7 s | about 3 s | that, and a proof for resets of 1.2 s in place of 3 |
| dying | G + 3 s | G + 0.4 s | G counts from the last answer |
| dead | G + 10 s | G + 4.1 s | one lease in place of two |
| told | up to twice that | at the death | the successor remembers who has sent |

Those are from the logs of `lab/test/failstatic` on a shared host, with about 100 clients. Its probe of new clients has steps of 0.55 s, and read 2.8 to 3.3 s.

## Telling the clients

A reset needs the client's last acknowledgement number, which is in every packet that a successor copies.

| option | |
|---|---|
| the agent sends from a raw socket | It would need its own proof that the tuple has no socket, and would race with a handshake. |
| the agent fills the gate's queue of kept resets | Chosen. That already checks the route, the socket and every fence at the moment of sending, and follows a bucket that has moved. |
| reuse the sample of copied flows | It holds 16,384, and is allocated in advance. The new map holds 131,072, and costs 2 MB while empty. The longer queue costs 4.6 MB more. |

A holder that returns has its entries forgotten. Otherwise the clients whose connections had ended there meanwhile would get stray resets.

## Many deaths

A round counts a third while over a tenth are unheard, and nothing while half are. That replaces one rule with another, and adds no state.

| pacing | |
|---|---|
| declare one gateway dead at a time | Each still sends 60,000 logins at once, and a rack takes as long as it is big. |
| a limit on resets in the gate | A refused reset costs that client its next backoff, up to two minutes. |
| the agent releases clients in turn, and the gate resets no noted client before that | Chosen. A client that first sends after the death is not paced. |

## What it costs

- Agents check the store twice a second, not once. A store that takes over 0.7 s to answer now puts resets off, so the gate keeps those for 2 s.
- A cut of 1 s aborts that gateway's handoffs, where it took 3 s.
- A gateway had 3 s to spare beyond G. It now has a quarter of a second.
- A gate of 63ae1b46 needs both old waits. They stay until the fleet's wire version is 2, in `failover/upgrade.go`. A flag in each gateway's record would end them sooner, but old fronts rewrite records without it.
- A successor can now come before a lease lapses, so a gate doubts its half-open sockets after 2.2 s of silence, not 3.

## What a review found

These are single runs on labs with G = 5 s, on a packed host. Clients sent at times spread over the grace period.

| a gateway loses power, and | its last client is reset after |
|---|---|
| it had 5,913 clients | 9.4 s |
| one of two successors has no agent, or restarts it at 7 s, or is drained then | 9.1, 9.2 and 9.2 s |
| 153 busy clients have a round trip of 60 ms and lose 3% | 9.1 s, but for one at 10.7 s. A reset is sent once. |
| it boots at 6.5 s | 8.0 s |
| the store's leader goes too | **11.4 s**, and 10.6 s in a second run |

**Fixed: a late successor had no time to look.** A gateway that only its clients heard was declared dead if the store, or its successor, paused for 4 s after the mark.
The fronts had counted 4 s from the mark, supposing a prompt successor. They now also wait until 2 s after they first steer one of its buckets elsewhere. The first hearsay came 0.1 to 0.3 s after a takeover.
A prompt successor delays no death. To wait for every bucket would let one stopped agent delay all the others' resets. To wait with no bound would keep a gateway alive for ever where no agent is left, so the bound is 10 s.
A pause that begins between the takeover and that first hearsay can still end such a gateway, if G is short. Only the successor's own word that it has looked would close that.

| open | cause | a fix |
|---|---|---|
| W42d | What is left of W42c: every front boots with its time of day over 3 s behind, in a one-way cut. | Have a heartbeat [name its front's boot](../bugs/cause-8-death-by-timer.md), at the price of a second lease. |

For F3c, 26 cuts and freezes that ended 40 to 150 ms inside a G of 5 to 60 s lost nothing, though one was heard a second late. With the front's ARP entry flushed just before the end, one of three was declared dead.
A second more before dying would close it, but then every crash's clients would be told after G + 5.1 s, which misses the aim.

## A shorter lease closes F3c

A death is the grace period, a wait for a late answer, a lease, and about 0.9 s of rounds and writes. ARP can hold an answer up for 1.25 s, so within G + 5 s the lease has under 3.

| option | |
|---|---|
| fronts stop vouching at G, and begin again if the gateway answers | A second kind of refusal, looked up for each packet. In a one-way cut no lease can be revived, so it needs a bound too. |
| dying can be undone until the death | Every memory of a refusal would then be stale after a wipe, which is W9d again. |
| fronts send their own ARP requests | The router's ARP fails too, and that is not ours. |
| **the lease is 2 s, and dying comes 1.25 s later** | Chosen: two constants. The death comes 0.25 s later than it did. |

**Cost.** A queue of over 2 s from every front silences a gateway while it lasts, where it took 3 s. So does a gap of 2 s in all heartbeats and traffic during a one-way cut.
