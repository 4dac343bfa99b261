package hold_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/proxy/internal/hold"
)

// lab/test/grip compares each instruction with Pushpin. These are about moves and failures, which it does not.

func (w *world) expectBytes(conn net.Conn, want string) {
	w.Helper()
	got := make([]byte, len(want))
	w.check(conn.SetReadDeadline(time.Now().Add(patience)))
	_, err := io.ReadFull(conn, got)
	w.check(err)
	w.equal(string(got), want)
}

func TestAKeepAliveIsStillAPongAfterAMove(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c, conn := w.dialRaw()
	c.control(`{"type":"keep-alive","content":"a","message-type":"pong","timeout":1}`)
	w.move()
	w.expectBytes(conn, "\x8a\x01a\x8a\x01a")
}

func TestAClientsCloseIsAnswered(t *testing.T) {
	t.Parallel()
	const echo = "\x88\x02\x03\xe8"
	for name, test := range map[string]struct {
		status       int
		answer, want string
	}{
		"by the backend":        {http.StatusOK, event("TEXT", "m:a") + command("subscribe", "b") + event("CLOSE", "\x0f\xa0b"), "\x81\x01a\x88\x03\x0f\xa0b"},
		"with no CLOSE":         {http.StatusOK, event("TEXT", "m:a"), "\x81\x01a" + echo},
		"with a malformed body": {http.StatusOK, "TEXT 9\r\n", "\x88\x32\x03\xf3"},
		"with an error":         {http.StatusNotFound, event("TEXT", "m:a"), echo},
		"while it is away":      {http.StatusServiceUnavailable, "", echo},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{})
			_, conn := w.dialRaw()
			w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
				if test.answer != "" {
					_, _ = io.Copy(io.Discard, r.Body)
				}
				out.WriteHeader(test.status)
				_, _ = io.WriteString(out, test.answer)
				return true
			})
			_, _ = io.WriteString(conn, closeFrame)
			w.move()
			w.expectBytes(conn, test.want)
		})
	}
}

func TestWhatNoFrameCanCarryIsRefused(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	long := strings.Repeat("x", 126)
	for _, message := range []string{
		`"type":"ping","content":"` + long + `"`, `"type":"text","content-bin":"/w=="`, `"action":"close","code":999`, `"action":"close","reason":"` + long[2:] + `"`,
	} {
		w.equal(w.post(string(secret), `{"items":[{"channel":"news","ws-message":{`+message+`}}]}`), http.StatusBadRequest)
	}
	for _, answer := range []string{event("PONG", long), event("CLOSE", "\x03"), event("CLOSE", "\x00\x01")} {
		c := w.dial("")
		c.send("say " + answer)
		c.expectClose(1011, "malformed")
		<-w.heard
		w.expectHeard("DISCONNECT  ada")
	}
}

func TestAClientsCloseDoesNotWaitForABackendThatHangs(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	_, conn := w.dialRaw()
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		_, _ = io.Copy(io.Discard, r.Body)
		select {
		case <-w.gate:
		case <-w.ctx.Done():
		}
		_, _ = io.WriteString(out, event("TEXT", "m:late")+event("CLOSE", "\x0f\xa0"))
		return true
	})
	w.publish("news", "a")
	_, _ = io.WriteString(conn, closeFrame)
	w.expectBytes(conn, "\x81\x01a\x88\x02\x03\xe8")
	close(w.gate)
	rest, _ := io.ReadAll(conn)
	w.equal(string(rest), "")
}

func TestTheBackendGetsTheClientsAnswerToItsClose(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c, conn := w.dialRaw()
	c.send("say " + event("CLOSE", "\x0c0"))
	<-w.heard
	w.expectBytes(conn, "\x88\x02\x0c0")
	_, _ = io.WriteString(conn, "\x88\x83\x00\x00\x00\x00\x0c1a")
	w.expectHeard("CLOSE \x0c1a ada")
}

func TestTheBackendGetsPongsButNotThoseToAKeepAlive(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{})
	c, conn := w.dialRaw()
	c.control(`{"type":"keep-alive","content":"k","message-type":"ping"}`)
	w.move()
	_, _ = io.WriteString(conn, "\x8a\x81\x00\x00\x00\x00k\x8a\x81\x00\x00\x00\x00a")
	c.send("b")
	w.expectHeard("PONG a ada")
	w.expectHeard("TEXT b ada")
}
