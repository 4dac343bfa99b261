package hold_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/proxy/internal/hold"
)

func TestAKeepAliveIsSentWhileTheBackendIsAwaited(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	c.control(`{"type":"keep-alive","content":"beat","timeout":1}`)
	c.send("wait")
	w.expectHeard("TEXT wait ada")
	c.expect("beat", "beat")
}

func TestAPingIsAnsweredThoughMessagesAreWaitingBeforeIt(t *testing.T) {
	t.Parallel()
	for _, backend := range []string{"away", "slow"} {
		t.Run(backend, func(t *testing.T) {
			t.Parallel()
			const count = 4 // twice what a call carries
			w := newWorld(t, hold.Config{Timeout: patience, Outage: time.Hour})
			c, conn := w.dialRaw()
			if backend == "away" {
				w.takeBackendAway()
			}
			c.send("wait")
			w.check(conn.SetDeadline(time.Now().Add(patience)))
			for i := range count {
				_, _ = io.WriteString(conn, bulkFrame(i))
			}
			_, _ = io.WriteString(conn, "\x89\x80\x00\x00\x00\x00")
			pong := make([]byte, 2)
			_, err := io.ReadFull(conn, pong)
			w.check(err)
			w.equal(string(pong), "\x8a\x00")
			if backend == "away" {
				w.move()
			}
			w.intercept(func(_ http.ResponseWriter, r *http.Request) bool {
				if r.ContentLength > 100<<10 {
					t.Errorf("one call has %d bytes", r.ContentLength)
				}
				return false
			})
			close(w.gate)
			w.expectHeard("TEXT wait ada")
			for i := range count {
				w.expectHeard("BINARY " + bulk(i) + " ada")
			}
		})
	}
}

func TestNoOlderUpdateFollowsTheSnapshotOfAClientThatSubscribesAgain(t *testing.T) {
	t.Parallel()
	const count = 12
	w := newWorld(t, hold.Config{Timeout: patience})
	narrow := w.narrowPath()
	c, conn := w.dialRaw()
	narrow(conn)
	for range count {
		w.publish("news", strings.Repeat("x", 256<<10))
	}
	c.send("say " + event("TEXT", `c:{"type":"subscribe","channel":"news"}`) + event("TEXT", "m:snapshot"))
	w.nextHeard()
	w.move() // which waits for the answer
	for range count {
		w.equal(len(c.read()), 256<<10)
	}
	c.expect("snapshot")
}

// The client never answers the close frame. If it is behind, it does not even get that.
func TestNothingIsAcknowledgedAndDroppedAfterACloseFrame(t *testing.T) {
	t.Parallel()
	const frame = "\x82\x81\x00\x00\x00\x00x"
	for name, backlog := range map[string]int{"it ignores that": 0, "it is behind": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hold.Config{Timeout: patience})
			_, conn := w.dialRaw()
			w.check(conn.SetReadBuffer(64 << 10))
			for range backlog {
				w.publish("news", strings.Repeat("x", 256<<10))
			}
			w.equal(w.post(string(secret), `{"items":[{"channel":"news","ws-message":{"action":"close"}}]}`), http.StatusOK)
			sent := 0
			for ; sent < 70; sent++ { // which takes over the 5 s that it has
				if _, err := io.WriteString(conn, frame); err != nil {
					break
				}
				time.Sleep(100 * time.Millisecond)
			}
			acknowledged := sent - unacknowledged(conn)/len(frame)
			_ = conn.CloseWrite()
			heard := 0
			for w.nextHeard() == "BINARY x ada" {
				heard++
			}
			if heard < acknowledged || backlog > 0 && heard != 70 {
				t.Errorf("the backend has %d messages, and %d were acknowledged", heard, acknowledged)
			}
		})
	}
}

func TestOverdueMessagesKeepToTheirShareOfTheBackend(t *testing.T) {
	t.Parallel()
	const clients = 12
	w := newWorld(t, hold.Config{Outage: time.Nanosecond, Calls: 16}) // of which their share is one
	var talkers []client
	for range clients {
		talkers = append(talkers, w.dial(""))
	}
	dropped := w.takeBackendAway()
	began := time.Now()
	for _, c := range talkers {
		c.send("buy 100")
	}
	w.eventually(func() bool { return dropped.Load() >= 3*clients })
	if tries, most := int(dropped.Load()), clients+1+int(time.Since(began)/(200*time.Millisecond)); tries > most {
		t.Errorf("the backend had %d tries, and should have at most %d", tries, most)
	}
	w.first.Store(nil)
	for heard := 0; heard < clients; {
		if w.nextHeard() == "TEXT buy 100 ada" {
			heard++
		}
	}
}

func TestAnOpenThatIsAnsweredTooLateIsFollowedByItsEnd(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: faultTimeout})
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		w.first.Store(nil)
		events, _ := io.ReadAll(r.Body)
		<-w.gate
		_, _ = out.Write(events)
		return true
	})
	_, response, _ := websocket.Dial(w.ctx, "ws://"+w.here.Addr().String(), nil) //nolint:bodyclose // Dial owns it
	w.equal(response.StatusCode, http.StatusGatewayTimeout)
	close(w.gate)
	w.expectHeard("DISCONNECT  ")
}

