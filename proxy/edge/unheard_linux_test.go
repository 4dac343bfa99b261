package edge

import (
	"errors"
	"io"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/proxy/edge/limit"
	"github.com/tidewater/relay/proxy/edge/pool"
)

func reappear(t *testing.T, p peer) {
	raw, _ := p.tcp.SyscallConn()
	check(t, raw.Control(func(fd uintptr) { check(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) }))
}

func (w *world) onlyPair() (p *pair) {
	await(w, "its pair", func() bool {
		for _, p = range w.here.edge.pairs.all() {
		}
		return p != nil
	})
	return p
}

// No agent knows of this cut.
func TestAPeerThatDoesNotAnswerIsNotIdle(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		gone int
		owed string
	}{"a client that is owed bytes": {0, "ping"}, "a quiet client": {0, ""}, "a quiet backend": {1, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, kind{})
			w.route.IdleTimeout = 4 * time.Second
			peers := []peer{w.start().dial(), w.accept()}
			gone, other := peers[test.gone], peers[1-test.gone]
			vanish(t, gone)
			send(t, other, []byte(test.owed))
			time.Sleep(w.route.IdleTimeout * 3 / 2)
			reappear(t, gone)
			expect(t, gone, []byte(test.owed))
			carries(t, gone, other)
		})
	}
}

func TestWhatExcusesAPairMovesWithIt(t *testing.T) {
	for name, excuse := range map[string]func(*world){
		"its own": func(w *world) { w.onlyPair().excuse.extend(maxBackoff) },
		"the agent's": func(w *world) {
			w.here.edge.SinceLapse = func() (time.Duration, bool) { return 0, true }
			w.here.edge.endIdle()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, kind{})
			w.route.IdleTimeout = time.Hour
			w.start().deliveredLongAgo()
			client, backend := w.dial(), w.accept()
			carries(t, client, backend)
			excuse(w)
			w.move()
			w.onlyPair().setIdleFor(2 * time.Hour)
			w.here.edge.endIdle()
			carries(t, client, backend)
		})
	}
}

func TestAWebClientThatDoesNotAnswerKeepsItsTimeForARequest(t *testing.T) {
	t.Parallel()
	s := site{world: newWorld(t, kind{})}
	s.route.HTTP, s.route.IdleTimeout = true, 4*time.Second
	client := s.start().dial()
	vanish(t, client)
	time.Sleep(s.route.IdleTimeout * 3 / 2)
	reappear(t, client)
	s.say(client, "GET / HTTP/1.1|Host: a||")
	s.hear(s.accept(), "GET / HTTP/1.1|Host: a|@|")
}

// endUpload has a client end its stream, of which the backend has yet to take most.
func (w *world) endUpload(t *testing.T) (client, backend peer, sent []byte) {
	client, backend, sent = w.dial(), w.accept(), noise(300<<10)
	check(w, backend.tcp.SetReadBuffer(64<<10))
	send(w, client, sent)
	check(w, client.CloseWrite())
	awaitAcknowledged(t, client)
	p := w.onlyPair()
	await(w, "the edge to read it all", func() bool { return !p.client.socket.HasInput() })
	return client, backend, sent
}

func TestAStreamThatItsClientHasEndedIsNotDroppedAsIdle(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.IdleTimeout = time.Hour
	w.start().deliveredLongAgo()
	_, backend, sent := w.endUpload(t)
	p := w.onlyPair()
	p.setIdleFor(2 * time.Hour)
	p.endIfIdle()
	expect(t, backend, sent)
	expectEnd(t, backend, io.EOF)
}

func TestAStreamThatItsClientHasEndedIsNotDroppedByARetirement(t *testing.T) {
	w := newWorld(t, kind{}).start()
	client, backend, sent := w.endUpload(t)
	others := []peer{w.dial(), w.accept()}
	carries(t, others[0], others[1])
	w.route.Backends = []pool.Entry{{Address: w.backend.Addr().String(), Retire: 1000}, {Address: listen(t).Addr().String()}}
	check(t, w.here.edge.Apply([]Route{w.route}))
	expectEnd(t, others[0], syscall.ECONNRESET)
	time.Sleep(100 * time.Millisecond) // for the rest of that look
	expect(t, backend, sent)
	check(t, client.tcp.Close())
}

// endUnread ends a pair both ways, while its client has yet to take its last bytes.
func (w *world) endUnread() (client peer, unread []byte) {
	client, backend, unread := w.dial(), w.accept(), noise(300<<10)
	check(w, client.tcp.SetReadBuffer(64<<10))
	send(w, backend, unread)
	check(w, errors.Join(backend.CloseWrite(), client.CloseWrite()))
	expectEnd(w, backend, io.EOF)
	await(w, "its pair to end", func() bool { return len(w.here.edge.pairs.all()) == 0 })
	return client, unread
}

func (w *world) admits(client peer) bool {
	ps := &w.here.edge.pairs
	return ps.admits(w.here, client.tcp, w.route.Limits) == nil // both of its ends are on loopback
}

func TestAClientKeepsItsPlaceUntilItHasItsLastBytes(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.MaxPerSource = 1
	client, unread := w.start().endUnread()
	w.expectRefusal(limit.MaxPerSource)
	w.move()
	await(t, "it to count where it has gone", func() bool { return !w.admits(client) })
	expect(t, client, unread)
	expectEnd(t, client, io.EOF)
	await(t, "its place", func() bool { return w.admits(client) })
	carries(t, w.dial(), w.accept())
}

func TestAClientThatDoesNotTakeItsLastBytesIsIdle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{})
	w.route.IdleTimeout = 2 * time.Second
	client, _ := w.start().endUnread()
	w.awaitEmpty()
	if _, err := io.Copy(io.Discard, client); !errors.Is(err, syscall.ECONNRESET) {
		t.Error("its stream ended with", err)
	}
}

// The timeout is long enough for a second keepalive to fall due, and shorter than TCP's own wait for that.
func TestAPeerThatAnswersItsKeepalivesIsIdle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{})
	w.route.IdleTimeout = 7 * time.Second
	w.route.Listen = reserve(t)
	e := aloneEdge(t)
	check(t, e.Apply([]Route{w.route}))
	client := w.dialAt(e.listeners[w.route.Listen].Addr())
	w.accept()
	expectEnd(t, client, syscall.ECONNRESET)
}
