# V32b: a front's drain ignored the routes to the egress addresses

**Found by** a tester, a model that wrote none of this.

**How it showed.** The router had the VIPs by both fronts, and the egress prefix by one. With quiet backends that front's drain exited 0, and after the power-off 0 of 40 pairs answered.

**Cause.** A leaving front [probed](W14-the-only-route.md) only the VIPs.

**Fix.** It probes an address in every prefix that it announces. That drain now exits 1.

**Test.** `TestALeavingFrontProbesEveryRouteThatItAnnounces`.

## V32, open

A probe that does not come back is taken to have gone to another front. But a firewall may have dropped it, or it may have taken a router that clients do not. By reading, it is also lost if keepalived's next master lacks that address.

Nothing was built. Another front could confirm that it got the probes. That would fail every drain of an idle front behind such a firewall, and still show nothing of a router that this front does not use.
`TestAFrontWhoseProbesAreDroppedDoesNotTakeThatForAnotherRoute` is expected to fail.
