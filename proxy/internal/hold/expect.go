package hold

import (
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// Some backends never say "100 Continue", and would wait for a client's events for ever. One that does
// may leave it out when it was slow, and finds the body there. So an OPEN that is answered without it
// only raises the question, and probes settle it. They belong to no client, and so may be lost.

// probeTimeout is how long an OPEN, or the first probe, waits for "100 Continue".
const probeTimeout = 200 * time.Millisecond

// dismissedWait is far longer, since a client's events are then at stake.
const dismissedWait = time.Second

const probeID = "relay-proxy-probe"

var probeEvents = grip.Event{Type: "PONG"}.Append(nil)

// An expectation is whether the backend answers Expect. Until it is shown not to, events wait for that.
type expectation struct {
	ignored     atomic.Bool // for good, since a pool may have servers of both kinds
	everDoubted atomic.Bool
	probing     singleflight.Group
}

// doubt is one socket's, since what another route answers says nothing of its own.
func (e *expectation) doubt(s *socketState) {
	e.everDoubted.Store(true)
	s.doubted = true
}

func (e *expectation) ignore() {
	if !e.ignored.Swap(true) {
		slog.Warn("the backend does not answer Expect: 100-continue, so restarting it may end the WebSockets that are speaking just then")
	}
}

func (a answer) refusesExpect() bool {
	return a.status == http.StatusExpectationFailed && !a.continued
}

// expects reports whether a request for s should carry Expect. If wait is not zero, its events go unasked after that.
func (p *Proxy) expects(s *socketState) (expect bool, wait time.Duration) {
	e := &p.expectation
	if s.doubted && !e.ignored.Load() {
		found, _, _ := e.probing.Do(string(s.Target), func() (any, error) { return p.probe(*s), nil })
		wait = found.(time.Duration)
	}
	return !e.ignored.Load(), wait
}

// probe finds out whether the backend ignores Expect at s's route. The first request shows that it is
// running, and how slow it is. The second waits twice as long as that, and must still be answered unasked.
//
// A backend that dismisses a probe unread shows only the former. Then a client's own call is the second, and probe returns its wait.
func (p *Proxy) probe(s socketState) time.Duration {
	wait := probeTimeout
	for range 2 {
		began := time.Now()
		a, err := p.post(request{socket: s.anonymous(), events: probeEvents, expect: true, expendable: true, wait: wait, patience: wait + p.Timeout})
		took := time.Since(began)
		crashed := errors.Is(err, errFailed) && took < wait+probeTimeout // as soon as it had the body, as on an unknown ID
		if a.refusesExpect() {
			break
		} else if a.status == 0 && !crashed || a.continued || took < wait && (a.isBalancers() || a.status == http.StatusServiceUnavailable) {
			return 0
		} else if took < wait {
			return min(2*took+dismissedWait, p.Timeout/2)
		}
		wait = 2 * took
	}
	p.expectation.ignore()
	return 0
}

// anonymous returns the route and headers of s, for a probe.
func (s socketState) anonymous() *socketState {
	h := s.header()
	h.Set("Connection-Id", probeID)
	s.setHeader(h)
	return &s
}
