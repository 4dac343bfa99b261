package edge

import (
	"context"

	"github.com/tidewater/relay/proxy/internal/reach"
)

// watchBackends keeps the agent told whether l reaches any backend of r, until r's checks stop.
func (l *listener) watchBackends(r *route) {
	var checks []reach.Check
	for _, c := range r.candidates {
		checks = append(checks, func(ctx context.Context) error {
			if r.isDown(c.backend) { // it may listen, and fail a later step
				return r.check(c)
			}
			return reach.Knock(c.address)(ctx)
		})
	}
	if r.CheckInterval == 0 {
		checks = nil
	}
	l.reach.Watch(r.checking, l.Listener, checks...)
}
