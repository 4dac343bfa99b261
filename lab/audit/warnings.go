package main

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// warn drains hosts whose power goes off after the deadline. The command names them as what, and must return in time.
func (r *round) warn(deadline time.Duration, what string, hosts ...string) (result, outcome) {
	res, took := r.timeApart(fmt.Sprintf("drain %s --deadline %v --json", what, deadline))
	var o outcome
	_ = json.Unmarshal(res.stdout, &o) // run has judged the JSON
	r.expect("N1", took <= deadline, "drain %s --deadline %v began at %v, and took %v", what, deadline, res.from, took)
	r.expect("D1", res.exit != 0 || o.Remaining == 0, "drain %s exited 0 with %d remaining", what, o.Remaining)
	r.countGivenUp(deadline, res, o, hosts...)
	for _, g := range onlyGateways(hosts) {
		if res.exit == 0 {
			r.add(&r.record.empty, span{g, res.to, forever})
		}
		r.allowMoves(g, res, o)
	}
	return res, o
}

// timeApart runs and times a command in a session of its own, since a burst can starve the audit's for seconds.
func (r *round) timeApart(line string) (result, time.Duration) {
	res := r.run(append([]string{"setsid", "bash", "-c", `LC_ALL=C TIMEFORMAT=%Rs; time "$0" "$@"`, *relayPath}, strings.Fields(line)...)...)
	said := strings.TrimSpace(res.stderr)
	took, err := time.ParseDuration(said[strings.LastIndexByte(said, '\n')+1:])
	r.check(err)
	r.note("%s took %v", line, took)
	return res, took
}

func onlyGateways(hosts []string) []string {
	return slices.DeleteFunc(slices.Clone(hosts), func(h string) bool { return !slices.Contains(gateways, h) })
}

// onEach spells an action on all hosts at once.
func onEach(action string, hosts []string) string {
	return action + " " + strings.Join(hosts, " & "+action+" ")
}

// preempt gives hosts 15 s at the peak of a burst and in an outage, and cuts their power the instant that the drain exits 0.
func (r *round) preempt(o outage, what string, hosts ...string) (res result) {
	r.burst(func() {
		var upset sync.WaitGroup
		defer upset.Wait()
		if after := upTo(r.rand, 200*time.Millisecond); o.fault != "" {
			upset.Go(func() {
				time.Sleep(after)
				r.suffer(o)
			})
		}
		if res, _ = r.warn(15*sec, what, hosts...); res.exit == 0 {
			if slices.ContainsFunc(hosts, func(h string) bool { return strings.Contains(o.repair, h) }) {
				upset.Wait() // the lab cannot strike or mend a host that is off
			}
			r.fault(onEach("kill", hosts))
		}
	})
	r.expect("N2", res.exit == 0, "drain %s missed its deadline at %v, beside %q: %s", what, res.to, o.fault, res.stdout)
	r.remark("%s took %v", what, (res.to - res.from).Round(time.Millisecond))
	if res.exit == 0 {
		r.fault(onEach("restart", hosts))
	}
	for _, g := range onlyGateways(hosts) {
		r.reopen(g)
	}
	r.undrain(what)
	r.rebalance()
	return res
}

// deadlines has a drain outwait the store, a target and a restart of its own agent.
func deadlines(r *round) {
	for _, o := range []outage{
		{},
		{"pause store1", "resume store1", 4 * sec},
		{"pause gw2", "resume gw2", 2 * sec},
		{"kill-agent gw1", "restart-agent gw1", sec},
		{"cut gw1 gw3", "heal gw1 gw3", 3 * sec},
	} {
		r.preempt(o, "gw1", "gw1")
	}
}

