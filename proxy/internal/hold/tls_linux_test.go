package hold_test

import (
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestABackendWithTLS(t *testing.T) {
	if !alone(t) { // a process reads its authorities only once
		return
	}
	w := newWorld(t, hold.Config{})
	backend, log := httptest.NewTLSServer(w), w.newLog()
	defer backend.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	w.check(os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: backend.Certificate().Raw}), 0o600))
	t.Setenv("SSL_CERT_FILE", authority)
	point := func(ln net.Listener) {
		w.config.Backend = &url.URL{Scheme: "https", Host: ln.Addr().String()}
		w.here = w.newProxy(log)
	}
	point(backend.Listener)
	c := w.dial("")
	c.send("hello")
	w.equal(c.read(), "hello")
	w.equal(<-w.status("/"), http.StatusOK)

	impostor := httptest.NewUnstartedServer(w)
	w.check(impostor.Listener.Close())
	ln, err := net.Listen("tcp", newBackendAddress()) // which the certificate does not name
	w.check(err)
	impostor.Listener = ln
	impostor.StartTLS()
	defer impostor.Close()
	point(ln)
	w.equal(<-w.status("/"), http.StatusBadGateway)

	silent, err := net.Listen("tcp", newBackendAddress())
	w.check(err)
	defer silent.Close()
	w.config.Timeout = 300 * time.Millisecond
	point(silent)
	w.equal(<-w.status("/"), http.StatusGatewayTimeout)
}
