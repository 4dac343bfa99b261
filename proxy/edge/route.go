package edge

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
	"github.com/tidewater/relay/proxy/internal/reach"
)

// firstChecks outlasts the check of a backend that is near and well. One that is silent must not keep a port shut.
const firstChecks = 300 * time.Millisecond

// A Route says where one listener's clients go.
type Route struct {
	Listen string
	TLS    *tls.Config // ends the client's; nil passes everything through
	HTTP   bool        // read HTTP/1.1, and route each request
	limit.Limits
	Rules         []Rule
	pool.Settings // for what no rule matches; it may have no backends
}

// A route is a Route in use. Each reload makes a new one, which takes over the pools of the rules that stay.
type route struct {
	Route
	rules  []*rule // of AllRules; none if the listener is no longer wanted
	former *route  // is what such a listener last had, by which its pairs go on
	inUse  context.Context
	end    context.CancelFunc
}

// forPairs returns the route for a client that is being served already.
func (r *route) forPairs() *route {
	if r.former != nil {
		return r.former
	}
	return r
}

// current returns the route that the pairs of a listener have, which is empty if there is no such listener.
func (e *Edge) current(listen string) *route {
	if l := e.listeners[listen]; l != nil {
		return l.route.Load().forPairs()
	}
	return new(route)
}

// start changes nothing that is in use: it starts pools only for the rules that are new.
func (e *Edge) start(settings Route) *route {
	r, last := &route{Route: settings}, e.current(settings.Listen)
	for _, each := range settings.AllRules() {
		started := &rule{Rule: each, pool: last.poolOf(each.Match)}
		if r.rules = append(r.rules, started); started.pool == nil {
			started.pool = e.backends.Start(settings.Listen, each.Settings)
		}
	}
	r.inUse, r.end = context.WithCancel(context.Background())
	return r
}

// awaitChecks keeps a new pool's first clients from all going to the backend whose check happens to end first.
func (e *Edge) awaitChecks(started []*route) {
	ctx, cancel := context.WithTimeout(context.Background(), firstChecks)
	defer cancel()
	for _, r := range started {
		for _, p := range r.newPools(e.current(r.Listen)) {
			p.AwaitChecks(ctx)
		}
	}
}

// newPools returns those that the other route lacks.
func (r *route) newPools(other *route) (pools []*pool.Pool) {
	for _, rule := range r.forPairs().rules {
		if other.forPairs().poolOf(rule.Match) != rule.pool {
			pools = append(pools, rule.pool)
		}
	}
	return pools
}

// yieldTo stops all that the other route does not share.
func (r *route) yieldTo(other *route) {
	r.end()
	for _, p := range r.newPools(other) {
		p.Stop()
	}
}

func (r *route) stop() { r.yieldTo(new(route)) }

// removed returns a route that takes no new client. The pairs keep their idle timeout and their rules, whose backends are checked no more.
func (r *route) removed() *route {
	next := &route{Route: Route{Listen: r.Listen, TLS: r.TLS, Limits: limit.Limits{IdleTimeout: r.IdleTimeout}}, former: r.forPairs()}
	next.inUse, next.end = context.WithCancel(context.Background())
	for _, rule := range r.rules {
		settings := rule.Settings
		settings.CheckInterval = 0
		rule.pool.Update(settings)
	}
	return next
}

// use puts r in place of the listener's route, and reports whether it had none.
func (l *listener) use(r *route) (isFirst bool) {
	for _, rule := range r.rules {
		rule.pool.Update(rule.Settings)
	}
	last := l.route.Swap(r)
	if last != nil {
		last.yieldTo(r)
	}
	// A check that was begun again at each reload might never come to its timeout.
	if last == nil || !slices.EqualFunc(last.rules, r.rules, func(a, b *rule) bool { return a.pool == b.pool }) {
		l.watchBackends(r.rules)
	}
	return last == nil
}

// watchBackends keeps the agent told of which of these rules any backend is reached, until the next call.
func (l *listener) watchBackends(rules []*rule) {
	if l.unwatch != nil {
		l.unwatch()
	}
	ctx, cancel := context.WithCancel(l.edge.patience)
	l.unwatch = cancel
	l.watchUntil(ctx, rules)
}

func (l *listener) watchUntil(wanted context.Context, rules []*rule) {
	ctx, cancel := context.WithCancel(wanted)
	routes := reach.Routes{}
	for _, rule := range rules {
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
		if cancel(); wanted.Err() == nil {
			l.watchUntil(wanted, rules)
		}
	})
}
