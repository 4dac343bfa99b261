# Ordinary hosts

**The problem.** The lab's hosts had a raised MTU, no firewall, no other listener and no other eBPF program, and an outside audit
found that Relay relied on each of these. [The reference](../../docs/reference/hosts.md) says what it does now. Each fix has a test that
we saw fail with the fix taken out; where one is quoted below, it is that run.

## Another pin directory

A front restarted with another `--pin-dir` attached behind its old program, which went on steering by a table that nobody updated.

Taking the old maps over needs `CAP_SYS_ADMIN`, and so does merely reading an attached program's name. The daemons do not have that.
Running first and hiding the old program would do for a front, but a gate with new maps has lost its connections. So a daemon refuses
to start. It knows Relay's programs by labels among the link's alternative names, which last as long as the link and owe nothing to
any path. A label goes up before its program, so no crash leaves one unlabelled.

## Ports

The gate stops only SYNs. Stopping every packet would have needed exceptions for connections that outlive their listener, and would
have kept a successor from resetting a dead gateway's clients on a port where it has no worker.

The open ports are a pinned map, so they outlast the agent. Marking the listening socket instead would have closed a port whose worker
restarted while the agent was down. The map's value is the port's owner, which replaced the guess that a new agent used to make from
the owners of sockets (`recallPortOwners`, removed in b25ba5f).

## MTU and ECN

The gate lowers the MSS in each SYN-ACK, and clears the ECN flags in each SYN. A route's `advmss` and `tcp_ecn=0` would do the same, but
they belong to whoever configures the host, and reach its other traffic. Without the clamp, clients that hear no ICMP time out at MTU 1460.

The front also answers "too big". It used to pass any offloaded batch unmeasured, and veth carries a batch whole whatever its size, so the
tests switch offloads off. The setting `mtu` defaults to 1500 and not to the link's own, so that a connection which began on a gateway
with jumbo frames can move to one without.

## Firewalls

Beside `ct state invalid drop`, a drain gave up after 47 s and 223 aborts: "forging a segment: operation not permitted". Loosening
conntrack with sysctls would change it for the whole host, so we did not try that. The agent marks the VIPs' packets as untracked.
An `accept` in our table cannot overrule a `drop` in another, so a firewall that drops by default needs one rule, and the doctor looks for it.

Debian's `nftables.conf` begins with `flush ruleset`, so installing the table once is not enough. The daemons check it every second, with
their place among the link's programs, LRO and the queue. A program cannot be attached to one hook twice, so taking back the first place
loads a copy, attaches that, and then detaches the old one. The fence is never down, though arriving packets may be dropped for a moment.

**A wrong guess:** a test on a macvlan failed for IPv4 alone, and we suspected the gate. The parent device was answering ARP for it.
