# Metrics that cannot slow a handoff

## What a scrape may touch

The agent's counts belong to its loop, and a millisecond spent there is added to every freeze under way. `Status` walked every bucket.

| option | |
|---|---|
| a scrape asks the loop | fresh; but an unauthenticated caller sets the loop's load, and a stuck loop takes the metrics down just when they are wanted |
| the protocol updates gauges as it goes | fresh and cheap; but package `handoff` has no I/O or clock, and would gain a dozen places to forget |
| the daemon samples itself once a second | up to a second old; the cost does not depend on callers; the sample's age is a health check for free |

We took the third, and the ledger now keeps its count of buckets, so a sample looks only at handoffs and stragglers. Histograms and the
count of handoffs are updated as things happen, with atomic adds.

That keeps callers off the loop, but not off the CPU and the collector. We first allowed two scrapes at a time, at any rate. With 2^20 buckets a
scrape took 1.7 ms (p50 of 500, 17 KB), and a drain under back-to-back scrapes had a mean freeze of 23 ms, against 5 ms for the one before it.
The host's load average was over 200 and the two drains were not alike, so that proves nothing; but nothing bounded it either. Requests now
wait their turn, at 20 a second. In like drains, on a host still as busy, the mean was then 7.2 and 2.9 ms with such a caller, and 6.9 and 5.5 without.

A handoff's reason is a sentence, sometimes a peer's or a worker's, so as a label it has no bound. A code beside each sentence would
have changed the wire protocol, for the sake of a dashboard. The agent sorts sentences into twelve labels by phrase, and a test reads the
protocol's source so that a new sentence does not become `other` unnoticed.

## Steering lag

| option | |
|---|---|
| time a drain's barrier, at the agent | one clock; but one sample for each drain, coarse because it polls, and blind to the wait before the write |
| the router compares fronts' revisions | one clock; but in steps of 100 ms, and blind when all fronts are late together |
| put the commit's time in the claims | every write is a sample, from end to end, for ten bytes; but two clocks |

We took the third, and export the second and the commit-to-store time beside it, so that a wrong clock can be told from a slow front.
The time is in the write, not in each claim, so the figure is that of the write's slowest commit. On an idle lab the lags were 2 to 24 ms.
The long ones are the 25 ms that an agent leaves between writes, which the barrier would not have shown.

## Checking the queries

The PromQL parser comes only in Prometheus's main module, which would join in choosing the versions of gRPC and much else that we ship.
The test runs Debian's `prometheus` on the lab's backbone, which also evaluates the rules. A misspelt name is an empty answer there
and not an error, so the test asks for each metric, label and value by itself.

Plain rules would report every patched gateway, as down and then as dead. That is why `relay_gateways` has a `mode`, and
why the test powers off a drained gateway and expects silence.

## The doctor's MTU

A link's own MTU says nothing of the path. ICMP echo may be filtered or routed apart from UDP, and a tunnelled packet gets no answer. A
datapath answers a ping by turning the same frame round, padding and all, and ignores fragments. So a padded ping tests both directions,
with no change to the eBPF. It is sent without "don't fragment", so that the kernel learns no path MTU from it and the host is left as it was.
