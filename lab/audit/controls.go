package main

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"
)

// controls holds a drain's flags, cancel and where to their documents, in a healthy fleet.
func controls(r *round) {
	r.must("C12", "drain gw1 --dry-run --json") // no move is recorded, so P2 forbids one
	r.expectStates("C12", "serving", gateways...)

	before, _ := r.status()
	res := r.drain("gw1", "--to gw2")
	r.add(&r.record.calm, res.span)
	time.Sleep(sec)
	after, _ := r.status()
	came := after["gw2"].Connections - before["gw2"].Connections
	r.expect("C13", res.exit == 0 && came == before["gw1"].Connections, "drain --to exited %d, and %d of %d came", res.exit, came, before["gw1"].Connections)
	r.expect("C15", r.relay("cancel gw1").exit == 1, "cancel did not refuse a finished drain")
	r.expect("C12", r.relay("drain gw2 --to gw1 --dry-run --json").exit > 0, "a dry run found no blocker in a drained target")
	r.expectStates("C15", "drained", "gw1")

	detached := r.must("C14", "drain gw2 --within 20s --detach --json")
	time.Sleep(3 * sec)
	r.expectStates("C14", "draining", "gw2")
	r.must("C15", "cancel gw2")
	time.Sleep(sec)
	r.add(&r.record.moves, span{"gw2", detached.from, now()})
	r.expectStates("C15", "serving", "gw2")
	kept := r.sockets("gw2")
	r.expect("C14", len(kept) < after["gw2"].Connections, "a detached drain moved nothing")
	time.Sleep(3 * sec)
	r.expect("C15", maps.Equal(kept, r.sockets("gw2")), "connections moved after cancel")

	for _, g := range gateways[1:] {
		r.locate(g, r.sockets(g))
	}
	r.expect("C16", r.relay("where 198.19.1.1:9 --json").exit == 1, "where found a connection that never was")
}

func (r *round) expectStates(id, want string, names ...string) {
	states, _ := r.status()
	for _, g := range names {
		r.expect(id, states[g].State == want, "%s is %q at %v, not %s", g, states[g].State, now(), want)
	}
}

// locate checks relay where against the kernel, for ten of a gateway's connections.
func (r *round) locate(gateway string, held sockets) {
	for _, client := range slices.Collect(maps.Keys(held))[:min(10, len(held))] {
		var answer struct{ Flows []flow }
		_ = json.Unmarshal(r.must("C16", "where --json "+client.String()).stdout, &answer)
		f := answer.Flows
		right := len(f) == 1 && cmp.Or(f[0].Holder, f[0].Owner) == gateway && f[0].Worker == held[client]
		r.expect("C16", right, "%v is in process %d on %s, but where says %+v", client, held[client], gateway, f)
	}
}

// removal takes out a drained gateway, a dead one and a front, and brings them back as new.
func removal(r *round) {
	for _, n := range []string{"gw1", "front1"} {
		r.expect("C17", r.relay("remove "+n).exit == 1, "remove did not refuse %s, which serves", n)
	}
	r.expect("D1", r.powerOff("gw4", ""), "drain gw4 failed in a healthy fleet")
	r.lose("gw3", "kill")
	r.fault("kill front3")
	r.declareDead("gw3")
	for _, n := range []string{"front3", "gw4", "gw3"} {
		r.must("C17", "remove "+n)
	}
	r.expectStates("C17", "", "gw3", "gw4")
	r.reopen("gw4")
	r.fault("renew-cert gw3 & renew-cert gw4 & renew-cert front3")
	r.fault("restart gw3 & restart gw4 --wipe & restart front3")
	r.expectStates("C17", "serving", gateways...)
	r.rebalance()
	r.patch(func() {})
}

// balancing has the fleet fill two empty gateways by itself, and then do it again under faults.
func balancing(r *round) {
	fill := func(upset func()) (took span) {
		for _, g := range gateways[:2] {
			r.persist("C3", "drain "+g, func() bool { return r.drain(g, "").exit == 0 })
		}
		r.undrain("gw1")
		r.undrain("gw2")
		time.Sleep(3 * sec)
		states, _ := r.status()
		r.expect("B1", states["gw1"].Connections+states["gw2"].Connections == 0, "gateways were filled with balancing off")
		from := r.must("B1", "balance on").from
		upset()
		r.persist("B2", "filling to 80% of a share", func() bool {
			states, total := r.status()
			return 5*min(states["gw1"].Connections, states["gw2"].Connections) >= total
		})
		r.remark("filled in %.1f s", (now() - from).Seconds())
		to := r.must("B1", "balance off").to
		time.Sleep(5 * sec)
		for at := from; at < to; at += 2 * sec { // a bucket's traffic is unknown for 2 s after it moves
			r.add(&r.record.moves, span{from: at, to: min(at+2*sec, to) + 5*sec})
		}
		return span{from: from, to: to}
	}
	r.add(&r.record.calm, fill(func() {}))
	fill(func() {
		time.Sleep(upTo(r.rand, sec))
		r.suffer(outage{"kill-agent gw3 & pause gw1 & kill store1", "restart store1, restart-agent gw3 & resume gw1", 2 * sec})
	})
}
