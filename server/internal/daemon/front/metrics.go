package front

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
)

var (
	revisionMetric  = monitor.Describe("relay_steering_revision", "The store's revision up to which this front's table is complete.")
	restoringMetric = monitor.Describe("relay_store_restoring", "Whether the store has lost its contents, and the fleet is putting them back.")
	gatewaysMetric  = monitor.Describe("relay_gateways", "Gateways by life and mode, as this front last read them.", "life", "mode")
	announcedMetric = monitor.Describe("relay_front_announcement", "What this front tells the network: 1 for the one that holds.", "announcement")
	unheardMetric   = monitor.Describe("relay_gateways_unheard", "Gateways that no front hears, and that are neither drained nor dead.")
	overdueMetric   = monitor.Describe("relay_gateways_overdue", "Those of them whose grace period is over, by this front's count.")
	manyMetric      = monitor.Describe("relay_grace_suspended", "Whether this front misses so many gateways that it slows or stops their grace periods.")
	silentMetric    = monitor.Describe("relay_gateways_silent", "Living gateways that have not answered this front's heartbeats for a second.")
)

func (f *front) sample(s *monitor.Sample) {
	at := f.table.position()
	s.Gauge(revisionMetric, float64(at.Number))
	s.Flag(restoringMetric, at.stage != fleet.Whole)
	f.sampleHearing(s)
	f.planner.Sample(s)
	announced := f.announcer.state().Announced
	for a := range routing.Preferred + 1 {
		s.Flag(announcedMetric, a == announced, a.String())
	}
	countGateways(s, f.members().Gateways)
	if packets, err := f.path.Counters(); err == nil {
		s.Counters(monitor.Packets, packets)
	}

	if !f.memo.Load().Loaded {
		s.Unready("it has not loaded its table from the store yet")
	} else if !f.ready.Load() {
		s.Unready("not every gate accepts its tunnel yet")
	}
	if v := f.view(); v.Gates > 0 && v.Unheard == v.Gates {
		s.Unready("it hears no gate")
	}
}

func (f *front) sampleHearing(s *monitor.Sample) {
	h := f.hearing.Load()
	var unheard, overdue float64
	for _, g := range f.members().Gateways {
		if g.Unheard != 0 && g.Life != fleet.Dead && g.Mode != fleet.Drained {
			if unheard++; g.Life == fleet.Dying || slices.Contains(h.Overdue, g.Peer) || slices.Contains(h.Spared, g.Peer) {
				overdue++
			}
		}
	}
	s.Gauge(silentMetric, float64(len(h.Suspects)))
	s.Gauge(unheardMetric, unheard)
	s.Gauge(overdueMetric, overdue)
	s.Flag(manyMetric, h.Pace != failover.Usual)
}

func countGateways(s *monitor.Sample, gateways []fleet.Gateway) {
	counts := map[fleet.Gateway]int{}
	for _, g := range gateways {
		counts[fleet.Gateway{Life: g.Life, Mode: g.Mode}]++
	}
	for _, life := range []fleet.Life{fleet.Alive, fleet.Dying, fleet.Dead} {
		for _, mode := range []fleet.Mode{fleet.Serving, fleet.Draining, fleet.Drained} {
			s.Gauge(gatewaysMetric, float64(counts[fleet.Gateway{Life: life, Mode: mode}]), string(life), string(mode))
		}
	}
}
