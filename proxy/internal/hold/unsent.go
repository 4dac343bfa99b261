package hold

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// A backend that stops, however gracefully, drops the requests that it has not begun, and nothing tells
// those from ones that it has acted on. So events wait for its "100 Continue", and until then can be sent again.
// If that does not come in time they are withdrawn, never sent unasked.
//
// Some backends never say it. The only way to find out is to send a body unasked, so that is done with one that may be lost.

// probeTimeout is how long such a body waits.
const probeTimeout = 200 * time.Millisecond

// What a proxy has learnt of its backend.
const (
	mayContinue = iota
	continues
	neverContinues
	silent       // it used to, and has let a request wait in vain. It is stuck, or has been replaced by one that does not
	saidToIgnore // by another proxy. This one still asks for itself, or no restart would ever end that belief
)

// heartbeat is what a client may say at any time, and needs no answer. It is the question when there has been no OPEN.
var heartbeat = grip.Event{Type: "PONG"}.Append(nil)

func mayBeLost(events []byte) bool {
	return bytes.Equal(events, opening) || bytes.Equal(events, heartbeat)
}

// learnFrom takes what a connection's last proxy knew, if this one knows nothing.
func (p *Proxy) learnFrom(saved state) {
	if saved.Continues {
		p.continuing.CompareAndSwap(mayContinue, continues)
	} else if saved.Ignores {
		p.continuing.CompareAndSwap(mayContinue, saidToIgnore)
	}
}

func (p *Proxy) teach(saved *state) {
	known := p.continuing.Load()
	saved.Continues, saved.Ignores = known == continues || known == silent, known == neverContinues || known == saidToIgnore
}

// send returns errUnreachable if the backend has certainly not seen the events.
func (p *Proxy) send(ctx context.Context, request *http.Request, events []byte, leaving func()) (*http.Response, error) {
	body := &withdrawable{events: bytes.NewReader(events), leaving: leaving}
	if len(events) > 0 {
		request.Body, request.ContentLength = body, int64(len(events))
		request.GetBody = func() (io.ReadCloser, error) { return body, nil } // for a connection on which nothing was written
	}
	var told atomic.Bool
	transport, known := p.events, p.continuing.Load()
	probe := known == mayContinue || mayBeLost(events) && (known == silent || known == saidToIgnore) ||
		known == neverContinues && bytes.Equal(events, opening) && p.doubt.due(request.URL.Path)
	wait := !mayBeLost(events) && (known == continues || known == silent)
	ask := len(events) > 0 && (probe || wait)
	asking := request.WithContext(ctx)
	if ask {
		asking = request.Clone(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { told.Store(true) }}))
		if asking.Header.Set("Expect", "100-continue"); probe {
			transport = p.requests // which waits only for probeTimeout
		}
	}
	response, err := transport.RoundTrip(asking)
	switch {
	case err != nil && body.withdraw():
		if ask && ctx.Err() != nil && p.doubt.hasBegun() { // it has ignored the question before
			p.stopAsking(request.URL.Path)
		} else if ask && ctx.Err() != nil {
			p.continuing.CompareAndSwap(continues, silent)
		}
		return nil, errUnreachable.because(err)
	case err != nil:
		return nil, classify(err)
	case told.Load():
		p.continuing.CompareAndSwap(known, continues)
	case isAway(response.StatusCode) && (len(events) == 0 || ask && !mayBeLost(events) && (body.withdraw() || wait)):
		return nil, errUnreachable.because(errors.Join(errors.New(response.Status), response.Body.Close()))
	case !ask:
	case response.StatusCode == http.StatusOK && (!bytes.Equal(events, opening) || opens(response)):
		p.stopAsking(request.URL.Path)
	case response.StatusCode == http.StatusExpectationFailed:
		p.doubt.end()
		p.stopAsking(request.URL.Path)
		response.Body.Close()
		return p.send(ctx, request, events, leaving)
	}
	return response, nil
}

// opens reports whether an answer begins with OPEN. Any other may be a page, which had no need of the request's body.
func opens(response *http.Response) bool {
	in := bufio.NewReader(response.Body)
	response.Body = struct {
		io.Reader
		io.Closer
	}{in, response.Body}
	first, _ := in.Peek(len("OPEN"))
	return string(first) == "OPEN"
}

// isAway reports whether a status is how a server says that it is starting or stopping.
func isAway(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

func (p *Proxy) stopAsking(path string) {
	if p.continuing.Swap(neverContinues) != neverContinues {
		p.doubt.begin(path)
		slog.Warn("the backend does not answer Expect: 100-continue, so restarting it may end the WebSockets that are speaking just then")
	}
}

// A withdrawable is a request's body. It is either read or withdrawn, never both.
type withdrawable struct {
	events  *bytes.Reader
	leaving func()
	state   atomic.Int32
}

const (
	untouched = iota
	begun
	withdrawn
)

func (w *withdrawable) Read(p []byte) (int, error) {
	if w.state.CompareAndSwap(untouched, begun) {
		w.leaving()
	} else if w.state.Load() == withdrawn {
		return 0, errUnreachable
	}
	return w.events.Read(p)
}

func (w *withdrawable) Close() error { return nil }

func (w *withdrawable) withdraw() bool { return w.state.CompareAndSwap(untouched, withdrawn) }
