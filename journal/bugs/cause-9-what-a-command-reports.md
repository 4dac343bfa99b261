# Cause 9: commands reported what the agent had been told, and not what a drain would meet

**Closes:** [W18b](W18-a-move-that-moved-nothing.md). Rewords [H50](H50-the-last-piece.md).

## The problem

- Beside 10 live connections on an open port, `status` and a dry run said 0. They counted what workers report, and the dry run overlooked any socket under 5 s old.
- A dry run exited 0 beside HTTP/2 connections that then failed the drain. The agent learnt of a pin only by asking for the socket.
- `status` said `draining`, and not why.
- A move said `remaining: 0`, and a connection followed it once its TLS handshake had finished.

## The change

A dry run asks each worker which sockets it would keep, and the kernel which have MD5 keys or an upper-layer protocol. It also names workers that do not answer, accept queues that do not empty, a gate that cannot fence,
and handoffs that wait for an unheard gateway. It names only what lasts: see the second reading.

`status` counts the sockets that no worker answers for, and gives a drain's obstacles or its last error.

A move reports `handshakes`, and still exits 0, since anybody can leave one unfinished. A connection that has been reset [can move now](cause-1-connections-that-have-ended.md), so one that stays counts in `remaining`.

| option | why it lost |
|---|---|
| A new message from the worker at each `Pin` | A released agent drops the link of a worker that sends it. The question rides on the poll, which every worker answers |
| A real yield, then an abort | It would also show whether targets accept the state, but freezes every client, and a faulty server would close them. A dry run must move nothing |
| Watch a request for only 5 s | Built first, since it is quick. It called every long poll a blocker |

## What a dry run cannot know

No connection has a state until its application hands it off. So nothing short of a move shows that a target would reject it, that it is too large, or that a handler never reads (X32). The dry run says so when it finds no blocker.
A worker on the released library names no pins, and `sock_diag` does not show TCP-AO.

## Code for 0.1.0

A target used to recognise a commit in the store by its claims as well as by its ID. Deleting that alone would have lost connections: the ID was stored only once the acknowledgement was late, and a target discards what a dead source has not confirmed.
So the source now stores the ID in every write that marks the intent.

## Second reading

By a model that wrote none of the change. It found four wrong answers:

- A dry run failed beside a poll of 8 s, or a connection that was hijacked for 1 s, though the drain then succeeded. It now names only the connections that are in the way at every look: for 3 s,
  which is what a drain gives a server that has not opted in. Requests get the drain's own watchdog, for two minutes at most, unless something else is in the way too. So a dry run beside a stream takes 35 s.
- It passed a connection that shares its tuple with one that has ended, though the drain then failed.
- `status` left out that connection, and one that was reported after its bucket had left.
- `status` left out a client in an accept queue for 5 s. It is now half a second.

Under churn, `status` was within one of `ss` in five looks, and five dry runs passed.

A dry run still names HTTP/2 with GOAWAY on, and a stream that would end on `Draining`, though the drain may succeed. Only telling the server of a drain would show it, and that ends its clients' requests.

| tests | verdict |
|---|---|
| `TestAMoveReportsTheHandshakesThatMayFollowIt` | As strict: the move must account for exactly the one that follows |
| `TestAHandshakeIsCountedApartFromTheConnectionsThatAreLeftBehind` | Reversed on purpose, and rightly: an ended connection can move, so one that stays is left behind |
| Those deleted with the code for 0.1.0, and the fixtures that name a user | They tested only that code. But nothing tested the ID in the first write, which replaced it: `TestTheStoreHearsOfACommitWithTheFirstWriteAfterIt` does |
| The fleet's `gateway` helper, and the new signatures | They count what they counted before |
| `TestADryRunForeseesThatEveryTargetRejectsTheState` | Rightly deleted |

**X32 is a limit.** A state exists only once an application has handed off, and the target's check is the user's code. A trial yield could sample today's states, at the price of a freeze,
but the drain would meet other states. No dry run can be sure of the answer.
