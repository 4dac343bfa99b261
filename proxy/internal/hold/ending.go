package hold

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/pass"
	"github.com/tidewater/relay/relayws"
)

// A WebSocket's input and output end apart, in either order. The connection is kept until
// the backend has had all the input and been told of the end, so a drain moves it or waits for it.

const (
	// hangUpTimeout is how long a client has to answer the proxy's close frame, once its TCP has taken that.
	hangUpTimeout = 5 * time.Second
	// closeStall is how long it may take nothing of what comes before.
	closeStall = pass.StallTimeout
	// replyTimeout is how long a client that closes waits for the backend's reply. Some wait only 5 s themselves.
	replyTimeout = 3 * time.Second
	// maxLate is the most that is acknowledged after hangUpTimeout, beyond what its socket could hold by then.
	maxLate = 8 << 20
)

var disconnect = grip.Event{Type: "DISCONNECT"}

// endInput takes the error that followed the client's last message.
func (s *socket) endInput(err error) {
	farewell := disconnect
	if closed := clientsClose(err); closed != nil {
		if farewell.Type = "CLOSE"; closed.Status != relayws.StatusNone {
			farewell.Content = grip.Closing(uint16(closed.Status), closed.Reason).Content
		}
	} else if !errors.Is(err, io.ErrUnexpectedEOF) { // a FIN is answered as a close frame is, since it may close only one half
		s.abandon(grip.Closing(uint16(relayws.StatusInternalError), ""))
		s.HangUpAt = after(0) // with no close frame yet: the client has gone
	}
	if s.Ended = true; s.Farewell == nil || s.Farewell.Type == farewell.Type { // the client's own CLOSE, for the one that sendClose supposed
		s.Farewell = &farewell
	}
}

// clientsClose returns nil unless err is the client's close frame.
func clientsClose(err error) *relayws.CloseError {
	if closed, ok := errors.AsType[*relayws.CloseError](err); ok && !closed.Local {
		return closed
	}
	return nil
}

// answerClose has the client's close frame or FIN answered with the backend's reply, after all that has been published.
// If that has no CLOSE, or the backend is away, the client gets its own status back. It returns false if a move comes first.
func (s *socket) answerClose() bool {
	var end sighting
	if len(s.channels()) > 0 {
		if end = s.proxy.look(longPatience, s.ws.Moving()); end.stale && isClosed(s.ws.Moving()) {
			return false
		} else if end.stale && s.awaitsLog() { // its replies would wait for as long as the log is away
			s.fail(errNoLog)
			return true
		}
	}
	events, malformed := grip.ParseEvents(s.Reply)
	orders, err := s.interpretAll(append(events, grip.Event{Type: "CLOSE", Content: statusOnly(s.Farewell.Content)}))
	if s.Reply = nil; malformed != nil || err != nil {
		s.fail(cmp.Or(err, errMalformed.because(malformed)))
		return true
	}
	s.plan = plan{orders: slices.DeleteFunc(orders, order.isControl)} // it is too late for controls
	if s.Through = end.head.After; end.stale {                        // the client must be able to tell that it may have missed something
		closing := s.failure(errNoLog)
		s.orders[slices.IndexFunc(s.orders, order.ends)] = order{event: grip.Event{Type: "CLOSE", Content: closing.Content}, message: closing}
	}
	return true
}

