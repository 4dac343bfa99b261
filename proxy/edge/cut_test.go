package edge

import (
	"crypto/tls"
	"io"
	"testing"
)

func TestAFINThatCutsTLSShortIsPassedOnBare(t *testing.T) {
	w := newWorld(t, kind{tls.VersionTLS13, tls.VersionTLS13}).start()
	for _, first := range []int{0, 1} {
		peers := []peer{w.dial(), w.accept()}
		one, other := peers[first], peers[1-first]
		carries(t, one, other)
		check(t, one.tcp.CloseWrite())
		expectEnd(t, other.tcp, io.EOF)
		w.move()
		carries(t, other, one)
		check(t, other.CloseWrite())
		expectEnd(t, one, io.EOF)
		_, _ = one.tcp.Close(), other.tcp.Close()
	}
	w.awaitEmpty()
}

// To the edge, that is how its own gateway's being cut off looks.
func TestAClientOutlastsASilenceInItsBackendsHandshake(t *testing.T) {
	w := newWorld(t, kind{backend: tls.VersionTLS13}).start()
	client := w.dial()
	send(t, client, []byte("first"))
	silent, err := w.backend.AcceptTCP()
	check(t, err)
	defer silent.Close()
	expect(t, w.accept(), []byte("first"))
}
