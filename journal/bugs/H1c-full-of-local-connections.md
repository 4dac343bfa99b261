# H1c: a worker that was full seemed to have room

**Found by:** chaos.

**How it showed.** Chaos's new `full-target` fills a gateway's only echo worker from its own host. A drain then gave that gateway 1,374 buckets,
whose new echo clients nobody would have accepted. The dry run named it as a target.

**Cause.** A worker stops accepting when all its sockets reach its capacity. Its agent counted only those that can move. So health checks,
local clients, and strangers who connect to the host's own address took room that the agent still offered.

**Fix.** The agent counts the others too (`handoff.Occupied`). No message or format changed.

**Tests.** `TestConnectionsThatNeverMoveTakeAWorkersRoom` and `full-target` both fail without it.

**Cost.** An entry in a map for each such socket, up to 262,144 for a link.

**Not done.** An application's other descriptors, such as a proxy's connections to its backend, are counted by neither the worker nor its agent.
A gateway that fills up keeps the buckets that it has, as [one whose workers hang](H4-a-gateway-with-no-worker.md) does.

**Review, by running.** Sockets that were reported twice or closed twice, and a restart of the agent, left the room right. A drain then went round the full gateway.
