# A front that is lost with its gateway

**Closes** F3, narrows F3b, and opens F3d.

**The problem.** A death needed every front's word, and a front that is off gives none. So no host of three was ever declared dead, nor any zone that had a front.
The others cannot tell a front that is off from one that is cut off with the gateway, and still vouches for it. And that front cannot tell the cut from the death of all the others, after which it must go on.

## Who may vouch

| option | why not |
|---|---|
| a front needs a majority of the fronts | Of two fronts with no daemons, the survivor would stop all traffic. So would the last host of three. |
| the daemon abstains when it finds itself cut off | A frozen host wakes, and vouches, before its daemon has looked. |
| a front holds a lease from its peers, which refuse one that they have passed over | Two fronts can come to refuse each other. And it repeats all of the gate's asking. |
| every stamp goes round by the router | Many networks would not carry it, and an idle fleet with no daemons would fall silent there. |
| **a front says whether it is sure, and the gate needs one that is, or all** | Chosen. |

A front is sure while its report's lease in the store lasts, counted from when it asked. So by the time that others see no report, it has ceased to be, with no further timer.
A new report counts only once the front has read of every death. It is also sure once the routers have been sending it packets for 1.25 s. That delay lets a gate that has just woken
hear of its death from another front, by an echo with no time, and makes nothing of the moments in which a keepalived master on standby has the VIPs.

We had meant a partitioned host to be declared dead once it went on standby. But a front with no daemon never does, so its questions to the VIP had to count as hearing it.
Counting every front's is one rule fewer, and keeps what such a partition had before: its clients wait, and lose nothing.

`TestAHostThatIsCutFromItsPeersLeavesThemTheVIP` then failed once. By its logs, new clients came just as the host that was cut off tried for the VIP again. It answered their SYNs, and had no lease for more.
With a lease they would have had one echo, and then waited too. Dropping SYNs for half a second after a yield left one failure in ten.
We then blamed the order of a claim's ARP and IPv6 advertisement, and put the address that a rival watches last. Two runs of six still failed, and a router's log showed both coming back within 25 ms.
About a third of a batch was lost each time, which is that host's share, so its gate was still getting SYNs: a busy host's claim comes late. A front that has yielded now drops them until it is sure.

**What no rule can mend.** If nothing of a front reaches the others, even by the routers, and those still send it clients, both sides see just what they would had the other lost power.
The gateway then sends after its death. That takes routers that drop the questions (or hash them all to the sender), and a front that does not go on standby; or routers that are partitioned too.

**Cost.** One more reading of the clock for each steered packet. Ten datagrams a second from each front without the store. And while a front is off, and no other has the store,
a gate whose clients have all been idle waits 1.25 s for a lease; if the routers drop the questions, it waits for clients to send.

## What a second reader found

A model that wrote none of this tried both costs on labs.

**The wait (F3d).** One of two fronts was off, and a client sent one byte after 5 s of quiet.

| also stopped | its echo took | if the router drops the questions |
|---|---|---|
| the store | 0.4 ms | 1.5 to 2.0 s |
| the store and the other front's daemon | 1.5 to 2.0 s | 1.5 s, since the client's repeats count |
| only that daemon | 1.5 to 2.0 s | 1.5 to 2.0 s |
| only that daemon, with the rule below | 0.4 ms | 2 ms |

The last case needs no wait. An agent that has just read that its gateway is heard knows that no death can come within a lease, so any front's word now counts as of that reading.
The rest stays a known issue. With the questions dropped, an idle gate cannot tell this from a partition, so some wait is the price of a death that passes over a front.
But nothing shows that it must be 1.25 s.

We weighed undoing this change, since 63ae1b46 had no such wait, and kept it. The wait takes three faults at once, and loses nothing. Without the change, one host of three that loses power leaves its clients hanging for ever.
Asking all through a lull would end the wait, but with no daemon and no traffic a front has no packet to make a question of.

**The sender after its death** showed too: three hosts, one cut from its peers, its front's daemon killed, and the questions dropped. The reader agrees that no rule avoids it, if a host that is its own front
may be declared dead and the last host must serve with no daemon. It is a price of the first: before, nobody was declared dead there, and those clients waited.

## An election

| three hosts, G = 5 s, a packed machine | marked as unheard | clients told |
|---|---|---|
| at first | 2.1 s; 5.1 s in the one log that shows an election | 9.5 s; 13.5 and 13.7 s in two slow runs of three |
| a mark does not wait for a lost front's report | not read | 9.4, 9.3 and 9.3 s |

We had blamed the store's timeouts. But the dead host's own front had a report in the store, which said that it heard its gateway, and a new leader renews every lease.
A mark can be undone, so it now ignores the report of a front that fell silent in the last 7 s. At first there was no such bound, and a core test showed a gateway marked and unmarked for ever, where one front's pings were lost in one direction.
The death itself still waits for the leases of the report and the agent: an election and 4.5 s. So one that takes over about 2.5 s, or needs a second ballot, still makes resets late at G = 5 s.
