package edge

import (
	"bufio"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestAClientGoesBackToASilentBackendIfTheOthersRefuse(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS13, backend: tls.VersionTLS13})
	w.route.TLS.NextProtos, w.cert.Client.NextProtos = []string{"leg"}, []string{"leg"} // which tells a leg from a check
	refusing := reserve(t)
	w.route.Backends = poolOf(w.backend.Addr().String(), refusing).Backends
	w.route.CheckInterval, w.route.CheckHTTP = 10*time.Millisecond, "/"

	var sick atomic.Bool
	legs, config := make(chan *tls.Conn, 1), w.cert.Server.Clone()
	config.NextProtos = []string{"leg"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if len(hello.SupportedProtos) > 0 && !sick.Swap(true) {
			<-t.Context().Done() // the first leg gets no answer, and from now on the checks fail
		}
		return nil, nil
	}
	go func() {
		for tcp, err := w.backend.Accept(); err == nil; tcp, err = w.backend.Accept() {
			go func() {
				c := tls.Server(tcp, config)
				if c.Handshake() == nil && c.ConnectionState().NegotiatedProtocol == "leg" {
					legs <- c
					return
				}
				defer c.Close()
				if _, err := http.ReadRequest(bufio.NewReader(c)); err == nil && !sick.Load() {
					_, _ = c.Write([]byte("HTTP/1.1 200 OK\r\n\r\n"))
				}
			}()
		}
	}()
	client := w.start().dial()
	send(t, client, []byte("first"))
	select {
	case leg := <-legs:
		defer leg.Close()
		expect(t, leg, []byte("first"))
	case <-time.After(patience):
		t.Fatal("the edge did not dial again")
	}
}
