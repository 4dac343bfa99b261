package drain

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A pinnedGateway has no bucket, and stragglers that stay until they are evicted, or all end.
type pinnedGateway struct {
	unaccounted
	ends   time.Time
	absent []string
	others []fleet.Gateway

	mu      sync.Mutex
	left    map[steering.Flow]handoff.Obstacle
	evicted []time.Time
}

const openPort, endedPort = 22, 23

func stuckWith(n int, port uint16, o handoff.Obstacle, ends time.Duration) *pinnedGateway {
	g := &pinnedGateway{ends: time.Now().Add(ends), left: map[steering.Flow]handoff.Obstacle{}}
	for i := range uint16(n) {
		g.left[steering.Flow{Client: netip.AddrPortFrom(netip.Addr{}, i), Service: netip.AddrPortFrom(netip.Addr{}, port)}] = o
	}
	return g
}

func (g *pinnedGateway) look() (inv Inventory) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if inv.OpenPorts, inv.Absent = []uint16{openPort}, g.absent; time.Now().Before(g.ends) {
		inv.Obstacles = maps.Clone(g.left)
	}
	return inv
}

func (g *pinnedGateway) State() (s State) {
	s.Stored, s.Stragglers = true, len(g.look().Obstacles)
	return s
}

func (g *pinnedGateway) Evict(f steering.Flow) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.left, f)
	g.evicted = append(g.evicted, time.Now())
	return true
}

// Only a flow of endedPort has ended.
func (g *pinnedGateway) EvictEnded(f steering.Flow) bool {
	return f.Service.Port() == endedPort && g.Evict(f)
}

func (g *pinnedGateway) Inventories(context.Context) func() Inventory { return g.look }
func (g *pinnedGateway) Known() []fleet.Gateway                       { return g.others }
func (*pinnedGateway) Loads() []steering.Load                         { return nil }
func (*pinnedGateway) Announce()                                      {}
func (*pinnedGateway) Retry()                                         {}
func (*pinnedGateway) Intend(handoff.Intend)                          {}
func (*pinnedGateway) Traffic() Traffic                               { return Traffic{} }
func (*pinnedGateway) Mode() fleet.Mode                               { return fleet.Draining }
func (*pinnedGateway) SetMode(context.Context, fleet.Mode) error      { return nil }
func (*pinnedGateway) AwaitFronts(context.Context) error              { return nil }

func (g *pinnedGateway) drain(t *testing.T, requests ...Request) (Progress, error) {
	var op *Operation
	d := New(t.Context(), g, slog.New(slog.DiscardHandler))
	for _, r := range requests {
		op, _ = d.Drain(t.Context(), r)
	}
	err := op.Err()
	return op.Progress(), err
}

var notOptedIn = handoff.Obstacle{Why: reason.NotOptedIn.Because("it cannot move")}

func TestADrainWaitsForStreamsThatCannotMoveButWillEnd(t *testing.T) {
	for _, c := range []struct {
		Request
		ends, takes time.Duration
	}{
		{Request{}, 30 * time.Second, 30 * time.Second},
		{Request{}, time.Hour, stallTimeout},
		{Request{Within: 5 * time.Minute}, 4 * time.Minute, 4 * time.Minute},
		{Request{Deadline: 5 * time.Minute}, 4 * time.Minute, 4 * time.Minute},
		{Request{Deadline: 15 * time.Second}, time.Hour, 15 * time.Second},
		{Request{Evict: 100}, 2 * time.Second, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, err := stuckWith(3, 443, notOptedIn, c.ends).drain(t, c.Request)
			if done := c.ends == c.takes; (err == nil) != done || (p.Remaining == 0) != done || p.Evicted > 0 || p.Elapsed.Round(time.Second/2) != c.takes {
				t.Errorf("%+v: %+v, %v", c, p, err)
			}
		})
	}
}

