package hold

import (
	"log/slog"
	"strings"

	"github.com/tidewater/relay"
)

// A call that has waited for longer than Outage may be for a route that will never come back, and is still not given up.
// So that such calls cannot crowd out the living, they queue for a small share of the turns.

// overdueShare is the number of turns for each one that they may have.
const overdueShare = 16

// awaitShare returns at once unless the call is overdue. Call leave with the result of the try.
func (s *socket) awaitShare(overdue bool) (leave func(error), err error) {
	if !overdue {
		return func(error) {}, nil
	}
	if !s.warned && warnings.Allow() {
		path, _, _ := strings.Cut(string(s.Target), "?") // a query may hold a token
		slog.Warn("the backend has yet to take the last events of a WebSocket; still trying", "path", path)
	}
	s.warned = true
	return s.proxy.awaitShare(s.ws.Moving())
}

func (p *Proxy) awaitShare(moving <-chan struct{}) (leave func(error), err error) {
	share := p.share
	select {
	case share <- struct{}{}:
	case <-moving:
		return nil, relay.ErrMoving
	}
	return p.occupy(share), nil
}
