package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These rounds are lab/machines/roll on one machine: gateways and fronts behind stock routers, each off for 5 s in its turn.
const (
	fleetRollFlags = "--reboots --within 20s --health-timeout 2m"
	offFor         = 5 * sec
)

// rollFleet runs or resumes a roll. Its hook does nothing, and the host then loses its power.
func (r *round) rollFleet() rolled {
	var reboots sync.WaitGroup
	defer reboots.Wait()
	return r.roll(fleetRollFlags, func(_ context.Context, host string) bool {
		reboots.Go(func() {
			r.power(host).Lock()
			defer r.power(host).Unlock()
			r.suffer(outage{"kill " + host, "restart " + host, offFor})
			r.reopen(host)
		})
		return true
	})
}

func fleetRoll(r *round) {
	o := r.rollFleet()
	r.completed(o, 1, slices.Concat(r.named("front"), gateways)...)
	r.add(&r.record.calm, o.span)
	r.record.bounded = o.span
}

// fleetRollUnder has rolls follow one another while faults strike. One that stops is resumed.
func fleetRollUnder(faults func(*round)) func(*round) {
	return func(r *round) {
		var repaired atomic.Bool
		var rolling sync.WaitGroup
		r.record.bounded.from = now()
		rolling.Go(func() {
			for ended, tries := false, 0; !ended || !repaired.Load(); time.Sleep(3 * sec) {
				if repaired.Load() {
					tries++
				}
				if ended = r.rollFleet().exit == 0; !ended && tries > 0 {
					r.expect("R5", false, "a roll that was resumed after the last repair failed at %v", now())
					return
				}
			}
		})
		faults(r)
		repaired.Store(true)
		rolling.Wait()
		r.record.bounded.to = now()
		r.expectStates("R2", "serving", gateways...)
	}
}

// midDrain waits until a gateway is well into its drain. It returns that one, and one of its targets.
func (r *round) midDrain() (source, target string) {
	for end := now() + 3*time.Minute; now() < end; time.Sleep(sec / 2) {
		states, _ := r.status()
		in := func(state string) []string {
			return slices.DeleteFunc(slices.Clone(gateways), func(g string) bool { return states[g].State != state || states[g].Connections == 0 })
		}
		if sources, targets := in("draining"), in("serving"); len(sources) > 0 && len(targets) > 0 {
			time.Sleep(upTo(r.rand, 3*sec))
			return sources[0], targets[r.rand.IntN(len(targets))]
		}
	}
	r.expect("R5", false, "no drain had begun by %v", now())
	return "gw1", "gw2"
}

// upset applies a fault for which clients may wait, and then lets them all catch up, so that each wait has one cause.
func (r *round) upset(name string, fault func()) {
	r.power(name).Lock()
	from := now()
	fault()
	s := span{name, from, now()}
	r.power(name).Unlock()
	r.add(&r.record.upsets, s)
	time.Sleep(retriedBy(s) + noticeable - now())
}

func powerLosses(r *round) {
	cutPower := func(gateway string) {
		r.upset(gateway, func() {
			r.lose(gateway, "kill")
			time.Sleep(offFor)
			r.fault("restart " + gateway)
		})
	}
	for _, other := range []string{"front2", "router1"} {
		source, _ := r.midDrain()
		cutPower(source)
		_, target := r.midDrain()
		cutPower(target)
		r.upset(other, func() { r.suffer(outage{"kill " + other, "restart " + other, offFor}) })
	}
	r.midDrain() // and nobody may wait for the stores
	r.suffer(outage{"kill store1 & kill store2 & kill store3", "restart store1 & restart store2 & restart store3", offFor})
}

func partitions(r *round) {
	for _, ends := range []func(source, target string) (string, string){
		func(source, target string) (string, string) { return source, target },
		func(source, _ string) (string, string) { return source, "" },
		func(_, target string) (string, string) { return target, "" },
		func(source, _ string) (string, string) { return source, "front1" },
		func(_, target string) (string, string) { return target, "front2" },
		func(string, string) (string, string) { return "front3", "" },
		func(source, _ string) (string, string) { return source, "store1" },
		func(string, string) (string, string) { return "store2", "" },
		func(string, string) (string, string) { return "router2", "" },
	} {
		name, peer := ends(r.midDrain())
		r.upset(name, func() { r.suffer(outage{"cut " + name + " " + peer, "heal " + name + " " + peer, offFor}) })
	}
}

// judgeUpsets bounds every wait on the clean path. A delivery or a handshake may take 2 s. If a fault
// meets it, it may take until TCP's first retry after the repair, and 2 s more.
func (v *verdict) judgeUpsets(r *record, replies, pushes map[*conn][]delay) {
	if r.bounded.to == 0 {
		return
	}
	var judged int
	var worst time.Duration
	for _, c := range r.conns {
		if !c.timed {
			continue
		}
		end := r.judgedUntil(c)
		for _, d := range slices.Concat([]delay{{c.dialed, c.open - c.dialed}}, replies[c], pushes[c]) {
			if !r.bounded.holds(d.due) || d.due >= end {
				continue
			}
			came := d.due + min(d.late, end-d.due)
			if judged, worst = judged+1, max(worst, came-d.due); came >= r.deadline(d.due) {
				v.expect("R8", false, "what was due at %v came at %v: %v; next: %s", d.due, came, story{r, c}, r.nextSegments(c, d.due))
				break
			}
		}
	}
	v.expect("audit", judged > 0, "nothing was due during the roll")
	v.remark("%d deliveries among %d faults, at worst %v late (the audit itself %v)", judged, len(r.upsets), worst.Round(time.Millisecond), r.worstHiccup(r.bounded))
}

func (r *record) deadline(due instant) instant {
	by := due + noticeable
	for _, u := range r.upsets {
		if u.from <= due+noticeable && due <= retriedBy(u) {
			by = max(by, retriedBy(u)+noticeable)
		}
	}
	return by
}
