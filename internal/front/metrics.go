package front

import (
	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/monitor"
	"github.com/tidewater/relay/internal/store"
)

var (
	revisionMetric  = monitor.Describe("relay_steering_revision", "The store's revision up to which this front's table is complete.")
	restoringMetric = monitor.Describe("relay_store_restoring", "Whether the store has lost its contents, and the fleet is putting them back.")
	gatewaysMetric  = monitor.Describe("relay_gateways", "Gateways by what the fleet has decided about them, as this front last read it.", "life")
	silentMetric    = monitor.Describe("relay_gateways_silent", "Living gateways that have not answered this front's pings for a second.")
)

func (f *front) sample(s *monitor.Sample) {
	at := f.table.position()
	s.Gauge(revisionMetric, float64(at.Number))
	s.Flag(restoringMetric, at.stage != store.Whole)
	s.Gauge(silentMetric, float64(f.silent.Load()))
	lives := map[fleet.Life]int{fleet.Alive: 0, fleet.Dying: 0, fleet.Dead: 0}
	for _, g := range f.members().Gateways {
		lives[g.Life]++
	}
	for life, count := range lives {
		s.Gauge(gatewaysMetric, float64(count), string(life))
	}
	if packets, err := f.path.Counters(); err == nil {
		s.Counters(monitor.Packets, packets)
	}

	if !f.memo.Load().Loaded {
		s.Unready("it has not loaded its table from the store yet")
	} else if !f.health.ready.Load() {
		s.Unready("not every gate accepts its tunnel yet")
	}
	if f.health.deaf.Load() {
		s.Unready("it hears no gate")
	}
}
