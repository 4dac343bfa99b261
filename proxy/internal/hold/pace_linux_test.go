package hold_test

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// flood has the backend send for as long as the proxy takes it, and then close freed.
func (w *world) flood() (freed chan struct{}) {
	freed = make(chan struct{})
	w.answerWith(func(out http.ResponseWriter, _ *http.Request) {
		defer close(freed)
		part := make([]byte, 32<<10)
		for _, err := io.WriteString(out, "hello\n"); err == nil; {
			_, err = out.Write(part)
		}
	})
	return freed
}

// The client takes much less in a stall's time than the third of a send buffer that would wake a writer.
func TestASlowDownloadIsNotCutWhileItMoves(t *testing.T) {
	t.Parallel()
	const stall, rate = 15 * time.Second, 40 << 10
	for _, name := range []string{"plain", "tls"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			w.proxies[0].SetStall(stall)
			w.flood()
			conn := w.dialer(name == "tls")()
			raw := conn
			if secure, ok := conn.(*tls.Conn); ok {
				raw = secure.NetConn()
			}
			w.check(raw.(*net.TCPConn).SetReadBuffer(64 << 10)) // so that its window opens in small steps
			body := w.askRaw(conn, "/", "1.1")
			take := func(n int64) int64 {
				_, err := io.CopyN(io.Discard, body, n)
				w.check(err)
				return n
			}
			take(4 << 20) // the send buffer grows
			for start, taken := time.Now(), int64(0); time.Since(start) < stall*5/4; time.Sleep(50 * time.Millisecond) {
				taken += take(int64(time.Since(start).Seconds()*rate) - taken)
			}
			take(8 << 20) // more than the buffers held
		})
	}
}

func TestADownloadThatHasStoppedIsCut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SetStall(time.Second)
	freed := w.flood()
	conn := w.fleet.Dial(w.here)
	defer conn.Close()
	_, err := io.WriteString(conn, "GET / HTTP/1.1\r\nHost: x\r\n\r\n")
	w.check(err)
	select {
	case <-freed:
	case <-time.After(patience * 3 / 4):
		t.Fatal("the backend is still answering")
	}
}
