// Package pass sends plain HTTP requests to the backend, and its responses to the client, as they came.
package pass

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"net/url"
	"os"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// ErrTaken is what a [Review] returns once it has taken the client's connection over.
var ErrTaken = errors.New("the response has become a stream")

// A Review sees a response before the client does, and may change it or refuse it.
// It must call endUpload before it takes the connection over.
type Review func(response *http.Response, endUpload func()) error

// A Proxy serves requests that have been through [Filter], for a server that has [WithWire].
type Proxy struct {
	Backend   *url.URL
	Transport *http.Transport
	Timeout   time.Duration // for a response to begin
	Sign      func(http.Header)
	Refuse    func(http.ResponseWriter, *http.Request, error)

	Stall, UploadTime atomic.Int64 // in place of stallTimeout and UploadTimeout, for tests
}

// Serve returns once the client has been sent the response, or review has taken its connection.
func (p *Proxy) Serve(w http.ResponseWriter, r *http.Request, review Review) {
	r.Header.Del("Upgrade") // nothing would filter what went through a tunnel
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Time{}) // the last response's
	reply := newDelivery(r)
	defer reply.cutUnlessWhole()
	paced := &pace{wire: reply.Wire, control: control, stall: cmp.Or(time.Duration(p.Stall.Load()), stallTimeout)}
	defer paced.stop()
	// A request that has arrived is passed on even if its client has left.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	body, out := newUpload(w, r), r.WithContext(ctx)
	out.Body = body
	defer body.abandon() // if the response is aborted
	backend := &limited{transport: p.Transport, sending: cmp.Or(time.Duration(p.UploadTime.Load()), UploadTimeout), timeout: p.Timeout, cancel: cancel}
	(&httputil.ReverseProxy{
		Transport: backend,
		Rewrite: func(pr *httputil.ProxyRequest) {
			Forward(pr)
			pr.Out.Trailer = body.trailer
			Address(pr.Out, p.Backend, Target(r))
			p.Sign(pr.Out.Header)
		},
		ModifyResponse: func(response *http.Response) error {
			reply.cancelIfGone(ctx, cancel, paced.stall/finShare)
			response.Header["Proxy-Authenticate"] = backend.challenges
			if err := review(response, body.abandon); err != nil {
				return err
			} else if body.isLong() {
				response.Header.Set("Connection", "close") // it may have to be, and only the head can say so
			}
			response.Body = pacedBody{response.Body, paced}
			hideTrailers(response)
			reply.begin(response)
			return nil
		},
		FlushInterval: flushDelay,
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			if errors.Is(err, ErrTaken) {
				return
			} else if r.Context().Err() != nil {
				panic(http.ErrAbortHandler) // or a client that has only half closed would get an empty 200
			}
			p.Refuse(w, r, err)
		},
	}).ServeHTTP(Unchanged(w, r), out)
	reply.finish(control)
	if waited := body.finish(); waited {
		paced.renew() // the response's end has yet to be sent
	}
}

// limited gives the backend some time to begin its response, from when it has been sent the whole request.
type limited struct {
	transport *http.Transport
	sending   time.Duration // for the upload
	timeout   time.Duration
	cancel    func() // ends the request

	challenges []string // the response's Proxy-Authenticate, which ReverseProxy drops
}

func (l *limited) RoundTrip(r *http.Request) (*http.Response, error) {
	// The read deadline does not end an upload whose write to the backend is blocked. The timeout alone
	// would be too short for such a write: a backend that is still reading may take minutes to wake it.
	late := awake.AfterFunc(l.sending+l.timeout, l.cancel)
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { late.Reset(l.timeout) }}
	response, err := l.transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if err == nil {
		l.challenges = response.Header["Proxy-Authenticate"]
	}
	if late.Stop() {
		return response, err
	} else if err == nil {
		_ = response.Body.Close()
	}
	return nil, os.ErrDeadlineExceeded
}
