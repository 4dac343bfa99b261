package hold_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// To the proxy, this client looks like one that has closed both halves and whose reset never comes.
func TestAClientThatTakesNothingAfterItsFINIsCut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ backend, version string }{{"silent", "1.0"}, {"silent", "1.1"}, {"flood", "1.1"}, {"trickle", "1.1"}} {
		t.Run(c.backend+c.version, func(t *testing.T) {
			t.Parallel()
			w, freed := newWorld(t, hold.Config{Timeout: patience}), make(chan struct{})
			if w.proxies[0].SetStall(15 * time.Second); c.backend == "flood" {
				freed = w.flood()
			} else {
				w.answerWith(func(out http.ResponseWriter, r *http.Request) {
					sendPart(out, "hello\n")
					if c.backend == "trickle" { // it is never silent and no write blocks, so only the limit after a FIN can free it
						for sendPart(out, strings.Repeat("x", 256<<10)); r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
							sendPart(out, "x")
						}
					}
					<-r.Context().Done()
					close(freed)
				})
			}
			conn := w.fleet.Dial(w.here)
			w.check(conn.SetReadBuffer(64 << 10))
			body := w.askRaw(conn, "/", c.version)
			w.check(conn.CloseWrite())
			select {
			case <-freed:
			case <-time.After(patience * 3 / 4):
				t.Fatal("the backend is still answering")
			}
			w.check(conn.SetDeadline(time.Now().Add(patience)))
			want := error(syscall.ECONNRESET)
			if c.backend == "silent" && c.version == "1.1" { // its chunks show that, and a reset would drop what it has yet to read
				want = io.ErrUnexpectedEOF
			}
			if _, err := io.Copy(io.Discard, body); !errors.Is(err, want) {
				t.Errorf("the response ended with %v, not %v", err, want)
			}
		})
	}
}

func TestAClientThatTakesBytesAfterItsFINIsNotCut(t *testing.T) {
	t.Parallel()
	const parts = 18 // seconds, which is over the limit
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SetStall(15 * time.Second)
	w.answerWith(func(out http.ResponseWriter, _ *http.Request) {
		sendPart(out, "hello\n")
		for range parts {
			time.Sleep(time.Second)
			sendPart(out, "x")
		}
	})
	conn := w.fleet.Dial(w.here)
	body := w.askRaw(conn, "/", "1.0")
	w.check(conn.CloseWrite())
	rest, err := io.ReadAll(body)
	w.check(err)
	w.equal(len(rest), parts)
}
