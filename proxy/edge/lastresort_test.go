package edge

import (
	"crypto/tls"
	"os"
	"testing"
)

func TestAClientGoesBackToASilentBackendIfTheOthersRefuse(t *testing.T) {
	w := newWorld(t, kind{backend: tls.VersionTLS13})
	refusing, _ := reserve(t)
	w.route.Backends = append(w.route.Backends, refusing)
	r := w.start().here.route.Load()
	r.turn(r.candidates[1], os.ErrClosed)
	client := w.dial()
	send(t, client, []byte("first"))
	silent, err := w.backend.AcceptTCP()
	check(t, err)
	defer silent.Close()
	r.turn(r.candidates[0], os.ErrDeadlineExceeded)
	expect(t, w.accept(), []byte("first"))
}
