# Layers that carry their own state

## The problem

WebSocket sits on TLS, which sits on TCP. Each is in the middle of something when a move comes. The application should
save only what is its own, and a target must be able to refuse before the commit.

## The shape

Each layer is a `relay.Listener` around another. Its Handoff puts a name, a version and its own bytes in front of the
state from above, and its check strips them and calls the check above. So the library and the agent know nothing of layers.

| option | verdict |
|---|---|
| named slots in the library | every new layer would change the worker protocol, in every language |
| protobuf in each layer | it skips unknown fields, which is wrong for a cipher's state, and its `String` prints keys |
| a few varints in a fixed order, with a version | anything unexpected is refused. Chosen |

These were reasoned out, not measured. A test pins the bytes of each version. A build that changes them must go on
reading the old ones, or a rolling upgrade cannot move connections onto it.

Bytes that a layer has read but not parsed are not in its state: it gives them back with `Unread`. So neither parser is
ever saved inside a header or a record. A WebSocket frame can be long, so its position and mask are saved, with the
message so far. Pongs that are owed are written by Handoff, and travel like any other output.

## Handshakes

The state of crypto/tls and net/http cannot be saved, so they run under `Stay`, each in its own goroutine, for at most
15 seconds (5 at first; see chaos.md). The timeout closes the connection instead of setting a deadline, which also covers a hook that is stuck.
Ordinary HTTP gets one response per connection, since one kept alive could never move. The two layers time out
separately, so a client that dawdles in both can hold a drain for 30 seconds.

At 16,384 handshakes in progress, new connections are closed. Waiting instead would stop Accept, and with it the
connections that are moving here.

Those timers have [since changed](slow-handshakes.md#tls-and-websocket).

## Wrong guesses

- I first asked `Moving()` whether to return ErrMoving ahead of buffered data. That channel ignores `Stay`, so each
  layer had to count stays too. An empty Read of the inner connection answers the same question.
- I took it that a Write never blocks once Read has reported a move, so that Handoff may wait for it. The library kept
  that promise only until the agent withdrew its request. With a closed window, a test's Write then sat out its
  10-second deadline. The library now keeps it until Handoff.

## Do the tests bite?

I planted 13 faults, one at a time: among them a lost mask, dropped pongs, uncounted tickets, a Handoff without the
write lock, and no `Stay`. The tests caught all 13, two of them by hanging.

On a lab, `openssl s_client` (1.2, 1.3, and 1.3 over IPv6), `gnutls-cli`, Python's `ssl` and Node's `ws` went through
100 drains together, under traffic, in 30 s: `go test ./test/interop`.
