package hold_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/grip"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAFailureEndsOnlyItsOwnConnection(t *testing.T) {
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second})
	w.proxies[0].SetGrace(0)
	bystander := w.dial("")
	for _, test := range []struct {
		message string
		status  websocket.StatusCode
		reason  string
	}{
		{"hang", 1011, "took too long"},
		{"crash", 1011, "backend failed"},
		{"say TEXT ff\r\nshort\r\n", 1011, "malformed"},
		{"say " + event("TEXT", "c:{"), 1011, "malformed"},
		{"say " + event("TEXT", `c:{"type":"subscribe","channel":"x","filters":["skip-self"]}`), 1011, "unsupported"},
		{"say DISCONNECT\r\nCLOSE\r\n", 1001, ""},
	} {
		c := w.dial("")
		c.send(test.message)
		c.expectClose(test.status, test.reason)
		if w.expectHeard("TEXT " + test.message + " ada"); test.status != 1001 {
			w.expectHeard("DISCONNECT  ada") // and not the message again
		}
	}
	c := w.dial("")
	c.send("say " + event("CLOSE", "\x0f\x01"))
	c.expectClose(0x0f01, "")
	<-w.heard
	w.expectHeard("CLOSE \x0f\x01 ada")
	c = w.dial("")
	_ = c.ws.Write(w.ctx, websocket.MessageText, make([]byte, 128<<10+1))
	c.expectClose(1009, "")
	w.expectHeard("DISCONNECT  ada")
	w.publish("news", "goal")
	w.equal(bystander.read(), "goal")
}

func TestADeadBackendGetsABoundedWait(t *testing.T) {
	w := newWorld(t, hold.Config{Outage: 300 * time.Millisecond})
	talker, listener := w.dial(""), w.dial("")
	w.backend.Close()
	talker.send("anyone?")
	talker.expectClose(1011, "cannot be reached")
	w.equal(w.get("/").StatusCode, http.StatusBadGateway) //nolint:bodyclose // ends with ctx
	w.publish("news", "goal")
	w.equal(listener.read(), "goal")
}

func TestASlowClientIsEndedAndNeverGivenAGap(t *testing.T) {
	w := newWorld(t, hold.Config{})
	slow, quick := w.dial(""), w.dial("")
	_, stream := w.stream("")
	for range 128 {
		w.publish("news", strings.Repeat("x", 256<<10))
		w.equal(len(quick.read()), 256<<10)
	}
	slow.expectClose(1008, "too far behind")
	_, err := io.Copy(io.Discard, stream)
	w.equal(err, io.ErrUnexpectedEOF)
}

//nolint:bodyclose // they end with ctx
func TestOtherResponsesPassThrough(t *testing.T) {
	w := newWorld(t, hold.Config{})
	response := w.get("/?Grip-Channel=private&Kept=yes")
	body, _ := io.ReadAll(response.Body)
	w.equal(string(body)+response.Header.Get("Grip-Channel")+response.Header.Get("Kept"), "hello\nyes")
	w.equal(w.get("/?Grip-Hold=response&Grip-Channel=news").StatusCode, http.StatusBadGateway)
	_, response, _ = websocket.Dial(w.ctx, "ws://"+w.here.Addr().String()+"/private", nil)
	w.equal(response.StatusCode, http.StatusUnauthorized)
	response, err := http.Post("http://"+w.here.Addr().String(), grip.EventsType, strings.NewReader("OPEN\r\n"))
	w.check(err)
	w.equal(response.StatusCode, http.StatusBadRequest)
}

func TestPublishing(t *testing.T) {
	w := newWorld(t, hold.Config{})
	c := w.dial("")
	_, stream := w.stream("")
	call := func(item string) string { return `{"items":[{"channel":"news",` + item + `}]}` }
	forged, token := call(`"ws-message":{"content":"forged"}`), secret.Sign("test")
	w.equal(w.post("", forged), http.StatusUnauthorized)
	w.equal(w.post(grip.Secret("other").Sign("test"), forged), http.StatusUnauthorized)
	w.equal(w.post(token, call(`"ws-message":{"content":"half"}},{`)), http.StatusBadRequest)
	w.equal(w.post(token, call(`"ws-message":{"content":"`+strings.Repeat("x", grip.MaxContent+1)+`"}`)), http.StatusRequestEntityTooLarge)
	for _, item := range []string{
		`"id":"1","ws-message":{"content":"once"}`, `"id":"1","ws-message":{"content":"once"}`, `"ws-message":{"content-bin":"/w=="}`,
		`"formats":{"ws-message":{"action":"close","code":4001},"http-stream":{"action":"close"}}`,
	} {
		w.equal(w.post(string(secret), call(item)), http.StatusOK)
	}
	w.equal(c.read()+c.read(), "once\xff")
	c.expectClose(4001, "")
	rest, err := io.ReadAll(stream)
	w.check(err)
	w.equal(string(rest), "")
}
