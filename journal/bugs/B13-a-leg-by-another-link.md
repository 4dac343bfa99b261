# B13: a leg that was routed by another link could pass the fence

**Found by:** a trial on Kubernetes, where a capture showed every leg leaving by the pods' VXLAN and none by the gate's link.

**The report was partly wrong.** It said that such a leg is never fenced. But since [E13](E13-legs-by-another-link.md) every other link has a filter that fences legs, which is why that trial lost no client.
We dialled a leg over a VXLAN between namespaces, fenced its bucket, and wrote one byte:

| the VXLAN link | did the backend get the byte? |
|---|---|
| has had its filter put on | no |
| is new, so it has no filter yet | yes |
| has its filter, and a tcx program that passes every packet, as a pod network's may | yes |

In the last case the agent's own check of its fence passed, since that tries only the gate's link. So the fence on other links is a backstop, and no handoff can rely on it.

**Fix.** One rule: a leg keeps to the gate's link. `nic.Routes` asks the kernel for the route with the leg's addresses and ports, so policy rules count, and it looks at every path of a multipath route.
The agent asks at the dial, at the dump and at the restore. That covers a route that has changed since the dial, and a target whose route differs. The search for a dead gateway's legs asks too.
A refused dial fails, and a refused move leaves the pair working. `relay doctor` names the route, also for a prefix in `allow-backend`.

| option | why not |
|---|---|
| Make the fence on every link as good as the gate's | Each link would need its place kept, a trial before each handoff and a marker for its queue. A link with no Ethernet header still could not have its SYN rewritten |
| Refuse only tunnels, and trust a second Ethernet card | Both holes above are the same on any kind of link |
| Dial such a backend from the host's own address | Every pair would be pinned, and nobody would know until a drain failed |
| Bind legs to the gate's link | Every lookup and raw segment for that socket would need the device too, and a backend that the link cannot reach would only time out |
| Cache the answers | A stale one is the bug again. A lookup takes no lock that a busy host holds |
| Have a dry run list such pairs as unmovable | `--evict` ends those, and these need only their route mended |

**Cost.** A fleet whose backends lie behind a second link worked before, and now needs a policy route first. Each leg costs two route lookups on each side of its freeze.

**Left.** A route that changes during one freeze meets only the backstop. IPsec policies and a firewall's marks are invisible to a route lookup. A dry run names the route only after a move has been refused for it.
The test of a route that adds a tunnel could not be run, since the test kernel has none.

**Tests.** `TestOnlyARouteThatKeepsToTheLinkPasses`, `TestNoLegIsDialledOrMovedByAnotherLinkThanTheGates`.
