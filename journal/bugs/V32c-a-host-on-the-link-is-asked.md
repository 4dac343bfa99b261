# V32c: a ping of the hosts on a front's link was tried, and taken out

**bc41bd56 built the rule below, and was reverted.** V32c is as wide as it was. The last section says why, and all before it describes that commit, and not the release.

**The problem.** A client or a backend on the fronts' subnet can have a route through one front, from an operator or from an ICMP redirect. If it was idle, that front's drain exited 0, and it hung at the power-off.
The front had seen that host's packets, and had chosen [not to note them](V32-every-router-must-be-seen.md). So this part of V32c could be seen, and was not.

**The rule.** A front notes each host that hands it a segment of a connection with no router between. While it is leaving, it pings those in the name of the address, as often as it probes the routers.
The answer goes where that host's connections go. If it comes here, it is a packet that still arrives, and the old rule keeps the front. Nothing was added to the decision.

The earlier objections were that hosts would fill the routers' map, and that one which answers no ping would fail every drain. The hosts have a map of their own, and their silence holds nothing up.
So a drain fails anew only if a host that has used this front directly still routes that address through it.

| option | verdict |
|---|---|
| Ping every neighbour in the kernel's table, which needs no eBPF | Not built. It sends to hosts that are no clients. A router that sends redirects would also point each of them at the next front, whose drain would then fail. |
| Treat a host as a router, which must be heard at another front | Not built. One that answers no ping, and has since been given a sound route, would fail every drain until the front boots. That boot is what the drain is for. |
| An LRU map | Written, and replaced before it ran. Each CPU takes up to 128 free entries for itself, so a small one can forget live hosts on a large machine. |
| Note a host, ping it, and go by the answers that return | Chosen. |

Two guards came from reading. A reset or a SYN is not noted, since a front's own probes can be redirected to another front. And the ping has a hop limit of 1, since a distant sender can choose a hop limit that looks like a neighbour's.

**Cost.** A host's packet now takes the path of a router's, through the same cache. A leaving front sends 20 pings a second for each of at most 1,024 entries. Behind a router that sends redirects, a noted host's answers can themselves earn it a redirect to the next front. That was not tried.

**Tests.** `TestALeavingFrontStaysForANeighbourWithAStaticRoute` was an expected failure. It now holds an idle connection in each family, demands the refusal, removes the route, and demands a drain that no client notices.

## What is argued, and not fixed

- **A router or a host that has sent this front nothing** since its boot. The front has had the same packets as in a sound network, where the drain must exit 0. So to refuse it as unknown is to refuse every drain.
- **A host that answers no ping,** or came after the 1,024th. It looks like one whose route has been mended. `TestALeavingFrontStaysForANeighbourThatAnswersNoPing` shows it.

A balancer that is taken out by its health check or by BGP has the same blindness, since a static route obeys neither. No such balancer was run for this entry.
That does not make it a limit. The gateways could prompt every idle client, and the front could see whose answers it gets. That is a new step of the protocol, with a packet for each of millions of clients, and was not built. V32c stays open.

## Why it was taken out

The answer to a ping is a packet like any other, so a router that sends ICMP redirects points the idle host at the next front. Linux keeps that route for 300 s. The question thus makes the fault that it looks for.
This was shown on a lab with one BGP router, two fronts, and one idle client on their subnet, whose route led through the router.

| the client had once sent directly to | the first front's drain | then the second's |
|---|---|---|
| both fronts | exits 0, and the client is redirected | fails, though it was sound before the ping |
| the first alone | the same | exits 0, though the client now routes through it |

Without redirects the rule did no harm. Sound drains took 1.2 to 2.8 s in ten labs with keepalived, BGP, zones and shared hosts, and 1.2 s beside 1,100 hosts that had gone. It also caught an idle backend's static route to the egress addresses.

To try again, provoke an answer that earns no redirect. An ICMP error should be one in IPv4, but hosts ration those, and IPv6 was not looked into. That was not built.
