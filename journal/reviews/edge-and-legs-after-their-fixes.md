# A test of the edge and its legs, after B3 to B19

A model that wrote none of those fixes ran the built programs in the lab, with clients and backends of its own. Each case ran once unless a count is given.

## What held

| tried | seen |
|---|---|
| A full edge with two listeners and 200 clients queued, then a reload from `VIP:PORT` to `:PORT`. Also under a 0.2.0 agent | Every client was answered, and the edge then had room for exactly 384 pairs again |
| A full edge that is stopped beside a full sibling | The same, and it exited 0 |
| B5 with the PROXY header, and TLS on the client's side or on both | 600 of 600 clients heard the backend's last words, each time |
| 96 streams with backlogs, half-closed or closed, through a change of edge and three drains: from an old edge to new ones, by way of an old one with TLS, and under a 0.2.0 agent | All arrived whole |
| B7: the same, and then the last edge is killed, with and without TLS | 48 were whole and 48 were reset. No cut stream ended cleanly |
| B19 with TLS on both sides | The drain exited 0 |
| 40 clients that reset and connect again from one port each, through eleven drains and a cut of 4 s | 73,587 answers, all right. Every drain exited 0 |
| The same clients while a gateway loses power | Seven were waiting for an answer at about that moment, and heard nothing in their 25 s. The other 14,068 answers were right, no leg left from a host, and a drain then passed |
| An ended pair whose port has a new client, and whose backend reads late. Also after a restart of the agent, or of the edge | The backend got exactly the acknowledged bytes, and then a reset |
| Policy rules by `uidrange` at a target | Another user's changes nothing. One for the agent's user fails the drain, which names the route, and the pairs go on working |
| Stock WebSocket and MQTT clients, through a drain and a power cut | None noticed |

## What broke

- **`--evict` missed an ended pair whose port has a new client,** as was known. After a restart of the agent the open pair could not move either. [Both are fixed](../bugs/B19-evicting-a-stalled-pair.md).
- **Reused ports made a drain take 10 s,** in ten drains of eleven, against 0.2 s with fresh ports. 0.2.0 took 20 to 61 s.
  A client that had reset before its dial, and whose bucket then left, waited for a move that could not come. It is now told at once to dial from the host, as it was in the end.
  Sixteen drains then took 0.2 to 6.7 s. What is left seems to be ended clients that wait while a straggler has their tuple's place.
- **Fourteen backends that fall silent in turn, with 4,400 clients, hold up a sound one's dials** for up to 8 s. None of its 100 clients failed or was pinned. The design now says so.
- A dry run beside an ended pair that has lost its place rightly fails, but also lists that pair's leg as a socket that no worker answers for. This was left.

Two alarms were the checker's own. Python's TLS reports a reset as an end, and a client that closes with its session tickets unread sends a reset itself.

## The changed tests

| test | verdict |
|---|---|
| `TestAKilledEdgeResetsTheStreamsThatHaveNotEnded` | Only its set-up moved |
| `TestADialTriesEveryRowOnce` | As strict: it asks for an exact number of distinct rows, and then the refusal |
| `TestAClientsDialsAreBoundedThoughTheyWait` | As strict: both bounds are exact, and the one for few descriptors is lower |
| `TestAStragglersDialWaitsLongerForAMoveThatIsOnlySlow` | Still exact. A silent owner's minute is the new rule, which puts connections before time |
| `TestADialTakesAFreeTupleOrElseTheOldestTimeWait` | As strict. The refusal that it lost is in `TestADialIsSentToTheHostAtOnceIfEveryTupleIsOpen` |
| `TestAClientWhoseReportHasNoPlaceYetIsToldToDialAgain` | As strict for the one case that still waits. The other has tests of its own |

## Not tried

IPv6, and a kill in the middle of a move with TLS.
