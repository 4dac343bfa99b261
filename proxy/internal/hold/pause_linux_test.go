package hold_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

var alone = testkit.Alone

func (w *world) pause(d time.Duration) { testkit.Pause(w.T, d) }

func (w *world) status(path string) <-chan int {
	status := make(chan int, 1)
	go func() {
		defer close(status)
		request, _ := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+w.here.Addr().String()+path, nil)
		if response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request); err == nil {
			response.Body.Close()
			status <- response.StatusCode
		}
	}()
	return status
}

func TestAPauseOfTheProxyIsNotTheBackendsTime(t *testing.T) {
	if !alone(t) {
		return
	}
	w := newWorld(t, hold.Config{Timeout: 10 * time.Second, Outage: 10 * time.Second})
	talker, halfAnswered, joiner, turnedAway, listener := w.dial(""), w.dial("half=1"), w.dial("join=1"), w.dial("away=1"), w.dial("")
	begun, resumed := make(chan struct{}, 10), make(chan struct{})
	var back atomic.Bool
	var refusals atomic.Int32
	first := func(out http.ResponseWriter, r *http.Request) bool {
		query := r.URL.Query()
		switch {
		case query.Has("away"):
			select {
			case <-resumed:
				if back.Swap(true) { // it is refused once more
					return false
				}
			default:
				if refusals.Add(1) == 2 {
					begun <- struct{}{}
				}
			}
			out.WriteHeader(http.StatusServiceUnavailable)
			return true
		case len(query) == 0:
			return false
		}
		if _, _ = io.ReadAll(r.Body); query.Has("half") {
			_ = http.NewResponseController(out).Flush()
		}
		begun <- struct{}{}
		<-resumed
		fmt.Fprint(out, event("TEXT", `c:{"type":"subscribe","channel":"sport"}`))
		return true
	}
	w.first.Store(&first)
	turnedAway.send("again")
	joiner.send("join")
	halfAnswered.send("half")
	page := w.status("/?page=1")
	talker.send("wait")
	w.expectHeard("TEXT wait ada")
	for range 4 {
		<-begun
	}
	w.publish("sport", "first")
	w.publish("news", "second")
	w.equal(listener.read(), "second")
	w.pause(21 * time.Second)
	talker.send("next")
	close(resumed)
	close(w.gate)

	if status := <-page; status != http.StatusOK {
		t.Errorf("a request got %d", status)
	}
	for name, test := range map[string]struct {
		client
		want []string
	}{
		"awaiting an answer": {talker, []string{"second", "next"}},
		"reading an answer":  {halfAnswered, []string{"second", "first"}},
		"joining a channel":  {joiner, []string{"second", "first"}},
		"in an outage":       {turnedAway, []string{"second", "again"}},
	} {
		for _, want := range test.want {
			if _, got, err := test.ws.Read(w.ctx); string(got) != want {
				t.Errorf("%s: got %q, %v; want %q", name, got, err, want)
				break
			}
		}
	}
}

func TestAHungBackendIsGivenUpAfterAPauseToo(t *testing.T) {
	if !alone(t) {
		return
	}
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second})
	w.proxies[0].SetGrace(0)
	c := w.dial("")
	c.send("hang")
	w.expectHeard("TEXT hang ada")
	w.pause(2 * time.Second)
	c.expectClose(1011, "took too long")
}

func TestARequestThatHangsGets504(t *testing.T) {
	w := newWorld(t, hold.Config{Timeout: 300 * time.Millisecond})
	first := func(_ http.ResponseWriter, r *http.Request) bool {
		<-r.Context().Done()
		return true
	}
	w.first.Store(&first)
	w.equal(<-w.status("/"), http.StatusGatewayTimeout)
}

// The cut lasts until the client is closed, or for most of the grace period.
func TestACutFromTheBackendClosesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: 3 * time.Second})
	c := w.dial("")
	cut := make(chan net.Conn, 1)
	first := func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		conn, _, err := http.NewResponseController(out).Hijack()
		if err != nil {
			t.Error(err)
			return false
		}
		raw, _ := conn.(syscall.Conn).SyscallConn()
		_ = raw.Control(func(fd uintptr) {
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
				t.Error(err)
			}
		})
		fmt.Fprint(conn, "HTTP/1.1 100 Continue\r\n\r\n")
		cut <- conn
		return true
	}
	w.first.Store(&first)
	c.send("into the cut")
	defer (<-cut).Close()
	ctx, cancel := context.WithTimeout(w.ctx, 50*time.Second)
	defer cancel()
	if _, _, err := c.ws.Read(ctx); websocket.CloseStatus(err) == 1011 {
		t.Errorf("the backend's TCP was not answering, and the client got %v", err)
	}
}
