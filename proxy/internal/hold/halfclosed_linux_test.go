package hold_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/tidewater/relay/proxy/internal/hold"
)

const newsStream = "/?Grip-Hold=stream&Grip-Channel=news"

// halfClose returns once a proxy has read the FIN, since each reads before it hands a connection on.
func (w *world) halfClose(conn *net.TCPConn) {
	w.check(conn.CloseWrite())
	w.eventually(func() bool { return unacknowledged(conn) == 0 })
	w.move()
	w.move()
}

func TestAStreamOutlastsItsClientsFIN(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"1.1", "1.0"} {
		for _, lines := range []string{"", "a\nb\n"} {
			w := newWorld(t, hold.Config{Timeout: patience})
			conn := w.fleet.Dial(w.here)
			body := w.askRaw(conn, newsStream, version)
			w.halfClose(conn)
			for line := range strings.FieldsSeq(lines) {
				w.publish("news", line)
			}
			w.equal(w.post(string(secret), `{"items":[{"channel":"news","http-stream":{"action":"close"}}]}`), http.StatusOK)
			got, err := io.ReadAll(body)
			w.check(err)
			w.equal(string(got), lines)
		}
	}
}

func TestAQuietStreamEndsOnceItsClientHasGone(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	conn := w.fleet.Dial(w.here)
	w.askRaw(conn, newsStream, "1.1")
	w.check(conn.CloseWrite())
	w.expectBytes(conn, "0") // which a closed socket would answer with a reset
	w.check(conn.SetLinger(0))
	w.check(conn.Close())
	conn = w.fleet.Dial(w.here)
	w.askRaw(conn, newsStream, "1.1")
	w.check(conn.Close())
	w.eventually(func() bool { return w.fleet.Count(w.here) == 0 })
}

// Python takes a zero and a FIN for the last chunk.
func TestAHalfClosedClientsStreamIsNeverCutAtAZero(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	conn := w.fleet.Dial(w.here)
	w.askRaw(conn, newsStream, "1.1")
	w.halfClose(conn)
	go func() { _, _ = w.proxies[0].Stop(w.ctx) }()
	rest, err := io.ReadAll(conn)
	w.check(err)
	w.equal(string(rest), "01\r\n")
}

func TestAStreamOutlastsItsClientsCloseNotify(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"1.1", "1.0"} {
		w := newWorld(t, hold.Config{Timeout: patience})
		conn := w.dialer(true)().(*tls.Conn)
		body := w.askRaw(conn, newsStream, version)
		w.check(conn.CloseWrite())
		w.eventually(func() bool { return unacknowledged(conn.NetConn().(*net.TCPConn)) == 0 })
		w.move()
		w.move()
		w.publish("news", "goal")
		w.equal(w.post(string(secret), `{"items":[{"channel":"news","http-stream":{"action":"close"}}]}`), http.StatusOK)
		got, err := io.ReadAll(body)
		w.check(err)
		w.equal(string(got), "goal\n")
	}
}

func TestAQuietStreamEndsOnceItsClientHasClosedTLS(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	conn := w.dialer(true)()
	w.askRaw(conn, newsStream, "1.1")
	w.check(conn.Close())
	old := tls.Client(w.fleet.Dial(w.here), &tls.Config{InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12}) //nolint:gosec // its own server
	body := w.askRaw(old, newsStream, "1.1")
	w.check(old.CloseWrite())
	_, err := io.ReadAll(body)
	w.equal(err, io.ErrUnexpectedEOF)
	w.check(old.Close())
	w.eventually(func() bool { return w.fleet.Count(w.here) == 0 })
}
