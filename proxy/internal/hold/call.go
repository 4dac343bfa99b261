package hold

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/textproto"
	"strings"
	"sync"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// The proxy never guesses whether the backend has acted on a call. A backend that stops, however gracefully, drops
// the requests that it has not begun, and nothing tells those from the others. So events wait for "100 Continue".
// Until then they can be withdrawn, and sent again. Once they have left, it waits for the answer.

// answerGrace is how much longer than Timeout that is. A cut looks just like a backend that is slow, and to
// give up leaves the events in doubt. The limit only frees the client of a call that will never end.
const answerGrace = 5 * time.Minute

// waryTime bounds an open client's wait in isAway, since a backend that crashes on an unknown ID would never seem to be back.
const waryTime = 10 * time.Second

// A request is one try at a call.
type request struct {
	socket     *socketState
	events     []byte
	expect     bool
	expendable bool          // the events are an OPEN or a probe, whose loss costs no client a message
	wait       time.Duration // after which they go without "100 Continue"; zero is never
	patience   time.Duration // for the answer
	grace      time.Duration // on top, once the events have left
	leaving    func()        // if not nil, it is called just before they do
	heeded     bool          // the answer is for a client, so it may have a sequel
}

// An answer is the backend's response to some events.
type answer struct {
	status    int
	header    http.Header
	body      []byte
	sequel    *sequel // if that is only the start. The caller must close it
	framed    bool    // its body's end is marked, so a backend's death cannot pass for that
	continued bool    // it followed "100 Continue"
	unsent    bool    // the events never left
	premature bool    // it is a bare 200 to events that never left. The backend may have meant to read them next
}

// call posts events for one WebSocket. Only after errUnreachable is it safe to post them again.
func (p *Proxy) call(s *socketState, events []byte) (answer, error) {
	if err := p.awaitTurn(nil); err != nil {
		return answer{}, err
	}
	return p.callInTurn(request{socket: s, events: events})
}

// callInTurn is call after awaitTurn.
func (p *Proxy) callInTurn(r request) (a answer, err error) {
	endTurn := p.occupy(p.turns)
	defer func() {
		if a.sequel == nil {
			endTurn(err)
		} else {
			a.sequel.endTurn, a.sequel.ending = sync.OnceFunc(func() { endTurn(nil) }), p.arrive()
		}
	}()
	s, events := r.socket, r.events
	r.patience, r.grace = p.Timeout, time.Duration(p.grace.Load())
	if len(events) > 0 {
		r.expect, r.wait = p.expects(s)
	}
	opens := bytes.Equal(events, opening)
	if opens { // its loss only refuses a client that has said nothing, so it goes unasked
		r.expendable, r.wait, r.grace = true, probeTimeout, p.Timeout // see callOpen
	} else if p.isAway(*s) {
		return answer{}, errUnreachable.because(errors.New("its balancer still fails"))
	}
	if a, err = p.post(r); r.expect && a.refusesExpect() || a.premature && !opens {
		if !a.premature {
			p.expectation.ignore()
		}
		r.expect = false
		a, err = p.post(r)
	}
	if r.expect {
		s.doubted = !a.continued && p.expectation.everDoubted.Load()
		if !opens && r.wait > 0 && a.status == http.StatusOK && !a.continued {
			p.expectation.ignore()
		}
	}
	if !opens && (a.status == http.StatusServiceUnavailable || a.unsent && a.mayPass()) {
		return answer{}, errUnreachable.because(fmt.Errorf("status %d", a.status))
	} else if a.isBalancers() {
		p.wary.Store(new(awake.After(waryTime)))
	} else if wary := p.wary.Load(); wary != nil && wary.Passed() && a.status == http.StatusOK {
		p.wary.CompareAndSwap(wary, nil)
	}
	return a, err
}

// mayPass reports whether a is a refusal that a later try may not meet.
func (a answer) mayPass() bool {
	return a.status >= http.StatusInternalServerError ||
		a.status == http.StatusRequestTimeout || a.status == http.StatusTooEarly || a.status == http.StatusTooManyRequests
}

// noReceipt returns nil if a, which has been read to its end, shows that the backend has had all the events; see doubt.go.
func (a answer) noReceipt() error {
	if a.status != http.StatusOK {
		return errFailed.because(fmt.Errorf("status %d", a.status))
	} else if !a.framed {
		return errUnframed
	}
	return nil
}

func (a answer) isBalancers() bool {
	return a.status == http.StatusBadGateway || a.status == http.StatusGatewayTimeout
}

// isAway spares other clients once a balancer's failure has left a call in doubt. Until a probe gets through, none risks its own.
func (p *Proxy) isAway(s socketState) bool {
	wary := p.wary.Load()
	if wary == nil || wary.Passed() && s.HangUpAt.IsZero() {
		return false
	}
	probe := request{socket: &s, expendable: true, patience: p.Timeout} // a keep-alive, whose answer a closed client cannot miss
	if !wary.Passed() {
		probe.socket, probe.events = s.anonymous(), probeEvents
	}
	if a, _ := p.post(probe); a.status == 0 || a.isBalancers() {
		return true
	}
	p.wary.CompareAndSwap(wary, nil)
	return false
}

// events returns all of them, or the first part of a long answer.
func (a answer) events(client string) ([]grip.Event, error) {
	if a.status != http.StatusOK {
		return nil, a.noReceipt()
	} else if a.sequel != nil {
		return a.sequel.next(client)
	}
	return lastEvents(a.body, a.framed, client)
}

// lastEvents parses all that is left of an answer.
func lastEvents(body []byte, framed bool, client string) ([]grip.Event, error) {
	events, err := grip.ParseEvents(body)
	if err != nil {
		return nil, errMalformed.because(err)
	} else if !framed {
		return closeUnframed(events, client), nil
	}
	return events, nil
}

// The header is kept as text, which takes a fraction of the memory.
func (s *socketState) header() http.Header {
	h, _ := textproto.NewReader(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(s.Header), strings.NewReader("\r\n")), 512)).ReadMIMEHeader()
	if h == nil {
		return http.Header{}
	}
	return http.Header(h)
}

func (s *socketState) setHeader(h http.Header) {
	var text bytes.Buffer
	_ = h.Write(&text) // a Buffer cannot fail
	s.Header = bytes.Clone(text.Bytes())
}

// setMeta has later requests carry a value. An empty one removes it.
func (s *socketState) setMeta(name, value string) error {
	h := s.header()
	if h.Del("Meta-" + name); value != "" {
		h.Set("Meta-"+name, value)
	}
	if s.setHeader(h); len(s.Header) > 2*maxHeader {
		return errMalformed.because(errors.New("the connection's headers and metadata are over 128 KiB"))
	}
	return nil
}
