# relay-edge: its backends in `relay status`

**The problem.** No command showed the edge's listeners, its backends or their health. An operator had to scrape each process, and metrics are off by default.

| question | chosen | why not the other |
|---|---|---|
| how the command hears | each process tells its agent, which the command asks | Processes have no port that the fleet knows, and no certificate |
| which message | a new `Report`, sent only if the agent's `Vips` asks for it | An older agent drops a link for a message that it does not know. Fields in `Ready` would be safe, but each count that changes would then step the handoff's core |
| when | each second, if anything has changed | Asking the workers would make `status` wait for one that is paused |
| which call | `Proxies`, for operators | `Status` also answers every probe of a drain, and neighbours' checks |
| a client's backend | from the agent's own record of its legs | It needs nothing of the worker. A leg from the host's address is not in that record |
| a lone backend | gets a SYN at each check, which only `status` heeds | It is dialled whatever a check says, so it had none. But a route often has one backend, and "unchecked" is no answer |
| when a certificate's alert fires | under 14 days left and unchanged for 14, or under an hour | A fixed 14 days would always fire for short-lived certificates and weekly revocation lists |

A worker is not trusted, so the agent bounds what it keeps, and replaces what cannot be printed.
