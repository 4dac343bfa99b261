# Tidewater's worker exited with its clients

**Found by:** reading every timer of the examples.

**How it showed.** In a test whose listener could not retire, as with a paused agent, the worker gave up 30 s after SIGTERM. Its exit would drop the clients and their acknowledged requests.

**Fix.** That timer is gone. The worker serves until its last connection has left, and a second signal ends it at once.

**Test.** `TestAWorkerDoesNotExitWithItsClients`.

**Cost.** A worker with clients and no agent needs the second signal.

## The other timers and limits

| where | what | verdict |
|---|---|---|
| `relayhttp` | the server's own timeouts; 5 s for a new client's head after `Shutdown` | as in `net/http` |
| `relayhttp` | three quarters of `MaxState`, for a head and an event's ID | the connection stays, or a new stream gets 431 |
| `relayws` | `MaxMessageSize`; 16 pongs owed | 1009; RFC 6455 allows it |
| `fanout` | 2 s for a link, 10 s for a session, and the backlogs of feeds and hubs | it reconnects, and reads what it missed |
| `fanout` | `PublishTimeout`, `MaxPublication`, `MaxBacklog`, the retention | an error, never a gap |
| Tidewater, the chat | the time for a dismissed client to read why | it is being ended anyway |
