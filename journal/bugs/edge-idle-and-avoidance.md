# The edge ended pairs that were not idle, and one failed dial outlasted its fault

A model that wrote none of the edge's pools and limits found these in a lab, before their release. Each passes with its trigger left out.

| what was done | before | after |
|---|---|---|
| `balance: source`, four processes. Legs to one backend are dropped for one dial. 15 s later: | 16 of 32 addresses are given both backends | none |
| The same fault, for a name with both families and egress in one | 17 of 40 new legs leave from the host, and can never move | none |
| `idle-timeout: 4s`. A download takes 8 s to leave the kernel, and its client speaks 1 s later | 10 of 10 are reset | none |
| `idle-timeout: 10s`. A client stops reading, and is moved twice | it ends after 18.2 s | 10.6 s, and 10.5 with no move |
| `idle-timeout: 8s`. Clients send each second, and a gateway is cut off for 15 s | all 9 of its clients are reset | none |

## Avoidance is one process's opinion

A dial that timed out after 10 s had its backend avoided for 100 s, and only a check that had failed too could end that sooner.

**With `source`, a failed dial now changes nothing for the next client.** The price is paid where checks pass and every leg is dropped: each client of that backend waits for its own dial to fail. All of them then go to the same second choice.
Avoiding for only 2 s would still split sessions, and spare only about half of those waits. One trial dial at a time would spare them all, but processes would disagree while it lasts.

**An address that can be dialled only from the host now ranks below one that is avoided.** A dial that may fail again costs 10 s, and a pair that cannot move fails every drain for as long as it lives.

## Idleness had two clocks that never met

The kernel's time of last delivery spared a pair only while bytes were left, and was never written down. So it was forgotten as the last byte left, and began again in a restored socket.
It now caps the pair's own stamp, when the pair is overdue and when it is saved. A socket counts only once it has sent new bytes. The first guess was to ask whether any were acknowledged, but a restored socket begins with two.
That is two system calls in a move, and only if some listener has a timeout.

## A client that cannot be heard is not idle

| option | |
|---|---|
| the bit by which the gate suspends a socket's timeout | It is set only once the socket has tried to send, which for an idle one takes a keepalive, up to 15 s |
| the edge's own checks of its backends | They can be off, and miss a cut from the fronts alone |
| a new message from the agent | A worker closes its link at one that it does not know, so it needs a flag in `Hello` too |
| **a field in the answer to `Check`** | Chosen. The edge asks once in a sweep, and only if a pair is overdue |

The heal is too early to count from: TCP doubles its waits, so after a cut of 15 s a client next tries at about 26 s. The agent therefore adds the length of the cut, up to two minutes.
With no agent the edge knows of no cut, since otherwise no idle pair would end while it is stopped.

## What else was tried, and held

- 4,000 clients on six processes went through six drains, restarts and rebalances, with reloads, a `retire` and a `max-connections` of 100. No address had two backends, and no live pair was lost or refused. With a timeout of 20 s, 1,042 idle pairs ended after 20.1 to 21.5 s.
- A name with both families was dialled by IPv6 where only that has egress. It gained an address and then had no answer, and its 384 pairs moved.
- The backends of vanished clients were told after 157 s, and after 197 s where the pair was moved at 40 s. The kernel's time of the last ACK begins again in a restored socket. That is bounded for each move, so it is only documented.
