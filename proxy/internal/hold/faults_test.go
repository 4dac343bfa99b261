package hold_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/proxy/internal/hold"
)

const faultTimeout = 3 * time.Second

// A fault is what the backend, or a balancer before it, does with one request.
type fault struct {
	name  string
	reads bool // the events first
	do    func(http.ResponseWriter)
	safe  bool // the proxy can know that the events were not acted on
}

func status(code int) func(http.ResponseWriter) {
	return func(out http.ResponseWriter) { out.WriteHeader(code) }
}

func drop(http.ResponseWriter) { panic(http.ErrAbortHandler) }

func sayNothing(out http.ResponseWriter) {
	conn, in, _ := http.NewResponseController(out).Hijack()
	defer conn.Close()
	_, _ = io.Copy(io.Discard, in)
}

var faults = []fault{
	{"429 unread", false, status(429), true},
	{"500 unread", false, status(500), true},
	{"502 unread", false, status(502), true},
	{"503 unread", false, status(503), true},
	{"504 unread", false, status(504), true},
	{"dropped unread", false, drop, true},
	{"left unread", false, sayNothing, true},
	{"503", true, status(503), true},
	{"429", true, status(429), false},
	{"500", true, status(500), false},
	{"502", true, status(502), false},
	{"504", true, status(504), false},
	{"dropped", true, drop, false},
	{"never answered", true, sayNothing, false},
}

// forEachFault gives test a function that has the next request meet the fault, after meanwhile.
func forEachFault(t *testing.T, test func(f fault, w *world, arm func(meanwhile func()))) {
	t.Parallel()
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: faultTimeout, Outage: patience})
			w.proxies[0].SetGrace(time.Second)
			test(f, w, func(meanwhile func()) {
				w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
					if w.first.Store(nil); f.reads {
						_, _ = io.Copy(io.Discard, r.Body)
					}
					meanwhile()
					f.do(out)
					return true
				})
			})
		})
	}
}

func TestAMessageIsSentAgainOrItsClientIsTold(t *testing.T) {
	forEachFault(t, func(f fault, w *world, arm func(func())) {
		c, conn := w.dialRaw()
		arm(func() {
			c.send("third")
			w.eventually(func() bool { return unacknowledged(conn) == 0 })
		})
		if c.send("second"); !f.safe {
			c.expectClose(1011, "the backend")
			w.expectAfterDoubt("third", "1")
			w.expectHeard("DISCONNECT  ada") // with no repeat
			return
		}
		c.expect("second", "third")
		w.expectHeard("TEXT second ada")
		w.expectHeard("TEXT third ada")
	})
}

// A keep-alive has no body, so a backend may act on it without reading. Its answer may have had messages.
func TestAKeepAliveInDoubtClosesItsClientAndCostsNoMessage(t *testing.T) {
	forEachFault(t, func(f fault, w *world, arm func(func())) {
		c, conn := w.dialRaw()
		w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
			out.Header().Set("Keep-Alive-Interval", "1")
			arm(func() {
				c.send("third")
				w.eventually(func() bool { return unacknowledged(conn) == 0 })
			})
			return false
		})
		if c.echo("second"); f.name[:3] == "503" {
			c.expect("third")
		} else {
			c.expectClose(1011, "the backend")
		}
		w.expectHeard("TEXT third ada")
	})
}

func TestAnEndIsToldOnceOrCounted(t *testing.T) {
	for farewell, last := range map[string]string{"CLOSE \x03\xe8 ada": closeFrame, "DISCONNECT  ada": ""} {
		t.Run(farewell[:5], func(t *testing.T) {
			forEachFault(t, func(f fault, w *world, arm func(func())) {
				_, conn := w.dialRaw()
				arm(func() {})
				untold := hold.Untold()
				_, _ = io.WriteString(conn, last)
				w.check(conn.CloseWrite())
				if w.eventually(func() bool { return w.fleet.Count(w.here) == 0 }); f.safe {
					w.expectHeard(farewell)
				} else if f.name != "429" && hold.Untold() == untold {
					w.Error("it was not counted")
				}
				w.equal(len(w.heard), 0)
			})
		})
	}
}

func TestAnOpenThatFailsIsRefusedAndNotRepeated(t *testing.T) {
	forEachFault(t, func(f fault, w *world, arm func(func())) {
		arm(func() {})
		_, response, err := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil) //nolint:bodyclose // Dial owns it
		want := map[string]string{"dro": "502", "lef": "504", "nev": "504"}[f.name[:3]]
		if want == "" {
			want = f.name[:3]
		}
		if response == nil || fmt.Sprint(response.StatusCode) != want {
			w.Errorf("got %v, want %s", err, want)
		}
		w.equal(len(w.heard), 0)
	})
}

// That is all that the proxy sees of a cut, wherever on the path it is.
func TestAnAnswerThatIsLateCostsNothing(t *testing.T) {
	t.Parallel()
	for _, late := range []string{"head", "body", "keep-alive"} {
		t.Run(late, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: faultTimeout})
			c := w.dial(map[string]string{"keep-alive": "Keep-Alive-Interval=1"}[late])
			w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
				w.first.Store(nil)
				if _, _ = io.Copy(io.Discard, r.Body); late == "body" {
					sendPart(out, "")
				}
				c.send("second")
				time.Sleep(faultTimeout + time.Second)
				sendPart(out, event("TEXT", "m:answer"))
				return true
			})
			if late != "keep-alive" {
				c.send("first")
			}
			c.expect("answer", "second")
		})
	}
}

func TestA503IsSentAgainToABackendThatIgnoresExpect(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SupposeIgnorance()
	c := w.dial("")
	var requests atomic.Int32
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		if requests.Add(1) > 1 {
			return false
		}
		out.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	c.echo("first")
}