func TestADrainEvictsOnlyWhatCannotMoveAndNoFasterThanAsked(t *testing.T) {
	const n, rate, never = 50, 20, -1
	late := reason.Application.Because("late")
	for name, c := range map[string]struct {
		handoff.Obstacle
		port   uint16
		absent []string
		after  time.Duration
	}{
		"not opted in":       {Obstacle: notOptedIn, after: stationaryGrace},
		"pinned":             {Obstacle: handoff.Obstacle{Why: reason.Other.Because("HTTP/2")}, after: stationaryGrace},
		"on an open port":    {Obstacle: handoff.Obstacle{Why: handoff.Unattended}, port: openPort, after: stationaryGrace},
		"an endless request": {Obstacle: handoff.Obstacle{Why: reason.Busy.Because("kept")}, after: keptGrace},
		"always declined":    {Obstacle: handoff.Obstacle{Why: late, Tried: true, Declined: true}, after: keptGrace},
		"ended, port reused": {Obstacle: handoff.Obstacle{Why: reason.Closed.Because("reused"), Tried: true}, port: endedPort, after: keptGrace},
		"ended, and refused": {Obstacle: handoff.Obstacle{Why: reason.Busy.Because("reused"), Tried: true}, port: endedPort, after: keptGrace},
		"only its leg ended": {Obstacle: handoff.Obstacle{Why: reason.Busy.Because("reused"), Tried: true}, after: never},
		"a slow worker's":    {Obstacle: handoff.Obstacle{Why: late, Tried: true}, after: never},
		"a paused worker's":  {Obstacle: handoff.Obstacle{Why: handoff.Unattended}, port: openPort, absent: []string{"22/pid-9"}, after: never},
		"declined, paused":   {Obstacle: handoff.Obstacle{Why: late, Tried: true, Declined: true}, absent: []string{"443/pid-9"}, after: never},
		"busy only earlier":  {Obstacle: handoff.Obstacle{Why: reason.Application.Because(workerlink.Staying), Tried: true, Declined: true}, after: never},
		"not yet accepted":   {Obstacle: handoff.Obstacle{Why: handoff.Unattended}, after: never},
		"refused":            {Obstacle: handoff.Obstacle{Why: reason.NotOptedIn.Because("the target refused it"), Tried: true}, after: never},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, begun := stuckWith(n, c.port, c.Obstacle, time.Hour), time.Now()
			g.absent = c.absent
			p, err := g.drain(t, Request{}, Request{Evict: rate}) // the second joins the first
			if c.after == never {
				if err == nil || len(g.evicted) > 0 {
					t.Errorf("%s: it evicted %d: %v", name, len(g.evicted), err)
				}
				return
			}
			if err != nil || p.Evicted != n {
				t.Fatalf("%s: %+v, %v", name, p, err)
			}
			for i, at := range g.evicted {
				if at.Sub(begun) < c.after || at.Sub(g.evicted[0]) < time.Duration(i)*time.Second/rate {
					t.Fatalf("%s: number %d was evicted after %v", name, i, at.Sub(begun))
				}
			}
		})
	}
}

func TestARequestIsEvictedOnlyWhenTheDrainCanWaitNoLonger(t *testing.T) {
	request := handoff.Obstacle{Why: reason.Busy.Because("kept")}
	for _, c := range []struct {
		requests []Request
		ends     time.Duration
		evicted  int
	}{
		{[]Request{{Deadline: 15 * time.Second, Evict: 100}}, 10 * time.Second, 0},
		{[]Request{{Deadline: 5 * time.Minute, Evict: 100}}, 4 * time.Minute, 0},
		{[]Request{{Within: time.Minute, Evict: 100}}, 50 * time.Second, 0},
		{[]Request{{Deadline: 15 * time.Second, Evict: 2}}, time.Hour, 20},
		{[]Request{{}, {Deadline: 15 * time.Second, Evict: 100}}, time.Hour, 20},
		{[]Request{{Evict: 100}, {Deadline: 15 * time.Second}}, time.Hour, 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			last := c.requests[len(c.requests)-1]
			p, err := stuckWith(20, 443, request, c.ends).drain(t, c.requests...)
			if err != nil || p.Evicted != c.evicted || p.Elapsed > last.Deadline+last.Within {
				t.Errorf("%+v: %+v, %v", c, p, err)
			}
		})
	}
}

func TestTheGatewaysOfOneDrainShareItsRateOfEviction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each, rate = 10, 5
		names := []string{"gw1", "gw2", "gw3"}
		var all []fleet.Gateway
		for i, name := range names {
			all = append(all, fleet.Gateway{Name: name, Mode: fleet.Draining, Peer: steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), Incarnation: 9}})
		}
		var drains sync.WaitGroup
		evicted := make([][]time.Time, len(all))
		for i, self := range all {
			drains.Go(func() {
				g := stuckWith(each, 443, notOptedIn, time.Hour)
				g.others = slices.Delete(slices.Clone(all), i, i+1)
				if p, err := g.drain(t, Request{Self: self.Addr, With: names, Evict: rate}); err != nil || p.Evicted != each {
					t.Errorf("%s: %+v, %v", self.Name, p, err)
				}
				evicted[i] = g.evicted
			})
		}
		drains.Wait()
		times := slices.SortedFunc(slices.Values(slices.Concat(evicted...)), time.Time.Compare)
		for i, at := range times[1:] {
			if gap := at.Sub(times[i]); gap.Round(evictBurst) != time.Second/rate {
				t.Fatalf("number %d was evicted %v after the last", i+1, gap)
			}
		}
	})
}
