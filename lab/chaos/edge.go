package chaos

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab/judge/history"
)

// Behind relay-edge is the publishers' server. Its PONGs have a checksum of all that it was sent, so a client checks both streams of its pair.

const edgeRole = "relay-edge"

var direct, paired = []string{"tcp", "tls", "ws"}, []string{"edge", "edge-tls"}

func (o Options) protocols() []string {
	if o.Fleet.Edge {
		return slices.Concat(direct, paired)
	}
	return direct
}

// victimOf returns the role of the worker that a kill-worker strikes.
func (o Options) victimOf(f fault) string {
	if o.Fleet.Edge && f.variant%2 == 0 {
		return edgeRole
	}
	return "tidewater"
}

// legObstacles returns what a client's connection to the backend may have met between two times. That one goes
// through a front of its own, and the trail does not follow it, so any fault but a store's counts.
func (e evidence) legObstacles(c history.Record, from, to time.Duration) (met []obstacle) {
	for _, o := range e.outages {
		if slices.Contains(paired, c.Protocol) && o.role != store && o.overlaps(from-hiccup, to) {
			met = append(met, obstacle{o.from, o.to, o.cause + " of " + o.node + ", on the backend's way", true})
		}
	}
	return met
}
