package hold

import (
	"log/slog"
	"strings"
	"time"

	"github.com/tidewater/relay"
)

// An end that has waited for longer than Outage may be for a route that will never come back, and is still not given up.
// So that such ends cannot crowd out the living, they queue for a small share of the turns.

// overdueShare is the number of turns for each one that they may have.
const overdueShare = 16

// awaitShare returns at once if the end is not overdue, or the proxy is stopping. Call leave after the try.
func (s *socket) awaitShare() (leave func(), err error) {
	if !s.outageIsOver() {
		return func() {}, nil
	}
	if !s.warned && warnings.Allow() {
		path, _, _ := strings.Cut(string(s.Target), "?") // a query may hold a token
		slog.Warn("the backend has yet to be told that a WebSocket has ended; still trying", "path", path)
	}
	s.warned = true
	share := s.proxy.share
	select {
	case share <- struct{}{}:
	case <-s.proxy.stopping:
		return func() {}, nil
	case <-s.ws.Moving():
		return nil, relay.ErrMoving
	}
	return func() {
		if s.Told {
			<-share
		} else {
			time.AfterFunc(retryDelay, func() { <-share }) // as its turn is; see endTurn
		}
	}, nil
}
