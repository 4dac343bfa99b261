# The library as a module

Importing the library raised a user's `go` line to 1.26.8 and their gRPC with it, and did not compile on a Mac. Splitting off the
daemons fixed gRPC. The rest came from the library's own code and tests, since a test's imports count in `go.mod` too.

**Versions.** It requires x/sys 0.28, x/crypto 0.31 and protobuf 1.36.1, which are older than what gRPC 1.71 brings. They are floors: the
workspace builds with the latest, so one test runs the library's whole suite on Go 1.24.0 outside it. Another imports it into a fresh module,
compares the versions, and builds for macOS and Windows. Go 1.24 lacks one thing that a user can see: `ConnectionState.CurveID` is zero.

**Tests.** Six modules were needed only by tests.

| was | now |
|---|---|
| goleak, errgroup | 70 lines in `internal/testkit` |
| rapid, in one TLS test | random sizes and cuts, which the subtest's name records; nothing is shrunk |
| gobwas/ws, to build frames | 25 lines that follow the RFC, and share nothing with `relayws` |
| coder/websocket, gobwas/ws as a reference, nettest, rapid on WebSocket | moved to `lab/test/conformance`, as tests from outside |

Moving every such test out would have needed no new code. But most of those of `relayws` would have gone, and some look inside it.

**Other systems** get a listener on package `net`, where `Handoff` fails and `relaytest` skips. It has no build tag, so that it is tested on Linux.
It has been compiled for macOS and Windows, and not run there.
