# What the proxy does after a call in doubt

[J1](../bugs/J1-an-answer-with-no-marked-end.md) and [J2](../bugs/J2-later-messages-after-a-crash.md) were two halves of one rule: too little was doubted, and too much was dropped.
The rule is now that only a 200 with a marked end is a receipt, and that doubt costs nothing but the call's own events.

## An answer that ends with its connection

A backend that writes `200 OK` and dies sends the same bytes as one that writes `200 OK` and has nothing to add. So no proxy can both keep the second's clients and tell the first's. All but the last option were judged by reading, and not built.

| option | why not |
|---|---|
| See afterwards whether the backend still listens, or hold a second connection as a witness | It catches the death of a whole server. It misses a handler's exception, one process of several, and one server behind a balancer |
| Send such a backend one message in each call, and take any reply for a receipt | A message that needs no reply still closes its client, and a reply of several events can still be cut unseen |
| End each request with a `PING`, and wait for its `PONG` | A backend need not answer one |
| Refuse its `OPEN` with 502 | The same in effect, but it needs a rule of its own |
| **Obey what came, and close the client** | Chosen. One function serves every kind of answer |

We expected to find a way to keep such backends working, since four of our own tests used one. They now send a length.

The body that begins a held stream, and a response that passes through, are still taken for whole. There the connection's end is HTTP's own rule, and the guide has never asked for a length.

## Telling the backend

| option | why not |
|---|---|
| Number every event, and send the doubted ones again | A stock backend would act twice. To opt in is a new feature |
| Number every event, and only tell | The count must move with the connection, and an older proxy would drop it |
| An event of a new name, at the gap | A strict parser would refuse the request, and lose the messages in it |
| **A header on the calls that follow** | Chosen. A stock backend ignores it. The socket's headers already move, so the state's format is unchanged |

Doubt adds up over calls that fail in a row. The header goes once a call with events has a receipt. An older proxy that takes the connection goes on sending it, which only doubts too much.

A backend's own 500 now sets it too. The earlier code told that from a balancer's 502, only to choose whether to drop the rest.
