package sim

import (
	"slices"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// crowdedSeeds is the first seed whose gates have routes for a few buckets' flows.
// Added to another of the first seeds, it gives that weather such gates too.
const crowdedSeeds = 1 << 55

// shrinkMaps leaves each kind of work room for the fullest bucket, unless the weather is tight.
func (w *world) shrinkMaps() {
	tuples := make([]int, w.layout.Buckets)
	for _, t := range w.tuples {
		tuples[t.bucket]++
	}
	margin := slices.Max(tuples)
	if w.tight {
		margin = 1
	}
	w.routes = handoff.RouteBounds{Map: 3*margin + w.dice.IntN(3), Margin: margin}
}

func (a *agent) checkRoom() {
	routes := 0
	for _, r := range a.gate.flows {
		if r.Kind != steering.Unknown {
			routes++
		}
	}
	if a.routes.Map > 0 && routes > a.routes.Map {
		a.fail(FitsTheGate, "%v has %d routes for flows, and room for %d", a.host, routes, a.routes.Map)
	}
}
