# The router

Figures are from Linux 7.3 on a shared 32-core virtual machine.

## Fast, without flapping

A dead front should be out in a few hundred milliseconds, and a daemon on two busy cores can be that late with an answer. One
timeout cannot serve both, so we did not try one. The front's eBPF answers a ping, which needs no process to be scheduled, and
six misses in a row mean that it is dead. The daemon is asked over gRPC, and has 3 s. The router counts rounds, not time, so its own
stalls accuse nobody.

That makes a slow round a slow eviction. Each round read the route, and the kernel answers that under RTNL, its one lock for the
links of all namespaces. With other labs starting and stopping, a front that had lost the store was evicted after about 14 s, not 5, and a dead
gateway's buckets went unserved for 20 s, against a promise of 15. On that host, 80 rounds that only read the route took up to 9.7 s,
while 80 empty ones never took over 4.0. Now a round waits 25 ms for the answer, and then goes by the last one.

| fault | result |
|---|---|
| the datapath stops, with the link up | out of the route after 313 and 347 ms |
| power loss, then a drain at once | drained after 0.4 s (1.3 s on two cores with four busy loops) |
| paused, cut from everyone, or cut from the store, then a drain | drained after 2.2 to 2.9 s |
| none: a whole lab and 16 busy loops on two cores, 42 drains in 38 s | no eviction, and no lapsed lease |

The first three rows come from `go test ./test/faults -run Front -v`.

## Nexthop groups, not multipath routes

The lab began with plain multipath routes. IPv4 deletes the whole route when one of its links is removed, so the lab had to
edit the route before it cut a front's power, which no real failure would do. And a nexthop whose carrier returns is used
again at once, though the front behind it has just booted with empty tables.

The kernel deletes a nexthop *object* with its link's carrier, and never brings it back. That needs no daemon and no store. One
group serves both families if its nexthops are IPv6, so the router makes up a link-local address for each front, with the
link address that ARP found. The netlink library has no nexthop objects, so we build three requests by hand.

## What lagging means

Comparing revisions is wrong: a front that has just reloaded has the store's latest, and one at rest has that of its last
update. So a front reports both what it has applied and its last change, and lags only if it lacks another's change. With the
store down nothing changes, and nobody lags.

A front cut from every node still answers the router, and does not lag in a quiet fleet, while it drops its share of the
traffic. So a front also reports when it hears no gate.

## A write that comes late

An eviction that timed out could land after the front's readmission, and drains would stop waiting for a front in the route.
Every write of the router's is conditional on the one before, and a readmission always writes, even if the list looks clear.
