package main

import (
	"slices"
	"sync"
	"time"
)

const (
	toldWithin     = 5 * time.Second  // after one gateway's grace period
	zoneToldWithin = 30 * time.Second // after a zone's loss, with the shortest grace period
)

// A notice is a loss that the fleet must find out by itself, and in time.
type notice struct {
	loss   span
	grace  time.Duration // those that send for so long after it must be told
	within time.Duration
}

// crashInABurst freezes one gateway for half of a short grace period, which must cost nothing, and later cuts another's power.
func crashInABurst(r *round) {
	r.burst(func() { r.suffer(outage{"freeze gw1", "thaw gw1", r.grace() / 2}) })
	r.burst(func() {
		r.record.notices = []notice{{r.lose("gw2", "kill"), r.grace(), r.grace() + toldWithin}}
		time.Sleep(r.grace() + toldWithin)
	})
	time.Sleep(servedAgain - r.grace())
}

// zoneDies cuts the power of a third of the fleet, whose gateways then have three grace periods.
func zoneDies(r *round) {
	grace := 3 * r.grace()
	r.burst(func() {
		var zone sync.WaitGroup
		zone.Go(func() { r.lose("gw2", "kill") })
		zone.Go(func() { r.lose("gw5", "kill") })
		r.fault("kill front2 & kill store2")
		zone.Wait()
		for i, loss := range r.record.losses {
			r.record.unproven[i].to = loss.from + grace
			r.record.notices = append(r.record.notices, notice{loss, grace, zoneToldWithin})
		}
		time.Sleep(zoneToldWithin)
	})
}

// judgeNotices wants each client on the clean path that sent during the grace period reset in time, and each backend too.
func (v *verdict) judgeNotices(r *record) {
	for _, n := range r.notices {
		dark := r.darkened[n.loss]
		silence, due := span{from: dark, to: n.loss.from + n.grace}, dark+n.within
		var clients, backends []time.Duration
		var unserved time.Duration
		for _, c := range r.conns {
			if c.timed && c.dialed > dark && c.open-c.dialed >= sec {
				unserved = max(unserved, c.dialed-dark)
			}
			if c.err == nil || c.open > n.loss.from || !r.wasOn(c, n.loss) {
				continue
			}
			if c.timed && slices.ContainsFunc(c.sent.marks, func(m mark) bool { return silence.holds(m.at) }) {
				told := r.toldAt(c)
				clients = append(clients, told-dark)
				v.expect("N6", told <= due, "it was told %v after the crash: %v", told-dark, story{r, c})
			}
			for _, l := range r.legs {
				if l.client == c.local && !l.fin {
					backends = append(backends, l.ended-dark)
					v.expect("E4", l.ended <= due, "the backend was told %v after the crash, on %v: %v", l.ended-dark, l.egress, story{r, c})
				}
			}
		}
		v.expect("audit", len(clients) > 0, "no client of %s sent during its grace period", n.loss.gateway)
		v.remark("%d clients of %s told in %v to %v; the last SYN was lost after %v", len(clients), n.loss.gateway, quantile(clients, 0), quantile(clients, 1), unserved.Round(time.Millisecond))
		if len(r.legs) > 0 {
			v.expect("audit", len(backends) > 0, "%s had no leg", n.loss.gateway)
			v.remark("%d backends told in %v to %v", len(backends), quantile(backends, 0), quantile(backends, 1))
		}
	}
}

// toldAt returns when the reset that ended c left a gateway. The audit may be slow to read it.
func (r *record) toldAt(c *conn) instant {
	if sent := r.during(c); len(sent) > 0 && sent[len(sent)-1].rst {
		return sent[len(sent)-1].at
	}
	return c.ended
}
