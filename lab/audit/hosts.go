package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// firewall follows hosts.md, and begins as a distribution's does.
const firewall = `flush ruleset
table inet filter {
	chain input {
		type filter hook input priority filter; policy drop
		ct state untracked accept
		ct state established,related accept
		ct state invalid drop
		iif lo accept
		meta l4proto { icmp, icmpv6 } accept
		tcp dport { 7400, 7410 } accept
		meta l4proto tcp reject with tcp reset
	}
}
`

// firewallReloads reloads every gateway's firewall, at rest, in a drain and among moves.
func firewallReloads(r *round) {
	reload := func(names ...string) {
		for range 3 {
			for _, g := range names {
				r.on(g, "nft", firewall)
			}
			time.Sleep(upTo(r.rand, sec))
		}
	}
	r.steadily(func() {
		reload(gateways...)
		r.shuffle(func() { reload(gateways...) })
	})
	r.patch(func() { reload(gateways[1:]...) })
}

// frontLosesPrograms takes the pins from keepalived's master, whose kernel has the VIPs and so could reset everybody.
func frontLosesPrograms(r *round) {
	for range 2 {
		fronts := r.named("front")
		i := slices.IndexFunc(fronts, func(f string) bool { return strings.Contains(r.on(f, "ip", "address"), r.lab.VIP4.String()+"/") })
		if r.expect("audit", i >= 0, "no front has the VIP"); i < 0 {
			return
		}
		r.check(os.RemoveAll(filepath.Join(r.pinDir(fronts[i]), "front")))
		time.Sleep(1500 * time.Millisecond)
		r.fault("restart-agent " + fronts[i]) // as its unit would
		time.Sleep(5 * sec)
		r.steadily(func() {})
	}
	r.patch(func() {})
}

// sickTarget drains beside the lightest gateway, whose workers are all paused. A move from that one must own up to what it leaves.
func sickTarget(r *round) {
	r.mustPowerOff("D1", "gw2", "nothing")
	paused := r.workers("gw2")
	r.signal(syscall.SIGSTOP, paused)
	r.steadily(func() {
		r.mustPowerOff("D8", "gw1", "a target with paused workers")
	})
	r.signal(syscall.SIGCONT, paused)

	defer r.hang("gw3", r.workers("gw3"))()
	res, o := r.operate("gw3", "move --from gw3 --count 100")
	r.expect("C6", res.exit == 1 && o.Remaining > 0, "a move from paused workers exited %d, with %+v", res.exit, o)
}

func (r *round) workers(gateway string) (pids []int) {
	for _, p := range r.labStatus().node(gateway).Processes {
		if p.Role != "agent" {
			pids = append(pids, p.Pid)
		}
	}
	return pids
}

// noWorkers crashes all of a gateway's workers. Its share of new clients must be served elsewhere, and by itself once it has workers.
func noWorkers(r *round) {
	r.lose("gw2", "kill-worker")
	r.lose("gw2", "kill-worker")
	from := now()
	time.Sleep(servedAgain)
	r.steadily(func() {
		r.join(200, habits[0])
		time.Sleep(sec)
		r.add(&r.record.returns, span{"gw2", from, now()})
		r.fault("restart-workers gw2")
		time.Sleep(5 * sec)
		r.join(200, habits[0])
	})
	r.patch(func() {})
}
