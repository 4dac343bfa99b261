package sim

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
)

// This is liveness/lease.h of server/internal/kernel/datapath/bpf.

func (g *gate) leased() bool { return !g.host.off && (g.host.now < g.leasedUntil || g.host.closing) }

// hearFrom sees each packet that comes straight from a front. The lease runs from when that was sent.
func (g *gate) hearFrom(f *front, vouched bool, sent time.Duration) {
	if vouched && g.leased() {
		g.leasedUntil = max(g.leasedUntil, sent+failover.Lease)
	}
	g.askForLease(f)
}

// askForLease is a round trip with a front's kernel, if the lease is running low.
func (g *gate) askForLease(f *front) {
	h, asked := g.host, g.host.now
	if asked+failover.Lease/2 <= g.leasedUntil {
		return
	}
	// Every front gets a stamp, and any that knows of this gateway's death says so.
	g.toldOfDeath = g.toldOfDeath || slices.ContainsFunc(h.fronts, func(f *front) bool {
		return (f.refused[h.addr] == h.self || slices.Contains(f.barred, h.self)) && h.reaches(f) && f.reaches(h.machine)
	})
	if h.reaches(f) && f.vouches(h.machine) && !g.toldOfDeath {
		until := asked + failover.Lease
		if !f.sure() {
			until = min(until, g.resetsUntil-failover.ResetProof+failover.Lease)
		}
		h.carry(h.packets, func() {
			if f.reaches(h.machine) {
				g.leasedUntil = max(g.leasedUntil, until)
			}
		})
	}
}

// heartbeat reports whether the front gets an answer.
func (g *gate) heartbeat(f *front) bool {
	h := g.host
	if !f.reaches(h.machine) || h.chance(h.packets.loss) {
		return false
	}
	g.hearFrom(f, f.vouches(h.machine) && f.sure(), h.now)
	if h.reaches(f) && !f.isCut() { // one that is lost with it cannot speak for it
		h.heardAt = h.now
	}
	return h.reaches(f)
}
