package hold

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/relayws"
)

// Stop closes the WebSockets and streams that no other proxy has taken, and reports whether there were any. It returns once the backend has all their
// messages and ends, and every request in progress has its response. Only ctx limits that, and its end gives nothing up.
func (p *Proxy) Stop(ctx context.Context) (closed bool, err error) {
	p.stopped.Store(true)
	last := p.hub.Latest().After
	reminder := rate.Sometimes{Interval: 10 * time.Second}
	reminder.Do(func() {})
	for idle := 0; idle < 2; time.Sleep(retryDelay) { // twice, for one that is on its way back from a handoff
		sockets, requests := p.closeAll()+p.cutStreams(last), max(p.plain.Requests(), int(p.errands.Load()))
		if idle++; sockets+requests == 0 {
			continue
		} else if idle, closed = 0, closed || sockets > 0; ctx.Err() != nil {
			return closed, context.Cause(ctx)
		}
		reminder.Do(func() {
			slog.Warn("waiting for transfers to end, and for the backend to take the last events; to kill the proxy would lose them", "held", sockets, "requests", requests)
		})
	}
	return closed, nil
}

// closeAll ends each WebSocket once it has the answer that it is being given, and returns how many are left.
func (p *Proxy) closeAll() (left int) {
	for _, value := range p.sockets.Range {
		s := value.(*socket)
		s.mu.Lock()
		switch {
		case s.topics == nil || s.Closing != nil:
		case s.head != nil:
			s.end(s.failure(errNoLog))
		case !s.answering && len(s.replies) == 0 || s.stopping.hasStalled(s.conn):
			s.end(grip.Closing(uint16(relayws.StatusGoingAway), ""))
		}
		s.mu.Unlock()
		left++
	}
	return left
}

// cutStreams ends each stream once it has been given the messages up to last, and returns how many are left.
func (p *Proxy) cutStreams(last uint64) (left int) {
	for key := range p.streams.Range {
		s := key.(*stream)
		s.mu.Lock()
		if s.topics != nil && (!s.owes(last) || s.output.hasStalled(s.conn)) && s.Closing == nil {
			s.end(grip.Closing(uint16(relayws.StatusGoingAway), ""))
		}
		s.mu.Unlock()
		left++
	}
	return left
}

// lastIfStopped keeps a busy client from holding Stop up for ever.
func (p *Proxy) lastIfStopped(w http.ResponseWriter) {
	if p.stopped.Load() {
		w.Header().Set("Connection", "close")
	}
}

// CloseIdle follows Stop. It ends the connections that are between requests.
func (p *Proxy) CloseIdle() { p.plain.Close() }

// Resume undoes Stop, for a proxy whose log has been replaced by one that was made at created.
func (p *Proxy) Resume(created time.Time) {
	p.log.Store(created.UnixNano())
	p.stopped.Store(false)
}
