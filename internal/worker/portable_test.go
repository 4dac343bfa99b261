//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/portable"
)

// A portableListener is what relay.Listen returns on other systems. The tests of parked connections run on both kinds.
type portableListener struct{ *portable.Listener }

func (l portableListener) AcceptConn() (relay.Conn, error) { return l.Listener.AcceptConn() }

func listenPortably(network, address string) (relay.Listener, error) {
	ln, err := portable.Listen(net.ListenConfig{}, network, address)
	return portableListener{ln}, err
}

func TestThePortableListenerServesAndRetires(t *testing.T) {
	ln, err := listenPortably("tcp", "127.0.0.1:0")
	check(t, err)
	served := background(func() error {
		return relay.Serve(ln, func(c relay.Conn) {
			if !errors.Is(c.Handoff(nil), errors.ErrUnsupported) || c.Resumed() {
				t.Error("it claims to move")
			}
			c.Unread([]byte("hello"))
			echo(c)
		})
	})
	client := dial(t, ln.Addr().String())
	expect(t, client, []byte("hello"))
	retired := background(func() error { return ln.Retire(t.Context()) })
	notYet(t, retired)
	notYet(t, served)
	echoes(t, client)
	check(t, client.(interface{ CloseWrite() error }).CloseWrite())
	wantError(t, readError(client), io.EOF)
	check(t, errors.Join(<-retired, <-served))
}
