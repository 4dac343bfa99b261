package failover

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// DefaultResetRate is how many clients a fleet resets in a second, when it has lost several gateways at once.
const DefaultResetRate = 10_000

// A Waiter is a client that has sent to a quiet bucket, and has no socket on the successor; or that is a straggler's.
type Waiter struct {
	Flow   steering.Flow
	Ack    uint32     // its last, which is the sequence number that it takes a reset with
	Holder netip.Addr // that got the copy
	Other  netip.Addr // a second holder that may have the connection, if there is one
	Quiet  bool       // its bucket still is, or is moving, or it still has a straggler's route
}

// A Resetter decides when a successor resets its waiters. They have backed off
// by the time of a death, and might not send again for two minutes.
type Resetter struct {
	rate    float64
	members fleet.Members
	died    map[netip.Addr]bool          // and may have booted since
	needed  map[netip.Addr]time.Duration // when each of those was last down, or had a waiter
	paced   bool
	credit  float64
	at      time.Duration
}

// NewResetter takes the whole fleet's rate, of which each serving gateway has an equal share.
func NewResetter(rate int) *Resetter {
	return &Resetter{rate: float64(rate), died: map[netip.Addr]bool{}, needed: map[netip.Addr]time.Duration{}}
}

// See takes the latest members.
func (r *Resetter) See(m fleet.Members) {
	for _, p := range m.DeadSince(r.members) {
		r.died[p.Addr] = true
		delete(r.needed, p.Addr)
	}
	for _, g := range m.Gateways {
		if g.Down() {
			r.died[g.Addr] = g.Life == fleet.Dead
		}
	}
	r.members = m
}

// Resets are what to do with the waiters now.
type Resets struct {
	Send, Forget []Waiter
	Paced        bool // the rest must not be reset out of turn, though they send
	More         bool // some of the rest will be due in a moment
}

// Due takes every waiter. One gateway's are reset at once. Those of several are paced, until none is left.
func (r *Resetter) Due(now time.Duration, waiters []Waiter) (due Resets) {
	down, lost, serving := map[netip.Addr]bool{}, map[netip.Addr]bool{}, 0
	for _, g := range r.members.Gateways {
		if down[g.Addr] = g.Down(); g.TakesBuckets() {
			serving++
		}
	}
	isLost := func(addr netip.Addr) bool { return r.died[addr] || down[addr] }
	for _, w := range waiters {
		other := cmp.Or(w.Other, w.Holder)
		died := r.died[w.Holder] && r.died[other]
		// Of two holders, one may have listed its connections before it was lost. Its death is then not worth waiting for.
		if !isLost(w.Holder) || !isLost(other) || other != w.Holder && !died && !w.Quiet {
			due.Forget = append(due.Forget, w)
		} else if lost[w.Holder], lost[other] = true, true; died && w.Quiet {
			due.More = true
		} else if died {
			due.Send = append(due.Send, w)
		}
	}
	r.forgetDeaths(now, func(addr netip.Addr) bool { return down[addr] || lost[addr] })
	share := r.rate / float64(max(serving, 1))
	r.credit, r.at = min(r.credit+share*(now-r.at).Seconds(), 1+share*Round.Seconds()), now
	if r.paced = len(lost) > 1 || r.paced && len(lost) > 0; r.paced {
		n := min(len(due.Send), int(r.credit))
		r.credit -= float64(n)
		due.Send, due.Paced, due.More = due.Send[:n], true, due.More || n < len(due.Send)
	}
	return due
}

// lastCopies outlasts the copies that a successor makes for a gateway after it has read of that one's death.
const lastCopies = 2 * time.Second

// forgetDeaths is for gateways that have booted. A waiter names only an address, and later ones are the new incarnation's clients.
func (r *Resetter) forgetDeaths(now time.Duration, isNeeded func(netip.Addr) bool) {
	for addr := range r.died {
		if last, known := r.needed[addr]; !known || isNeeded(addr) {
			r.needed[addr] = now
		} else if now-last > lastCopies {
			delete(r.died, addr)
			delete(r.needed, addr)
		}
	}
}
