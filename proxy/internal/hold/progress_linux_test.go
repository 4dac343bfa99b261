package hold_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// limit is what these tests make of a limit that they outlast, a little at a time.
const limit, step = 8 * time.Second, 100 * time.Millisecond

const steps = int(limit * 5 / 4 / step)

func TestAHalfClosedClientOutlastsAPauseOfTheBackend(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.answerWith(func(out http.ResponseWriter, _ *http.Request) {
		sendPart(out, "hello\n")
		time.Sleep(17 * time.Second)
		sendPart(out, "again")
	})
	conn := w.fleet.Dial(w.here)
	body := w.askRaw(conn, "/", "1.1")
	w.check(conn.CloseWrite())
	rest, err := io.ReadAll(body)
	w.check(err)
	w.equal(string(rest), "again")
}

func TestAHalfClosedClientIsToldThatTheBackendHasFailed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: time.Second})
	w.answerWith(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	conn := w.fleet.Dial(w.here)
	fmt.Fprint(conn, nextRequest)
	w.check(conn.CloseWrite())
	line, _ := bufio.NewReader(conn).ReadString('\r')
	w.equal(line, "HTTP/1.1 504 Gateway Timeout\r")
}

func TestNoLimitEndsAnUploadThatMoves(t *testing.T) {
	t.Parallel()
	for name, begun := range map[string]bool{"before its response": false, "during a silent one": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: limit})
			w.proxies[0].SetStall(limit)
			w.proxies[0].SetUploadTime(limit)
			u := w.beginUpload(true, 0, "", func(out http.ResponseWriter, r *http.Request) {
				if begun {
					sendPart(out, "")
				}
				n, err := io.Copy(io.Discard, r.Body)
				fmt.Fprint(out, n, err)
			})
			for range 2 * steps {
				time.Sleep(step)
				u.send([]byte("x"))
			}
			u.send(nil)
			u.expectRest(u.head(http.StatusOK), fmt.Sprint(2*steps, nil))
		})
	}
}

// All of it is in the proxy's socket long before the backend has taken it.
func TestABackendThatIsStillReadingIsNotLate(t *testing.T) {
	t.Parallel()
	const part = 8 << 10
	w := newWorld(t, hold.Config{Timeout: limit})
	w.shrinkBackendsWindow()
	u := w.beginUpload(false, steps*part, "", func(_ http.ResponseWriter, r *http.Request) {
		for range steps {
			_, _ = io.CopyN(io.Discard, r.Body, part)
			time.Sleep(2 * step)
		}
	})
	u.send(make([]byte, steps*part))
	u.head(http.StatusOK)
}

func TestAnUploadThatHasStoppedIsResetAndCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SetUploadTime(time.Second)
	stalled := hold.Failures("the client has stalled")
	u := w.beginUpload(false, 2, "", func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	if _, err := u.in.ReadByte(); !errors.Is(err, syscall.ECONNRESET) || hold.Failures("the client has stalled") == stalled {
		t.Error("it ended with", err)
	}
}

func TestTheRefusalOfAnUploadReachesItsClient(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	for range 40 { // in each, the answer races with the write that it makes fail
		u := w.beginEndlessUpload(false, func(out http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(out).Hijack()
			_, _ = io.WriteString(conn, refusal)
			_ = conn.Close()
		})
		u.expectRest(u.head(http.StatusForbidden), "!")
		w.check(u.conn.Close())
	}
}

func TestAPauseOfTheProxyIsNotAClientsTime(t *testing.T) {
	if !alone(t) {
		return
	}
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SetStall(20 * time.Second)
	w.proxies[0].SetIdleTime(30 * time.Second)
	w.flood()
	silent := w.fleet.Dial(w.here)
	download := w.askRaw(w.fleet.Dial(w.here), "/", "1.1")
	w.first.Store(nil)
	w.pause(31 * time.Second)
	if _, err := io.CopyN(io.Discard, download, 40<<20); err != nil { // more than the buffers held
		t.Error("a download was cut:", err)
	}
	w.askRaw(silent, "/", "1.1")
}
