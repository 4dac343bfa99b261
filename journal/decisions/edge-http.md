# relay-edge: reading HTTP without losing the power to move

**The problem.** Most public configurations for WebSockets route by path and set `X-Forwarded-For`. A proxy behind the edge could do both, but then it holds the connections and cannot be drained.

| question | chosen | why not the other |
|---|---|---|
| how much to read | every request | Reading only the first would do for WebSockets, but a second request would then reach a backend with the client's own `X-Forwarded-For`, and by the wrong route |
| `net/http`'s server and `ReverseProxy` | no | Their state is on goroutines' stacks, so a connection could move only between requests, and a long poll or an upload would hold up a drain |
| the parser | `http.ReadRequest` and `ReadResponse`, on a head that is whole | A resumable parser would have state to carry, and none for Go is as well kept |
| half a head, a chunk's line, pipelined requests | put back with `Unread` | The library carries those already. The pair's own state is a few numbers, and an idle one has no buffer. The price is that a head which comes a byte at a time is scanned again for each, which the limit of 32 KiB bounds |
| what a backend gets | framing written afresh; other fields as they came | Passing the head on as it came leaves two parsers to disagree. `Header.Write` sorts fields and changes their case, which small WebSocket clients do not bear |
| chunks | 60 lines of our own | The reader in `net/http` cannot be saved. Ours is strict, and drops extensions |
| pipelining to a backend | never | It is what lets a request follow a refused upgrade unread |
| legs | one at a time, for one client | Sharing legs among clients would tie buckets together. Keeping one for each route breaks the count of two descriptors for a client. So a client that alternates routes pays a dial each time |
| closing a leg | a reset, if the backend has acknowledged all | A FIN keeps the egress port for a minute, and keeps the leg in its group until the backend closes too |
| a backend that closes an idle leg | the client stays | Closing both is simpler, but loses a pipelined request for another route |
| a request that crosses that close | the client is closed with no response | A 502 would turn a race that clients retry into an error that they do not |
| a path such as `/ws/../admin` or `//ws` | 400 | Cleaning it changes what the backend gets, and servers clean in different ways. It is refused only where routes have paths |
| `Upgrade: h2c` | left out | After its 101, requests would pass unread |
| an older edge as a target | refuses the pair before the commit | HTTP's state is in the part that every build reads. After that part, where the idle time is, it would have been ignored, and the pair served as a plain one |

**Cost.** One client and one backend on loopback, on three shared cores, three runs each (`go test -bench Request ./proxy/edge`).

| a response of | passed unread | with `http` |
|---|---|---|
| 100 bytes | 56-59 µs | 76-77 µs |
| 1 MiB | 670-731 µs | 765-772 µs |

Parsing and writing both heads takes 8-9 µs and 23 allocations, and half of that is in `net/http`. A plain pair pays one pointer, and one test for nil in each wake-up.

**Wrong guesses.**

- I first ended the exchange as soon as its response was whole. A server may answer 202 and go on reading, and the client would then have believed in an upload that was cut. The body now goes on after a 2xx. After an error it does not, since a server that refused a body may read it as a request.
- I meant to leave the last close to the library. It answers late input with a reset, which can keep a client from reading its 431, and otherwise waits an hour for a client that never closes. The pair now drops input for 30 s itself.
- The kernel reports a reset once, and the next read gives a FIN. A reader that puts bytes back and reads again must remember the failure.

**A body that is left unread.** At first a leg was kept after a POST, since long polling is mostly POSTs. [That let a request through unread](../bugs/three-gaps-in-the-edges-routes.md).

**A test that could not be what was asked.** `TestAMoveDoesNotRestartTheIdleTime` was to use the kernel's real time of delivery after a move. The fake agent passes on the socket itself, so one that has carried a message says truly that it has just delivered. A socket that has sent nothing looks as a restored one does, so the test gained that case. It fails if the condition in `SinceDelivery` is taken out.
