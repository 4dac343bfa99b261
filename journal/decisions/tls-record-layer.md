# Our own record layer behind crypto/tls

## The problem

A moved connection needs its keys, its two counters and whatever is half read. A `tls.Conn` gives up none of them.

| option | verdict |
|---|---|
| fork crypto/tls, or reach in with reflection | we would own a handshake, or break with each Go release. Not tried |
| kernel TLS | needs the same keys from somewhere, and the test kernel lacks it. Not tried |
| crypto/tls shakes hands, and we protect the records | public API only. Chosen |

## What taking over takes

Each of these came from reading crypto/tls (Go 1.26), and each has a test that fails without it.

- **It reads ahead** and cannot give bytes back. The tap never lets one of its reads cross the end of a record.
- **It has already used the write key**, for tickets in TLS 1.3. How many records that took depends on the client and on
  the ticket's size. We do not guess: we try to open all that it wrote, and count what opens. In TLS 1.2 the same step
  opens our Finished, which proves the derived keys before we use them.
- **A resumed TLS 1.2 handshake logs no secret.** `SessionState.Bytes` holds it, but that encoding is declared opaque.
  So each ticket carries a copy in `Extra`. A ticket without one gets a full handshake.
- **A config cloned for each connection never resumes**, because each clone makes up its own ticket keys. Decrypting an
  empty ticket with the original first makes it create and rotate keys, which the clone then shares.
- One difference remains. The public API cannot tell whether a config from `GetConfigForClient` has ticket keys of its
  own. For TLS 1.2 we always use that config's. This can lose a resumption; the other choice could resume across tenants.

## Nonces

One function seals and writes, under the lock that Handoff takes. So the saved counter covers every record ever sealed.
A Write that fails leaves part of a record on the wire. We could carry the rest as state, but the caller has been told
that it failed, and crypto/tls gives up there too. So Handoff closes such a connection. A target's check seals nothing,
which lets the source go on from the same counter after an abort. The test notes every (key, nonce) given to the AEAD
while four writers race 20 moves and 40 aborts. It fails if either the lock or the check for a spent connection is removed.

A KeyUpdate that asks for an answer only sets a flag, and the next Write sends the answer, on whichever host.

## Speed

    go test ./relaytls -run '^$' -bench .

The server's throughput as a percentage of that of crypto/tls, over loopback, with a crypto/tls client. Two runs each:

| bytes per write | 1.3 reads | 1.3 writes | 1.2 AES reads | 1.2 AES writes | 1.2 ChaCha reads | 1.2 ChaCha writes |
|---|---|---|---|---|---|---|
| 512 | 109, 103 | 94, 98 | 95, 92 | 105, 103 | 93, 93 | 92, 96 |
| 16 KiB | 111, 103 | 102, 100 | 96, 100 | 104, 103 | 99, 101 | 103, 99 |
| 256 KiB | 99, 98 | 121, 121 | 95, 101 | 122, 130 | 99, 103 | 121, 122 |

Large writes gain because two records go out in each system call. The rest is level, and small messages may cost a few percent.

The machine was heavily loaded, and the method mattered. My first benchmark alternated in a fixed order and reported
medians. Cases that should be level then ranged from 76 to 137, and up to one sample in five fell below 90. I blamed a
bias in each connection, but rotating over 16 still gave 82 to 132. The table is from total times and a random order,
with the same code under test. It deserves a run on a quiet machine.

Saving, checking and restoring a connection takes 9 µs in all, or 70 ms of each of 8 processes for 60,000. The state
carries expanded keys, so a target derives nothing.

## Memory

    go test ./relayws -run '^$' -bench Idle -benchtime 1x

A blocked Read must have somewhere to put bytes. Each layer waits in a small array, and borrows 40 KB from a pool only
while it has part of a record. That costs a second system call for a large record that finds the reader idle.
Heap for each of 2,000 idle secure WebSockets, with the library, the client's socket and the fake agent counted in:

| small array | new | after a move |
|---|---|---|
| 1,024 bytes | 7,162 | 7,503 |
| 640 bytes | 6,467 | 6,732 |

I began with 1,024, and the test's smaller sample then crossed 8,000. Two AES-GCM states take 1,536 of the rest.
The handler's stack, 4.6 KB here, is on top.

## Fuzzing

Five minutes on one core for each of the records, the handshake's tap, the frames and both states: 0.7 to 1.3 million
inputs each, and no failure. No mutation gets past an AEAD, so the record fuzzer seals its input first.
