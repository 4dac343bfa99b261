//go:build linux

package worker_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
)

// deliver returns once the server's kernel has acknowledged text.
func deliver(t *testing.T, client *net.TCPConn, text string) {
	check(t, write(client, []byte(text)))
	eventually(t, "it to be acknowledged", func() bool {
		var left int
		control(t, client, func(fd int) (err error) { left, err = unix.IoctlGetInt(fd, unix.SIOCOUTQ); return err })
		return left == 0
	})
}

// L39. A handler that is told that there is no input may close the connection.
func TestAParkedReadFindsInputBeforeThePollerDoes(t *testing.T) {
	park := func(c relay.Conn) relay.Conn {
		worker.HideFromPoller(c)
		c.Park(func() {})
		return c
	}
	handOff := func(c relay.Conn) {
		<-c.Moving()
		_ = c.Handoff(nil)
	}
	for name, then := range map[string]func(*testing.T, scene) relay.Conn{
		"it stays": func(_ *testing.T, s scene) relay.Conn { return s.server },
		"it moves": func(t *testing.T, s scene) relay.Conn {
			go handOff(s.server)
			s.Move(s.a, s.b)
			return park(accept(t, s.b))
		},
		"it comes back": func(t *testing.T, s scene) relay.Conn {
			go handOff(s.server)
			s.Abort(s.a)
			return park(accept(t, s.a))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, relay.ListenConfig{})
			wantError(t, readError(park(s.server)), relay.ErrWouldBlock)
			deliver(t, s.client, "one")
			server := then(t, s)
			expect(t, server, []byte("one"))
			wantError(t, readError(server), relay.ErrWouldBlock)

			buffer := make([]byte, 100)
			for _, text := range []string{"a short read", "and what follows it"} {
				deliver(t, s.client, text)
				if n, err := server.Read(buffer); string(buffer[:n]) != text {
					t.Fatalf("read %q and %v, want %q", buffer[:n], err, text)
				}
			}
		})
	}
}

// L39. The portable listener reads only a little ahead.
func TestAParkedReadGetsAllThatWasAcknowledged(t *testing.T) {
	eachSystem(t, func(t *testing.T, ln relay.Listener) {
		client, server := dialTCP(t, ln), accept(t, ln)
		defer server.Close()
		server.Park(func() {})
		for range 20 {
			data := random(16 << 10)
			deliver(t, client, string(data))
			expect(t, server, data)
			wantError(t, readError(server), relay.ErrWouldBlock)
		}
	})
}