func TestTheBackendJudgesAnOrigin(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	requests := w.rawBackend(refusal)
	got := w.exchange("GET / HTTP/1.1\r\nHost: x\r\nOrigin: https://other\r\n" + handshake + "\r\n")
	if request := <-requests; !strings.Contains(request, "Origin: https://other\r\n") || !strings.HasPrefix(got, "HTTP/1.1 403") {
		t.Errorf("the backend got %q, and the client %q", request, got)
	}
}

func TestABackendThatIgnoresExpectAndDismissesProbesIsServed(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusOK, http.StatusGone, http.StatusInternalServerError} {
		w := newWorld(t, hold.Config{})
		w.answerWith(func(out http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Connection-Id") == hold.ProbeID {
				out.WriteHeader(status)
			} else {
				w.answerUnasked(out, r)
			}
		})
		c := w.dial("")
		c.send("first")
		c.expect("first")
	}
}

// That is how a backend that stops leaves the requests that it has not read.
func TestAKeepAliveThatIsResetClosesNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("Keep-Alive-Interval=1")
	var reset atomic.Bool
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength == 0 {
			conn, _, _ := http.NewResponseController(out).Hijack()
			_, _ = conn.(*net.TCPConn).SetLinger(0), conn.Close()
			reset.Store(true)
		}
		return r.ContentLength == 0
	})
	w.eventually(reset.Load)
	c.send("still here")
	c.expect("still here")
}

func TestARestartOfABackendThatIgnoresExpectClosesNobody(t *testing.T) {
	bug := testkit.KnownBug(t, "V19")
	w := newWorld(t, hold.Config{Timeout: patience})
	w.proxies[0].SupposeIgnorance()
	c := w.dial("")
	w.intercept(func(out http.ResponseWriter, _ *http.Request) bool {
		w.first.Store(nil)
		conn, _, _ := http.NewResponseController(out).Hijack()
		_, _ = conn.(*net.TCPConn).SetLinger(0), conn.Close()
		return true
	})
	c.send("first")
	if _, _, err := c.ws.Read(w.ctx); err != nil {
		bug.Errorf("its message was not sent again: %v", err)
	}
}

func TestNoUpdatePrecedesTheSnapshotOfAChannelThatOneAnswerJoinsTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c := w.dial("")
	w.onceRead(func() { w.publish("lobby", "update") })
	join := command("subscribe", "lobby") + event("TEXT", "m:snapshot")
	c.send("say " + join + command("unsubscribe", "lobby") + join)
	c.expect("snapshot", "snapshot", "update")
}

func TestTheEndsOfWebSocketsThatFailedToOpenKeepToThatShareToo(t *testing.T) {
	t.Parallel()
	const clients = 12
	w := newWorld(t, hold.Config{Timeout: patience, Calls: 16})
	var refused atomic.Int32
	w.intercept(func(out http.ResponseWriter, r *http.Request) bool {
		if r.ContentLength == int64(len("OPEN\r\n")) {
			return false
		}
		refused.Add(1)
		out.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	began := time.Now()
	for range clients {
		_, _ = io.WriteString(w.fleet.Dial(w.here), "GET / HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nSec-WebSocket-Key: x\r\n\r\n") // which lacks a version
	}
	w.eventually(func() bool { return refused.Load() >= 2*clients })
	if tries, most := int(refused.Load()), clients+1+int(time.Since(began)/(200*time.Millisecond)); tries > most {
		t.Errorf("the backend had %d tries, and should have at most %d", tries, most)
	}
}

func TestAFINDuringASlowCallCostsNoAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, hold.Config{Timeout: patience})
	c, conn := w.dialRaw()
	w.onceRead(func() { w.heard <- "read"; <-w.gate })
	c.send("query")
	w.expectHeard("read")
	w.check(conn.SetDeadline(time.Now().Add(patience)))
	_, _ = io.WriteString(conn, "\x89\x80\x00\x00\x00\x00")
	w.check(conn.CloseWrite())
	_, err := io.ReadFull(conn, make([]byte, 2)) // the pong shows that the proxy has read on
	w.check(err)
	close(w.gate)
	c.expect("query")
}

// narrowPath returns a function that leaves the latest client's connection little room in the kernel.
func (w *world) narrowPath() func(*net.TCPConn) {
	ln := &tap{Listener: w.fleet.Listen()}
	go func() { _ = w.proxies[0].Serve(ln) }()
	w.here = ln
	return func(conn *net.TCPConn) {
		w.check(conn.SetReadBuffer(64 << 10))
		raw, err := ln.last.Load().Conn.(syscall.Conn).SyscallConn()
		w.check(err)
		w.check(raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_SNDBUF, 128<<10) }))
	}
}

func TestAProxyThatStopsWaitsForAStreamThatIsBehind(t *testing.T) {
	t.Parallel()
	const count, size = 8, 256 << 10
	w := newWorld(t, hold.Config{Timeout: patience})
	narrow := w.narrowPath()
	conn := w.fleet.Dial(w.here)
	body := w.askRaw(conn, "/?Grip-Hold=stream&Grip-Channel=news", "1.1")
	narrow(conn)
	for range count {
		w.publish("news", strings.Repeat("x", size-1))
	}
	_ = w.dial("").ws.CloseNow() // for which the proxy has caught up with the log
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	if _, err := w.proxies[0].Stop(ctx); err == nil {
		t.Fatal("it has not waited")
	}
	go func() { _, _ = w.proxies[0].Stop(w.ctx) }()
	got, err := io.ReadAll(body)
	w.equal(len(got), count*size)
	w.equal(err, io.ErrUnexpectedEOF)
}
