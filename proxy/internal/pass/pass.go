// Package pass sends plain HTTP requests to the backend, and its responses to the client, as they came.
package pass

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

// ErrTaken is what a [Review] returns once it has taken the client's connection over.
var ErrTaken = errors.New("the response has become a stream")

// A Review sees a response before the client does, and may change it or refuse it.
// It must call endUpload before it takes the connection over.
type Review func(response *http.Response, endUpload func()) error

// A Proxy serves requests that have been through [Filter], for a server that it attends.
type Proxy struct {
	Backend   *url.URL
	Transport *http.Transport // whose dials are [Linked]
	Timeout   time.Duration   // for a response to begin
	Sign      func(http.Header)
	Refuse    func(http.ResponseWriter, *http.Request, error)
	Report    func(err error, client string) // of a response that is cut

	Stall, UploadTime, IdleTime atomic.Int64 // in place of StallTimeout, uploadTimeout and idleTimeout, for tests

	clients sync.Map // of *client, by what net/http serves
}

// Serve returns once the client has been sent the response, or review has taken its connection.
func (p *Proxy) Serve(w http.ResponseWriter, r *http.Request, review Review) {
	r.Header.Del("Upgrade") // nothing would filter what went through a tunnel
	reply := &delivery{client: clientOf(r), r: r}
	defer reply.cutUnlessWhole()
	// A request that has arrived is passed on even if its client has left.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	body, out := newUpload(w, r, cmp.Or(time.Duration(p.UploadTime.Load()), uploadTimeout)), r.WithContext(ctx)
	out.Body = body
	defer body.abandon() // if the response is aborted
	backend := &trip{proxy: p, upload: body, cancel: cancel}
	(&httputil.ReverseProxy{
		Transport: backend,
		Rewrite: func(pr *httputil.ProxyRequest) {
			Forward(pr)
			pr.Out.Trailer = body.trailer
			Address(pr.Out, p.Backend, Target(r))
			p.Sign(pr.Out.Header)
		},
		ModifyResponse: func(response *http.Response) error {
			reply.cancelIfGone(ctx, cancel)
			response.Header["Proxy-Authenticate"] = backend.challenges
			if err := review(response, body.abandon); err != nil {
				return err
			} else if body.isLong() {
				response.Header.Set("Connection", "close") // it may have to be, and only the head can say so
			}
			response.Body = backend.pace(response.Body, reply.client)
			hideTrailers(response)
			reply.begin(response)
			return nil
		},
		FlushInterval: flushDelay,
		ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
			if errors.Is(err, ErrTaken) {
				return
			} else if body.broken.Load() {
				panic(http.ErrAbortHandler) // the failure is the client's own
			}
			p.Refuse(w, r, err)
		},
	}).ServeHTTP(Unchanged(w, r), out)
	reply.finish(http.NewResponseController(w))
	body.finish()
}
