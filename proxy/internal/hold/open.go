package hold

import (
	"bytes"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"net/http/httputil"
	"strings"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/pass"
	"github.com/tidewater/relay/relayws"
)

// hopHeaders are about one connection or one body, and are not passed on in either direction.
var hopHeaders = []string{"Connection", "Upgrade", "Keep-Alive", "Proxy-Connection", "Te", "Trailer", "Transfer-Encoding", "Content-Length", "Expect"}

var opening = grip.Event{Type: "OPEN"}.Append(nil)

// openSocket asks the backend, and upgrades if that answers OPEN.
func (p *Proxy) openSocket(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet || r.Header.Get("Sec-WebSocket-Key") == "" || !strings.HasPrefix(pass.Target(r), "/") {
		http.Error(w, "this is not a WebSocket handshake", http.StatusBadRequest)
		return
	} else if p.stopped.Load() { // or clients that reconnect would keep Stop waiting for ever
		http.Error(w, "relay-proxy: it is stopping", http.StatusServiceUnavailable)
		return
	}
	saved := state{Socket: p.describe(r)}
	p.awaitLog(longPatience, nil) // before it takes a turn that others could use. Most answers to OPEN subscribe
	if err := p.awaitTurn(nil); err != nil {
		refuse(w, r, err)
		return
	}
	before := p.look(longPatience, nil) // only now, since a turn may take seconds to come
	a, err := p.callOpen(saved.Socket)
	defer func() { a.sequel.close() }()
	if err != nil {
		refuse(w, r, err)
		return
	} else if a.status != http.StatusOK {
		a.passHeader(w)
		pass.Unchanged(w, r).WriteHeader(a.status)
		_, _ = w.Write(a.body)
		return
	}
	events, err := a.events(r.RemoteAddr)
	if err == nil && (len(events) == 0 || events[0].Type != "OPEN") {
		err = errMalformed.because(errors.New("it does not begin with OPEN"))
	} else if err == nil {
		err = checkOrigin(r, a.header)
	}
	if err != nil {
		if a.opens() {
			p.sayFarewell(saved.Socket, disconnect)
		}
		refuse(w, r, err)
		return
	}
	if !a.continued {
		p.expectation.doubt(&saved.Socket)
	}
	saved.Socket.Prefix, saved.Socket.Controlled = grip.Extension(a.header)

	s := &socket{socketState: saved.Socket}
	if s.plan, err = s.prepare(a.header, events[1:]); err == nil && a.sequel != nil {
		s.orders, err = a.sequel.arrange(p, s.orders)
	}
	if err == nil {
		err = s.place(p, before, a.sequel, nil)
	}
	if err != nil {
		if p.sayFarewell(s.socketState, disconnect); errors.Is(err, errStartInDoubt) {
			a.sequel.close()
			p.openSocket(w, r) // under a new ID, as its client would have to. The log is back
		} else {
			refuse(w, r, err)
		}
		return
	}
	a.passHeader(w)
	w.Header().Del("Content-Type")
	if s.ws, err = p.upgrader.Upgrade(w, r); err != nil {
		p.sayFarewell(s.socketState, disconnect)
		return
	}
	relay.ServeParkedConn(s.ws, func(c relay.Conn) (relay.Handler, error) {
		s.follow(a.sequel, before)
		a.sequel = nil
		s.serve(p, c, saved)
		return s, nil
	})
}

func (a answer) opens() bool { return a.status == http.StatusOK && bytes.HasPrefix(a.body, opening) }

// callOpen gives up after Timeout. The call goes on for as long again, so that a slow backend has the DISCONNECT after its own answer.
func (p *Proxy) callOpen(s socketState) (answer, error) {
	type result struct {
		answer
		err error
	}
	done := make(chan result, 1)
	late := awake.AfterFunc(p.Timeout, func() { done <- result{err: errLate} })
	p.errands.Add(1)
	go func() {
		defer p.errands.Add(-1)
		a, err := p.callInTurn(request{socket: &s, events: opening, heeded: true})
		inTime := late.Stop()
		if inTime {
			done <- result{a, err}
		} else {
			a.sequel.close()
		}
		if err != nil && a.status == http.StatusOK || !inTime && (a.opens() || errors.Is(err, errLate)) {
			p.sayFarewell(s, disconnect)
		}
	}()
	r := <-done
	return r.answer, r.err
}

// describe makes what every request for this WebSocket will repeat.
func (p *Proxy) describe(r *http.Request) socketState {
	pr := httputil.ProxyRequest{In: r, Out: r.Clone(r.Context())}
	h := pr.Out.Header
	dropHopHeaders(h)
	// An idempotency key would make all the requests one.
	for _, name := range []string{"Sec-WebSocket-Key", "Sec-WebSocket-Version", "Idempotency-Key", "X-Idempotency-Key"} {
		h.Del(name)
	}
	pass.Forward(&pr)
	h.Set("Connection-Id", rand.Text())
	h.Set("Content-Type", grip.EventsType)
	h.Set("Accept", grip.EventsType)
	h.Set("Sec-WebSocket-Extensions", "grip")
	s := socketState{Target: []byte(pass.Target(r)), Host: r.Host}
	s.setHeader(h)
	return s
}

func (a answer) passHeader(w http.ResponseWriter) {
	maps.Copy(w.Header(), a.header)
	dropHopHeaders(w.Header())
	grip.DropSocketHeaders(w.Header())
}

func dropHopHeaders(h http.Header) {
	for _, name := range append(strings.Split(strings.Join(h["Connection"], ","), ","), hopHeaders...) {
		h.Del(strings.TrimSpace(name))
	}
}

func (p *Proxy) resumeSocket(ws *relayws.Conn) {
	resumed.Inc()
	relay.ServeParkedConn(ws, func(c relay.Conn) (relay.Handler, error) {
		saved, err := p.stateOf(c.State())
		if err != nil {
			return nil, err
		}
		s := &socket{ws: ws, socketState: saved.Socket}
		if s.plan, err = s.restore(saved.Plan); err != nil {
			return nil, err
		}
		s.serve(p, c, saved)
		return s, nil
	})
}
