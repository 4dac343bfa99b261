package edge

import (
	"errors"
	"net/http"
	"slices"

	"github.com/tidewater/relay/proxy/edge/http1"
)

// route gives the pair a leg to a backend of the request's rule. That is the one that it has, if it will do.
func (p *pair) route(request *http1.Request) error {
	lookUp := func() (*rule, error) {
		return p.listener.routeFor(p.client.conn).forPairs().ruleForRequest(Match{SNI: p.serverName()}, request)
	}
	chosen, err := lookUp()
	if err != nil {
		return err
	}
	w := p.web
	if m := p.backend.Load(); m != nil && p.match() == chosen.Match && chosen.pool.Keeps(m.Backend) {
		w.reused = true
		return nil
	}
	p.dropLeg()
	err = p.reach(func() *rule {
		chosen, _ = lookUp()
		return chosen
	})
	if w.reused = false; errors.Is(err, errSilence) || errors.Is(err, errNoBackend) {
		p.listener.metrics.unserved.Inc()
		p.marks.Or(wasUnserved)
		return errUnavailable
	}
	return err
}

var errUnavailable = http1.Refusal{Status: http.StatusServiceUnavailable, Why: "no backend could be reached"}

func (r *route) ruleForRequest(sent Match, request *http1.Request) (*rule, error) {
	strict, loose := request.Paths()
	sent.Host, sent.Path = request.Host(), strict
	chosen := r.ruleFor(sent)
	sent.Path = loose
	switch {
	case len(r.rules) == 0:
		return nil, errUnavailable
	case loose != strict && r.ruleFor(sent) != chosen, http1.HasDots(loose) && slices.ContainsFunc(r.rules, func(r *rule) bool { return r.Path != "" }):
		return nil, http1.Refusal{Status: http.StatusBadRequest, Why: "the path can be read in more than one way"}
	case chosen == nil:
		return nil, http1.Refusal{Status: http.StatusNotFound, Why: "no route matches this host and path"}
	}
	return chosen, nil
}

// dropLeg closes the leg, if there is one. A reset frees its port at once, and loses nothing if the backend has acknowledged all.
// One that has had half a request must get a reset anyway.
func (p *pair) dropLeg() {
	m := p.backend.Swap(nil)
	if m == nil {
		return
	}
	leg := &p.leg
	leg.socket.ResetOnClose(leg.failed || p.web.Sending() || leg.socket.Undelivered() == 0)
	_ = leg.conn.Close()
	m.Release()
	p.web.former = m.Address()
	leg.conn, leg.socket, leg.progress, leg.spoke, leg.silent = nil, nil, progress{}, false, false
	p.marks.And(^legIsSilent)
}
