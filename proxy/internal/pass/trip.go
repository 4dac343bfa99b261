package pass

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync/atomic"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// A trip is one request to the backend. It is given up only once the backend has neither taken nor sent anything for a time.
type trip struct {
	proxy  *Proxy
	upload *upload
	cancel func()
	link   atomic.Pointer[link]

	challenges []string // the response's Proxy-Authenticate, which ReverseProxy drops
}

func (t *trip) progress() uint64 {
	n := t.upload.progress()
	if l := t.link.Load(); l != nil {
		n += traffic(l.tcp)
	}
	return n
}

func (t *trip) RoundTrip(r *http.Request) (*http.Response, error) {
	late := awake.NewStall(t.progress, t.cancel)
	late.Start(t.upload.patience + t.proxy.Timeout) // a backend's TCP may take minutes to show that it is reading
	response, err := t.proxy.Transport.RoundTrip(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		GotConn: func(got httptrace.GotConnInfo) {
			l := got.Conn.(*link)
			l.begun.Store(false)
			t.link.Store(l)
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { late.Restart(t.proxy.Timeout) },
	})))
	if err == nil {
		t.challenges = response.Header["Proxy-Authenticate"]
	}
	if late.Stop() {
		return response, err
	} else if err == nil {
		_ = response.Body.Close()
	}
	return nil, os.ErrDeadlineExceeded
}

// A pacedBody waits for the backend during a Read, and for the client between two.
type pacedBody struct {
	io.ReadCloser
	client *client
	silent *awake.Stall
}

func (t *trip) pace(body io.ReadCloser, c *client) pacedBody {
	return pacedBody{body, c, awake.NewStall(t.progress, t.cancel)}
}

func (b pacedBody) Read(p []byte) (int, error) {
	c := b.client
	c.taking.Stop()
	defer c.await()
	b.silent.Start(c.proxy.stall())
	n, err := b.ReadCloser.Read(p)
	if !b.silent.Stop() && errors.Is(err, context.Canceled) {
		err = os.ErrDeadlineExceeded
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		c.proxy.Report(err, c.served.RemoteAddr().String())
	}
	return n, err
}
