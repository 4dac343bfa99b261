package hold

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

// A backend that stops, however gracefully, drops the requests that it has not begun, and nothing tells
// those from ones that it has acted on. So events wait for its "100 Continue", and until then can be sent again.
// If that does not come in time they are withdrawn, never sent unasked.

// probeTimeout is how long they wait for a backend that has yet to say it once.
const probeTimeout = 200 * time.Millisecond

// What a proxy has learnt of its backend.
const (
	mayContinue = iota
	continues
	neverContinues
	silent // it used to, and has let a request wait in vain. It is stuck, or has been replaced by one that does not
)

// send returns errUnreachable if the backend has certainly not seen the events. With ask, it waits to be told to send them.
func (p *Proxy) send(ctx context.Context, request *http.Request, events []byte, ask bool) (*http.Response, error) {
	body := &withdrawable{events: bytes.NewReader(events)}
	if len(events) > 0 {
		request.Body, request.ContentLength = body, int64(len(events))
		request.GetBody = func() (io.ReadCloser, error) { return body, nil } // for a connection on which nothing was written
	}
	var told atomic.Bool
	transport, known := p.events, p.continuing.Load()
	if ask = ask && len(events) > 0 && known != neverContinues; ask {
		request.Header.Set("Expect", "100-continue")
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got100Continue: func() { told.Store(true) }})
		if known == mayContinue {
			transport = p.requests // which waits only for probeTimeout
		}
	}
	response, err := transport.RoundTrip(request.WithContext(ctx))
	switch {
	case err != nil && body.withdraw():
		if ask && ctx.Err() != nil {
			p.continuing.CompareAndSwap(continues, silent)
		}
		return nil, errUnreachable.because(err)
	case err != nil:
		return nil, classify(err)
	case told.Load():
		p.continuing.CompareAndSwap(known, continues)
	case !ask && known == silent:
		p.continuing.CompareAndSwap(silent, mayContinue) // so it is not stuck
	case ask && isAway(response.StatusCode) && (body.withdraw() || known != mayContinue):
		return nil, errUnreachable.because(errors.Join(errors.New(response.Status), response.Body.Close()))
	case ask && response.StatusCode == http.StatusOK:
		p.stopAsking()
	case ask && response.StatusCode == http.StatusExpectationFailed:
		p.stopAsking()
		return nil, errUnreachable.because(errors.Join(errors.New(response.Status), response.Body.Close()))
	}
	return response, nil
}

// isAway reports whether a status is how a server says that it is starting or stopping.
func isAway(status int) bool {
	return status == http.StatusBadGateway || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout
}

func (p *Proxy) stopAsking() {
	if p.continuing.Swap(neverContinues) != neverContinues {
		slog.Warn("the backend does not answer Expect: 100-continue, so restarting it may end the WebSockets that are speaking just then")
	}
}

// A withdrawable is a request's body. It is either read or withdrawn, never both.
type withdrawable struct {
	events *bytes.Reader
	state  atomic.Int32
}

const (
	untouched = iota
	begun
	withdrawn
)

func (w *withdrawable) Read(p []byte) (int, error) {
	if w.state.CompareAndSwap(untouched, begun); w.state.Load() == withdrawn {
		return 0, errUnreachable
	}
	return w.events.Read(p)
}

func (w *withdrawable) Close() error { return nil }

func (w *withdrawable) withdraw() bool { return w.state.CompareAndSwap(untouched, withdrawn) }
