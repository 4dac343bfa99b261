package edge

import (
	"context"
	"crypto/tls"
	"sync"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
	"github.com/tidewater/relay/proxy/internal/reach"
)

// A Route says where one listener's clients go.
type Route struct {
	Listen string
	TLS    *tls.Config // ends the client's; nil passes everything through
	HTTP   bool        // read HTTP/1.1, and route each request
	limit.Limits
	Rules         []Rule
	pool.Settings // for what no rule matches; it may have no backends
}

// A route is a Route in use.
type route struct {
	Route
	rules []*rule // of AllRules; none if the listener is no longer wanted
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
	last := new(route)
	if l := e.listeners[settings.Listen]; l != nil {
		last = l.route.Load()
	}
	r := &route{Route: settings}
	var starting sync.WaitGroup
	defer starting.Wait()
	for _, each := range settings.AllRules() {
		started := &rule{Rule: each}
		r.rules = append(r.rules, started)
		starting.Go(func() { started.pool = e.backends.Start(settings.Listen, each.Settings, last.poolOf(each.Match)) })
	}
	r.inUse, r.end = context.WithCancel(context.Background())
	return r
}

func (r *route) stop() {
	r.end()
	for _, rule := range r.rules {
		rule.pool.Stop()
	}
}

// watchBackends keeps the agent told of which rules of r any backend is reached, until r stops.
func (l *listener) watchBackends(r *route) {
	ctx, cancel := context.WithCancel(r.inUse)
	routes := reach.Routes{}
	for _, rule := range r.rules {
		checks, outdated := rule.pool.Reach()
		if checks != nil {
			routes[rule.name()] = checks
		}
		go func() {
			select {
			case <-ctx.Done():
			case <-outdated:
			}
			cancel()
		}()
	}
	l.reach.Watch(ctx, l.Listener, routes)
	context.AfterFunc(ctx, func() {
		if cancel(); r.inUse.Err() == nil {
			l.watchBackends(r)
		}
	})
}