// missedDeadlines makes a drain impossible. It must say so in time, and end nothing, though it may evict.
func missedDeadlines(r *round) {
	miss := func(gateway, why string) outcome {
		res, o := r.warn(4*sec, gateway+" --evict 100/s", gateway)
		r.expect("N3", res.exit == 1 && strings.Contains(res.stderr+string(res.stdout), why), "drain %s exited %d, and should name %q: %s", gateway, res.exit, why, res.stderr)
		return o
	}
	r.burst(func() {
		worker := r.pids("gw1", "echo")
		r.signal(syscall.SIGSTOP, worker)
		r.expect("N3", miss("gw1", fmt.Sprint(worker[0])).Remaining > 0, "the paused worker's connections were not counted")
		r.signal(syscall.SIGCONT, worker)
		r.undrain("gw1")

		r.fault("pause store1")
		miss("gw2", "store")
		r.fault("resume store1")
		r.undrain("gw2")

		r.fault("freeze gw3")
		miss("gw3", "gw3")
		r.fault("thaw gw3")
		r.undrain("gw3")
	})
}

// evictions drains, in a burst, gateways on which some connections can never move, and some are kept by their application.
func evictions(r *round) {
	manners := []string{"plain", "pinned", "staying", "served"}
	everywhere(func(g string) { r.specimen(g, manners...) })
	for i, m := range manners {
		r.join(80, habit{kind: m, port: guestPort + uint16(i), pace: sec / 2, nearby: true, talk: (*client).echo})
	}
	evict := func(gateway string) {
		e := eviction{rate: 20, stuck: sockets{}}
		for line := range strings.Lines(r.ss(gateway, "-Htn", "state", "established", fmt.Sprintf("sport >= :%d and sport < :%d", guestPort, guestPort+3))) {
			client := netip.MustParseAddrPort(strings.Fields(line)[3])
			e.stuck[netip.AddrPortFrom(client.Addr().Unmap(), client.Port())] = elsewhere
		}
		res, o := r.warn(15*sec, fmt.Sprintf("%s --evict %d/s", gateway, e.rate), gateway)
		if r.expect("N2", res.exit == 0, "drain %s did not evict %d in time: %s", gateway, len(e.stuck), res.stdout); res.exit == 0 {
			r.fault("kill " + gateway)
		}
		r.expect("audit", len(e.stuck) > e.rate, "only %d connections of %s cannot move", len(e.stuck), gateway)
		e.span, e.counted = span{gateway, res.from, res.to}, o.Evicted
		r.record.evicting = append(r.record.evicting, e)
	}
	r.burst(func() { evict("gw1") })
	r.burst(func() {
		var drain sync.WaitGroup
		drain.Go(func() { evict("gw2") })
		r.suffer(outage{"pause gw3 & pause gw4", "resume gw3 & resume gw4", 4 * sec}) // what waits for a target can move
		drain.Wait()
	})
}

// manyHosts drains a zone, then several hosts by name, and then a gateway that another command is filling.
func manyHosts(r *round) {
	together := func(o outage, what string, hosts ...string) {
		res := r.preempt(o, what, hosts...)
		var drains []span
		for _, g := range onlyGateways(hosts) {
			drains = append(drains, span{g, res.from, res.to})
		}
		r.record.together = append(r.record.together, drains)
	}
	together(outage{}, "--zone zone1", "gw1", "gw4", "front1", "store1")
	together(outage{"kill-agent gw5", "restart-agent gw5", sec}, "--zone zone2", "gw2", "gw5", "front2", "store2")
	together(outage{"pause gw1 & cut gw2 gw6", "resume gw1 & heal gw2 gw6", 2 * sec}, "gw1 gw2 gw3 front3", "gw1", "gw2", "gw3", "front3")
	r.burst(func() {
		var drains sync.WaitGroup
		for _, g := range gateways[2:] {
			drains.Go(func() {
				res, _ := r.warn(15*sec, g, g)
				if r.expect("N2", res.exit == 0, "drain %s failed beside other drains: %s", g, res.stdout); res.exit == 0 {
					r.fault("kill " + g)
				}
			})
			time.Sleep(upTo(r.rand, 200*time.Millisecond))
		}
		drains.Wait()
	})
}
