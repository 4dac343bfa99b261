package hold

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

var errHeld = errors.New("the response has become a stream")

// pass sends a request to the backend, and its response to the client, unless that says to hold.
func (p *Proxy) pass(w http.ResponseWriter, r *http.Request) {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Time{}) // the last response's
	before := p.look()                        // any response may become a stream
	reply := newDelivery(r)
	defer reply.cutUnlessWhole()
	paced := &pace{wire: reply.wire, control: control, stall: time.Duration(p.stall.Load())}
	defer paced.stop()
	// A request that has arrived is passed on even if its client has left.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	body, out := newUpload(w, r), r.WithContext(ctx)
	out.Body = body
	defer body.abandon() // if the response is aborted
	(&httputil.ReverseProxy{
		Transport: limited{p.requests, time.Duration(p.uploadTime.Load()), p.Timeout, cancel},
		Rewrite: func(pr *httputil.ProxyRequest) {
			p.address(pr)
			pr.Out.Trailer = nil // or they would get round the filter on headers
			pr.Out.Header.Set("Grip-Sig", p.signature())
		},
		ModifyResponse: func(response *http.Response) error {
			reply.cancelIfGone(ctx, cancel, paced.stall/finShare)
			if response.StatusCode == http.StatusSwitchingProtocols {
				return errMalformed.because(errors.New("it switches protocols"))
			} else if response.Header.Get("Grip-Hold") != "" {
				return p.openStream(w, r, body, response, before)
			} else if body.isLong() {
				response.Header.Set("Connection", "close") // it may have to be, and only the head can say so
			}
			dropPrivate(response.Header)
			response.Body = pacedBody{response.Body, paced}
			reply.begin(response)
			return nil
		},
		FlushInterval: flushDelay,
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if errors.Is(err, errHeld) {
				return
			} else if r.Context().Err() != nil {
				panic(http.ErrAbortHandler) // or a client that has only half closed would get an empty 200
			}
			refuse(w, r, err)
		},
	}).ServeHTTP(w, out)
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
}

func (l limited) RoundTrip(r *http.Request) (*http.Response, error) {
	// The read deadline does not end an upload whose write to the backend is blocked. The timeout alone
	// would be too short for such a write: a backend that is still reading may take minutes to wake it.
	late := awake.AfterFunc(l.sending+l.timeout, l.cancel)
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { late.Reset(l.timeout) }}
	response, err := l.transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), trace)))
	if late.Stop() {
		return response, err
	} else if err == nil {
		_ = response.Body.Close()
	}
	return nil, errLate
}

func (p *Proxy) address(pr *httputil.ProxyRequest) {
	pr.SetURL(p.Backend)
	pr.SetXForwarded()
	pr.Out.Host = pr.In.Host
}

// dropPrivate removes the headers that the backend meant for the proxy alone.
func dropPrivate(h http.Header) {
	for name := range h {
		if strings.HasPrefix(name, "Grip-") || strings.HasPrefix(name, "Set-Meta-") || name == "Keep-Alive-Interval" {
			delete(h, name)
		}
	}
}

// readBody reads a response that the proxy must have whole.
func (p *Proxy) readBody(response *http.Response) ([]byte, error) {
	late := awake.AfterFunc(p.Timeout, func() { _ = response.Body.Close() })
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponse+1))
	switch {
	case !late.Stop():
		return nil, errLate
	case err != nil:
		return nil, classify(err)
	case len(body) > maxResponse:
		return nil, errMalformed.because(errors.New("it is over 4 MiB"))
	}
	return body, nil
}
