package hold

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/relayws"
)

const (
	// callSize is about the most of a client's messages that one request carries.
	callSize = 64 << 10
	// maxBacklog is how much a client may leave unread before it is not read either.
	maxBacklog = 256 << 10
	// owedDelay is how often to look whether the hub has reached an order's place, which no message may mark.
	owedDelay = 5 * time.Millisecond
)

// A socket is a client's WebSocket. It makes one request of the backend at a time, and
// does not move during one. So a message is either in Unsent or answered, never both.
type socket struct {
	outbox
	socketState
	plan   // what is left of the backend's last answer
	ws     *relayws.Conn
	broken bool
	warned bool // that its end is overdue

	telling atomic.Bool // the backend has had all its messages; for Stop
}

func (s *socket) serve(p *Proxy, c relay.Conn, saved state) {
	defer s.start(p, c, grip.WebSocketFormat, saved, s.writeMessages)()
	p.sockets.Store(s, nil)
	p.learnFrom(saved)
	s.obeyLocked()
}

func (s *socket) Ready() error {
	for done := true; done; {
		behind := s.obey()
		s.sendClose()
		s.creditLate()
		s.gather()
		switch sending := len(s.Unsent) > 0; {
		case !behind && (sending || s.wantsCall()):
			done = s.exchange()
		case sending || !s.Ended:
			s.rest(s.nextTurn(behind))
			return nil
		case !behind && s.closing() == nil:
			s.answerClose()
		case !s.Told && !s.Detached:
			done = s.tell()
		case s.closing() == nil:
			s.rest(s.nextTurn(behind))
			return nil
		default:
			err := s.leave()
			_ = s.ws.CloseWithStatus(closeStatus(s.closing()))
			return err
		}
	}
	s.rest(after(retryDelay))
	return nil
}

// wantsCall reports whether the backend's keep-alive is due.
func (s *socket) wantsCall() bool {
	return s.CallAt.passed() && !s.Detached && !s.Ended && s.HangUpAt.IsZero()
}

// nextTurn returns when there will be something to do that nothing else announces.
func (s *socket) nextTurn(behind bool) moment {
	switch {
	case behind && s.ws.Backlog() == 0:
		return after(owedDelay)
	case !s.HangUpAt.IsZero():
		return s.HangUpAt
	case behind || s.Detached:
		return moment{}
	}
	return s.CallAt
}

// gather adds the client's messages to Unsent.
func (s *socket) gather() {
	closed := !s.HangUpAt.IsZero()
	if s.Detached {
		s.Unsent = nil
	}
	for !s.Ended && len(s.Unsent) < callSize && (closed || s.ws.Backlog() < maxBacklog) {
		timeIsUp := s.HangUpAt.passed() // before the read, since a pause could come between the two
		typ, content, err := s.ws.ReadMessage()
		switch {
		case closed && (s.Detached || s.Late > maxLate || timeIsUp && errors.Is(err, relay.ErrWouldBlock)):
			s.hangUp()
			return
		case isPause(err):
			return
		case err != nil:
			s.endInput(err)
			return
		case closed:
			s.Late += len(content) + 6 // and its frame's header
		}
		e := grip.Event{Type: "TEXT", Content: append([]byte{}, content...)}
		if typ == relayws.Binary {
			e.Type = "BINARY"
		}
		if !s.Detached {
			s.Unsent = e.Append(s.Unsent)
		}
	}
}

func (s *socket) moving() <-chan struct{} {
	if s.broken {
		return nil
	}
	return s.ws.Moving()
}

// awaitTurn keeps the connection here from the start of its turn until release.
func (s *socket) awaitTurn() (release func(), err error) {
	if err := s.proxy.awaitTurn(s.moving()); err != nil {
		return func() {}, err
	}
	return s.ws.Stay(), nil
}

// exchange posts Unsent and plans the answer. It returns false if it should be tried again later.
func (s *socket) exchange() bool {
	var a answer
	var before sighting
	var took time.Duration
	sent, kept := s.Unsent, []byte(nil)
	if len(sent) > 0 && s.proxy.continuing.Load() == mayContinue { // it has come from a proxy of an earlier release
		sent, kept = heartbeat, sent
	}
	release, err := s.awaitTurn()
	defer release()
	defer s.obey() // which ends any hold
	if err == nil {
		var h hold
		if s.Controlled && s.closing() == nil {
			before = s.proxy.look()
			s.beginHold(&h, before.head.After, len(sent) > 0)
		}
		a, err = s.proxy.callInTurn(&s.socketState, sent, func() { s.renewHold(&h, s.proxy.holdTime()) })
		before.given = s.answered(&h)
		took = time.Since(before.at)
	}
	if kept != nil && err == nil && a.status != http.StatusOK {
		if err = errors.New(http.StatusText(a.status)); !isAway(a.status) { // it has read the question, and dislikes it
			s.proxy.continuing.CompareAndSwap(mayContinue, saidToIgnore)
			return true
		}
	}
	switch {
	case isPause(err):
		return false
	case err != nil && len(s.Unsent) == 0: // only the backend's keep-alive is lost
		s.postponeCall()
		return true
	case errors.Is(err, errUnreachable), err != nil && kept != nil:
		if s.outageIsOver() && !s.Ended && s.closing() == nil {
			s.fail(err) // but its messages are kept, since it saw them acknowledged
		}
		return false
	}
	s.Unsent, s.GiveUpAt = kept, awake.Limit{}
	if len(sent) > 0 && (err != nil || a.status != http.StatusOK) { // it may not have these messages, so later ones would follow a gap
		s.Ended, s.Farewell = true, &disconnect
	}
	var events []grip.Event
	if err == nil {
		events, err = a.events()
	}
	if err == nil {
		s.plan, err = s.prepare(a.header, events)
	}
	if err == nil && s.closing() == nil {
		err = s.place(s.proxy, before, s.channels())
	}
	if err == nil && slices.ContainsFunc(s.orders, order.subscribes) && s.closing() == nil {
		s.From.After = s.begin(s.From.After, before.given, took)
	}
	if err != nil {
		s.plan = plan{}
		s.fail(err)
	}
	return true
}

// outageIsOver reports whether the client has waited for the backend as long as it should.
func (s *socket) outageIsOver() bool {
	if s.GiveUpAt.IsZero() {
		s.GiveUpAt = awake.After(s.proxy.Outage)
	}
	return s.GiveUpAt.Passed()
}

func (s *socket) fail(err error) { s.abandon(s.failure(err)) }

func (s *socket) failure(err error) grip.Message {
	return grip.Closing(uint16(relayws.StatusInternalError), string(report(err, s.ws.RemoteAddr().String())))
}

func (s *socket) writeMessages(messages []grip.Message) (err error) {
	for run := make([][]byte, 0, 32); len(messages) > 0 && err == nil; messages, run = messages[len(run):], run[:0] {
		kind := messages[0].Kind
		for _, m := range messages {
			if m.Kind != kind || kind == grip.Ping && len(run) == 1 {
				break
			}
			run = append(run, m.Content)
		}
		switch kind {
		case grip.Ping:
			err = s.ws.Ping(run[0])
		case grip.Text:
			err = s.ws.WriteMessages(relayws.Text, run...)
		default:
			err = s.ws.WriteMessages(relayws.Binary, run...)
		}
	}
	return err
}

func (s *socket) Save() ([]byte, error) {
	saved := s.stop()
	saved.Socket, saved.Plan = s.socketState, s.save()
	s.proxy.teach(&saved)
	s.proxy.sockets.Delete(s)
	return saved.marshal()
}
