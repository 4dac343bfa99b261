package hold

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/grip"
)

// After a pause, a call can come before the connection's own wait has ended.
func TestAConnectionThatWasIdleThroughAPauseIsNotUsed(t *testing.T) {
	t.Parallel()
	backend := httptest.NewServer(nil)
	defer backend.Close()
	for _, left := range []time.Duration{time.Hour, -time.Hour} {
		if used := withIdleConnection(t, backend, left).pool.take() != nil; used != (left > 0) {
			t.Errorf("with %v left, it was used: %v", left, used)
		}
	}
}

func TestACallThatMeetsTheCloseOfAnIdleConnectionGetsANewOne(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	backend := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) == 1 {
			conn, _, _ := http.NewResponseController(w).Hijack()
			conn.Close()
			return
		}
		events, _ := io.ReadAll(r.Body)
		_, _ = w.Write(events)
	}))
	defer backend.Close()
	p := withIdleConnection(t, backend, time.Hour)
	a, err := p.post(request{socket: &socketState{Host: "site", Target: []byte("/")}, events: opening, expect: true, patience: time.Minute})
	if err != nil || string(a.body) != string(opening) {
		t.Errorf("got %q and %v", a.body, err)
	}
}

func withIdleConnection(t *testing.T, backend *httptest.Server, left time.Duration) *Proxy {
	p := &Proxy{Config: Config{Secret: grip.Secret("sesame"), Backend: &url.URL{Scheme: "http", Host: backend.Listener.Addr().String()}}}
	c, err := p.connect(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	c.expires, p.pool.idle = time.Now().Add(left), []*backendConn{c}
	c.idled <- os.ErrDeadlineExceeded
	return p
}

func TestEventsThatWentUnaskedToAClosedConnectionAreSentAgain(t *testing.T) {
	t.Parallel()
	backend := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) }))
	var first sync.Once
	backend.Config.ConnState = func(c net.Conn, _ http.ConnState) { first.Do(func() { c.Close() }) }
	backend.Start()
	defer backend.Close()
	p := withIdleConnection(t, backend, time.Hour)
	_, _ = io.Copy(io.Discard, p.pool.idle[0].tcp) // until the FIN
	a, err := p.post(request{socket: &socketState{Host: "site", Target: []byte("/")}, events: probeEvents, patience: time.Minute})
	if err != nil || string(a.body) != string(probeEvents) {
		t.Errorf("got %q and %v", a.body, err)
	}
}
