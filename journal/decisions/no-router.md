# No router of our own

`relay router` decided which fronts got traffic, and told drains which to wait for. That put all traffic through one Linux machine
that could not be patched. It also judged a front by its daemon: with six working fronts whose daemons were stopped one by one, it
evicted five, and the power loss of the sixth silenced every client. It was deleted in `a54250f`; [its entry](router.md) says how it worked.

## Where the announcement lives

It has to outlive the daemon, end with the host, and be readable by BIRD, FRR and keepalived alike.

| option | why not |
|---|---|
| the daemon speaks BGP | the session would end with the daemon |
| the VIPs as addresses on a dummy link | a front whose program is missing would answer clients with resets |
| a blackhole route with a metric | keepalived would need a script, and systemd-networkd removes foreign routes that have no link |
| **two links, each with a route to the VIPs** | chosen |

At first exactly one link was up: preferred, or standby. But keepalived can only demand that a link is up, and a host that has just booted
must never be master: with no gate yet, its kernel would reset every client. So one link now means "announced", and the other adds "preferred". For the same reason the
agent puts the VIPs on `lo` itself, after its gate is attached.

The health check is answered by the front's eBPF, without state, in about 100 lines. A server in the daemon would fail with the daemon, and one under a
systemd socket would pass with no datapath. There are two ports, since a balancer that does not fail open must not be shown the preference.

## Standby is relative

The obvious rule is that a front which loses the store lowers its preference, and if all do, nothing changes. But a front whose daemon is dead cannot
lower its own. Stop one daemon and then the store, and that front would get all the traffic. So a front asks up to five others, and makes way only if half of them do better.
`TestEveryWorkingFrontKeepsItsShareWhateverDaemonsStop` stops them in that order.

## The barrier

With no evictions, somebody else must say that a front is off. The fronts ping one another, and each puts those that it cannot hear in its answer to a barrier.
That alone would be wrong for a front that is cut from the other fronts and the store, but not from the gateways, so the gateway pings it too, and watches its own counter.
Its own pings alone would be wrong for a front that is cut from it just then. `TestAStaleFrontThatIsAliveHoldsADrainUpAndIsNamed` has both.

This costs something that evictions gave. A front whose daemon is paused used to be evicted in 3 s, and the drain went on. Now the drain fails after 20 s, and names it.
Sending claims straight to the fronts' eBPF would remove that case. It was not built.

## Draining a front

Withdrawing at once is unsafe if the other fronts only believe that they are announced, as when their BIRD is dead. So a front first lowers its preference, and withdraws
once packets have stopped, which no router would allow without a better route. A drain with no traffic takes 1.2 to 1.3 s.

## One host in every part

The front and the gate stay two programs. When this host owns the bucket, the front wraps the packet and passes it to the gate, which is next on the link. Frames leave by
`bpf_redirect_neigh`, so they need no router between two hosts. Heartbeats to the host itself go round by `lo`, where a small program hands them to the link's.

## Wrong guesses

- Every test of three hosts under keepalived passed, and took 70 s longer than under BGP. The master solicits its IPv6 router from the VIP, and the gate dropped the answer.
  The tests' clients are patient, so only the clock showed it.
- A stale front left standby when the store then stopped for everybody, since only peers with the store counted as newer. An independent audit found it. Now it takes evidence to leave.
- Chaos failed behind routers: nine clients' packets had reached a front and gone no further. Their gateway was off, and on one subnet the front was still asking for it by ARP.
  Excusing that would have excused real losses too, so chaos gives its nodes fixed neighbours, and its judge is unchanged.
- FRR's session came up and its route was not used. It marks a redistributed route "incomplete", and BIRD on the other fronts says "IGP".
- The lab's balancer put a rebooted front back in the route on the strength of a check from before its power loss. The lab reboots in 100 ms.
- The daemon changed its links under a lock that each round of heartbeats took too. While the kernel's own lock on links was held for 12 s, no front noticed a frozen gateway. The audit found that as well.

## A roll of everything

`relay lab scale --gateways 8 --fronts 40 --routers 2 --firewall --roll-fronts --parallel 4 --off 2s` reboots 48 hosts in 80 to 95 s, under 8,000 connections at MTU 1500.
Nine runs lost nothing. **They do not settle the 200 ms**, since the 32 cores had a load average of 35 to 220 from other work.

| an echo on each connection every | p99 of the longest wait |
|---|---|
| 200 ms; 500 ms | 132 s; 120 s. The load's client then read nothing while it was behind, and did the same with no routers |
| 500 ms | 519, 555, 2,399, 934 and 160 ms |
| 2 s | 259 and 962 ms |

Beside the runs of 934 and 160 ms, a separate prober of 60 connections waited 60 and 52 ms at worst, though it missed the last 7 s of the first. That points at the load's one thread, and does not prove it.
With 4 gateways and 4 fronts the p99 was 48 ms.

## The lab

With `--routers`, the routers have one link each, on the fleet's bridge, and replies leave by the lab's own router. So losing one tests the clients' way in, and not the way back.

`--steering-skew` runs a build of `relay` with a tag. A proxy before the store would have tested the shipped daemon, but would have delayed failover's news behind the claims.