// echoClose answers the client's close frame while the handler is waiting for the backend, unless published messages are still on their way.
func (s *socket) echoClose(status []byte, subscribed bool, answered <-chan struct{}) {
	var end sighting
	if subscribed {
		end = s.proxy.look(longPatience, answered)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !end.stale && !isClosed(answered) && s.topics != nil && !s.owes(end.head.After) && s.Closing == nil {
		s.end(grip.Message{Content: status})
		_ = s.ws.CloseWriteWithStatus(closeStatus(s.Closing))
	}
}

func statusOnly(closing []byte) []byte { return closing[:min(len(closing), 2)] }

func closeStatus(m *grip.Message) (relayws.Status, string) {
	if c := m.Content; len(c) >= 2 && binary.BigEndian.Uint16(c) != 0 {
		return relayws.Status(binary.BigEndian.Uint16(c)), string(c[2:])
	}
	return relayws.StatusNormal, ""
}

// sendClose sends the close frame once the output has ended. Messages that cross it are still passed on.
func (s *socket) sendClose() {
	closing := s.closing()
	if closing == nil || !s.HangUpAt.IsZero() {
		return
	}
	s.HangUpAt = after(hangUpTimeout)
	status, reason := closeStatus(closing)
	switch err := s.ws.CloseWriteWithStatus(status, reason); {
	case err != nil || s.Farewell != nil:
	case status == relayws.StatusInternalError:
		s.Farewell = &disconnect
	default:
		s.Farewell = &grip.Event{Type: "CLOSE", Content: grip.Closing(uint16(status), "").Content}
	}
}

// An output is what a client that is being closed has yet to take.
type output struct {
	undelivered int         // at the last look
	giveUp      awake.Limit // unless that changes
}

func (o *output) hasStalled(c relay.Conn) bool {
	if n := pass.WireOf(c).Undelivered(); n != o.undelivered || o.giveUp.IsZero() {
		o.undelivered, o.giveUp = n, awake.After(closeStall)
	}
	return o.giveUp.Passed()
}

// timeClose starts the client's time once it has the close frame, and sets LastCall when that is up.
func (s *socket) timeClose() {
	if s.HangUpAt.IsZero() || s.Ended || s.LastCall {
		return
	}
	was := s.output.undelivered
	if !s.output.hasStalled(s.ws) && was+s.output.undelivered > 0 {
		s.HangUpAt = after(hangUpTimeout)
	} else if s.HangUpAt.passed() {
		s.LastCall, s.Late = true, -layer.Base(s.ws).InputCapacity()
	}
}

// seal ends the input of a client that does not answer the close frame. Nothing more is acknowledged, so nothing is dropped unknown to it.
func (s *socket) seal() {
	if !s.Sealed {
		failures.WithLabelValues(string(errUnanswered)).Inc()
	}
	s.Sealed = true
	_ = s.ws.NetConn().CloseWrite()
	pass.WireOf(s.ws).Seal()
}

// hangUp stops listening to a client that has been sent a close frame.
func (s *socket) hangUp() {
	if s.Ended = true; s.Farewell == nil {
		s.Farewell = &disconnect
	}
}

// tell gives the backend the farewell. It returns false if it should be tried again later.
func (s *socket) tell() bool {
	if status := statusOnly(s.Farewell.Content); len(s.orders) == 0 {
		subscribed, answered := len(s.channels()) > 0, make(chan struct{})
		defer close(answered)
		defer awake.AfterFunc(replyTimeout, func() { s.echoClose(status, subscribed, answered) }).Stop()
	}
	leave, err := s.awaitShare(s.outageIsOver())
	if err != nil {
		return false
	}
	defer func() { leave(err) }()
	release, err := s.awaitTurn()
	defer release()
	var a answer
	heeded := s.Farewell.Type == "CLOSE"
	if err == nil {
		a, err = s.proxy.callInTurn(request{socket: &s.socketState, events: s.Farewell.Append(nil), heeded: heeded})
	}
	if s.follow(a.sequel, sighting{}); heeded && err == nil && a.status == http.StatusOK && a.sequel == nil && s.closing() == nil {
		s.Reply = a.body
	}
	s.tried = !isPause(err)
	s.Told = s.tried && !errors.Is(err, errUnreachable)
	if s.Told {
		checkTold(a, err)
	}
	return s.Told
}

// checkTold reports an end that the backend may or may not have had. It is not sent again.
func checkTold(a answer, err error) {
	if a.status == 0 || a.unsent || a.mayPass() {
		if failures.WithLabelValues(string(errUntold)).Inc(); warnings.Allow() {
			slog.Warn("the backend may not have been told that a WebSocket has ended", "status", a.status, "error", err)
		}
	}
}

func (s *socket) Close() error {
	s.stop()
	s.dropSequel()
	if s.hangUp(); !s.Told { // only after a panic, or a handoff that broke it
		s.proxy.sayFarewell(s.socketState, *s.Farewell)
	}
	s.proxy.sockets.CompareAndDelete(s.ws, s)
	return nil
}

// sayFarewell gives the backend, in the background, the last events of a WebSocket that has no connection.
func (p *Proxy) sayFarewell(s socketState, last grip.Event) {
	if s.Detached {
		return
	}
	p.errands.Add(1)
	go func() {
		defer p.errands.Add(-1)
		events := last.Append(s.Unsent)
		a, err := p.call(&s, events)
		for pause := retryDelay; errors.Is(err, errUnreachable); pause = min(2*pause, 10*retryDelay) {
			time.Sleep(pause)
			leave, _ := p.awaitShare(nil) // only a move makes it fail
			a, err = p.call(&s, events)
			leave(err)
		}
		checkTold(a, err)
	}()
}
