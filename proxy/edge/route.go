package edge

import (
	"context"
	"crypto/tls"
	"sync"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
)

// A Route says where one listener's clients go.
type Route struct {
	Listen string
	TLS    *tls.Config // ends the client's; nil passes everything through
	limit.Limits
	pool.Settings
}

// A route is a Route in use.
type route struct {
	Route
	pool  *pool.Pool
	inUse context.Context
	end   context.CancelFunc
}

// startAll waits for all their new names together.
func (e *Edge) startAll(routes []Route) []*route {
	started := make([]*route, len(routes))
	var starting sync.WaitGroup
	for i, r := range routes {
		starting.Go(func() { started[i] = e.start(r) })
	}
	starting.Wait()
	return started
}

// start keeps what the listener's last route, if any, knew of its backends.
func (e *Edge) start(settings Route) *route {
	var last *pool.Pool
	if l := e.listeners[settings.Listen]; l != nil {
		last = l.route.Load().pool
	}
	r := &route{Route: settings, pool: e.backends.Start(settings.Listen, settings.Settings, last)}
	r.inUse, r.end = context.WithCancel(context.Background())
	return r
}

func (r *route) stop() {
	r.end()
	r.pool.Stop()
}

// watchBackends keeps the agent told whether l reaches any backend of r, until r stops.
func (l *listener) watchBackends(r *route) {
	checks, outdated := r.pool.Reach()
	ctx, cancel := context.WithCancel(r.inUse)
	l.reach.Watch(ctx, l.Listener, checks...)
	go func() {
		select {
		case <-ctx.Done():
			cancel()
		case <-outdated:
			cancel()
			l.watchBackends(r)
		}
	}()
}
