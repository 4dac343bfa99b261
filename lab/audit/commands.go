package main

import (
	"context"
	"fmt"
	"sync"
	"time"
)

// commands holds each command to its documents, in a healthy fleet.
func commands(r *round) {
	r.usage()
	r.namespaces()
	r.freshness()
	r.accuracy()
	r.within()
	r.cancelling()
	r.detaching()
	r.allButOne()
}

func (r *round) usage() {
	for _, line := range []string{
		"nonsense", "drain", "drain gw1 --zone zone1", "drain gw1 --within soon", "drain gw1 --within -1s", "undrain", "status gw1",
		"move --from gw1", "move --count 5", "move --from gw1 --count -5", "move --from gw1 --to gw1 --count 5", "rebalance --nonsense",
		"lab nonsense", "lab fault nonsense gw1", "lab fault kill", "lab wan client1 --loss lots",
	} {
		exit := r.relay(line).exit
		r.expect("C1", exit == 2, "relay %s exited %d, not 2", line, exit)
	}
	for _, line := range []string{
		"drain gw9 --json", "undrain gw9", "move --from gw1 --to gw9 --count 5 --json", "lab fault kill gw9",
		"status --name absent --json", "lab status --name absent --json", "drain gw1 --name absent --json", "rebalance --name absent --json",
	} {
		r.expect("C1", r.relay(line).exit > 0, "relay %s exited 0", line)
	}
}

func (r *round) namespaces() {
	for _, n := range r.lab.Nodes {
		res := r.run("ip", "netns", "exec", n.Netns, *relayPath, "status", "--json")
		r.expect("C9", res.exit == 0, "status exited %d in %s", res.exit, n.Netns)
		for _, outside := range []string{"203.0.113.1", "2001:db9::1"} {
			r.expect("L5", r.run("ip", "-n", n.Netns, "route", "get", outside).exit != 0, "%s has a route to %s", n.Name, outside)
		}
	}
	r.expect("L1", r.run(*relayPath, "lab", "exec", "client1", "--", "true").exit == 0, "lab exec failed")
}

func (r *round) freshness() {
	const more = 100
	_, before := r.status()
	r.expect("C8", before == int(r.load.dials.Load()), "status counts %d of %d connections", before, r.load.dials.Load())
	stay, leave := context.WithCancel(r.load.running)
	var open, gone sync.WaitGroup
	for range more {
		own := fork(r.rand)
		open.Add(1)
		talk := func(c *client) error { open.Done(); return c.echo() }
		gone.Go(func() {
			r.load.visit(stay, habit{kind: "counted", port: echoPort, pace: sec, nearby: true, talk: talk}, own)
		})
	}
	open.Wait()
	time.Sleep(sec)
	_, during := r.status()
	leave()
	gone.Wait()
	time.Sleep(sec)
	_, after := r.status()
	r.expect("C8", during == before+more && after == before, "with %d more for a while, status counted %d, %d, %d", more, before, during, after)
}

func (r *round) accuracy() {
	for _, n := range []int{*clients / 10, *clients / 30} {
		before, _ := r.status()
		res, o := r.operate("gw1", fmt.Sprint("move --from gw1 --to gw2 --count ", n))
		time.Sleep(sec)
		after, _ := r.status()
		left, came := before["gw1"].Connections-after["gw1"].Connections, after["gw2"].Connections-before["gw2"].Connections
		r.expect("C6", res.exit == 0 && near(o.Moved, n) && left == o.Moved && came == o.Moved,
			"move %d exited %d and claims %d; %d left and %d came", n, res.exit, o.Moved, left, came)
		r.record.calm = append(r.record.calm, span{from: res.from, to: now()})
	}
	r.rebalance()
	time.Sleep(sec)
	states, total := r.status()
	for _, g := range states {
		r.expect("C10", near(g.Connections, total/len(states)), "after a rebalance of %d: %+v", total, g)
	}
}

func near(got, want int) bool { return 10*max(got-want, want-got) <= want }

// bursts drains just as the traffic multiplies, and stays so. A drain gives way to that, but must still end, and in time.
func bursts(r *round) {
	r.burst(func() {
		res := r.drain("gw1", "--within 6s")
		r.expect("C5", res.exit == 0 && res.to-res.from >= 3*sec && res.to-res.from <= 6*sec, "drain --within 6s exited %d after %v", res.exit, res.to-res.from)
	})
	r.undrain("gw1")
	r.rebalance()
	r.burst(func() {
		res := r.drain("gw2", "")
		r.expect("D1", res.exit == 0, "a drain in a burst failed")
		r.remark("a drain in a burst took %v", (res.to - res.from).Round(time.Millisecond))
	})
}

func (r *round) within() {
	res := r.drain("gw1", "--within 6s")
	took := res.to - res.from
	r.expect("C5", res.exit == 0 && took >= 3*sec && took <= 6*sec, "drain --within 6s exited %d after %v", res.exit, took)
	r.record.calm = append(r.record.calm, res.span)
	r.expect("C3", r.drain("gw1", "").exit == 0, "a drained gateway cannot be drained again")
	onto, _ := r.operate("gw2", "move --from gw2 --to gw1 --count 50")
	r.expect("D3", onto.exit != 0, "a move to a drained gateway exited 0")
	r.undrain("gw1")
	time.Sleep(sec)
	states, _ := r.status()
	r.expect("C7", states["gw1"].State == "serving" && states["gw1"].Connections == 0, "after undrain: %+v", states["gw1"])
	r.rebalance()
}

func (r *round) cancelling() {
	var drain sync.WaitGroup
	drain.Go(func() { r.expect("C11", r.drain("gw2", "--within 20s").exit == 1, "a cancelled drain did not exit 1") })
	time.Sleep(2 * sec)
	states, _ := r.status()
	r.expect("C8", states["gw2"].State == "draining", "during its drain: %+v", states["gw2"])
	r.undrain("gw2")
	drain.Wait()
	states, _ = r.status()
	r.expect("C11", states["gw2"].State == "serving" && states["gw2"].Connections > 0, "after a cancelled drain: %+v", states["gw2"])
}

// detaching interrupts a drain's command. The drain must finish without it.
func (r *round) detaching() {
	res := r.run("timeout", "--preserve-status", "--signal=INT", "1", *relayPath, "drain", "gw3", "--within", "4s", "--json")
	r.expect("C1", res.exit == 1, "an interrupted drain exited %d", res.exit)
	time.Sleep(4 * sec)
	r.record.moves = append(r.record.moves, span{"gw3", res.from, now()})
	states, _ := r.status()
	r.expect("D5", states["gw3"].State == "drained", "after an interrupted drain: %+v", states["gw3"])
	r.undrain("gw3")
	r.rebalance()
}

func (r *round) allButOne() {
	from := now()
	for _, g := range gateways[1:] {
		r.expect("D4", r.powerOff(g, ""), "drain %s failed in a healthy fleet", g)
	}
	time.Sleep(sec)
	r.record.calm = append(r.record.calm, span{from: from, to: now()})
	r.expect("D4", r.drain("gw1", "").exit == 1, "the drain of the last gateway did not exit 1")
	states, _ := r.status()
	r.expect("D4", states["gw1"].State == "serving" && states["gw1"].Connections > 0, "the last gateway: %+v", states["gw1"])
}
