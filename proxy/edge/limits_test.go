package edge

import (
	"crypto/tls"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tidewater/relay/proxy/edge/limit"
)

// expectRefusal makes a client, which must be turned away and counted.
func (w *world) expectRefusal(by limit.Exceeded) {
	w.Helper()
	counted := refusedTotal.WithLabelValues(w.route.Listen, string(by))
	before := testutil.ToFloat64(counted)
	// A reset may come so soon that the dial reports it.
	if tcp, err := net.DialTCP("tcp", nil, w.here.Addr().(*net.TCPAddr)); err == nil && w.route.TLS == nil {
		expectEnd(w, w.greet(tcp, false, nil, nil), syscall.ECONNRESET)
	} else if err == nil && tls.Client(w.greet(tcp, false, nil, nil), w.cert.Client).Handshake() == nil {
		w.Fatal("it was given a handshake")
	}
	if got := testutil.ToFloat64(counted) - before; got != 1 {
		w.Fatalf("%v were counted", got)
	}
}

func TestALimitRefusesNewClientsAndNoneThatHasMoved(t *testing.T) {
	for by, limits := range map[limit.Exceeded]limit.Limits{limit.MaxConnections: {MaxConnections: 2}, limit.MaxPerSource: {MaxPerSource: 2}} {
		t.Run(string(by), func(t *testing.T) {
			eachKind(t, func(t *testing.T, w *world) {
				var pairs [][2]peer
				for i := range 3 {
					pairs = append(pairs, [2]peer{w.dial(), w.accept()})
					carries(t, pairs[i][0], pairs[i][1])
				}
				w.route.Limits = limits
				check(t, w.here.edge.Apply([]Route{w.route}))
				check(t, w.there.edge.Apply([]Route{w.route}))
				w.expectRefusal(by)
				w.move()
				for _, p := range pairs {
					carries(t, p[0], p[1])
				}
				for i, p := range pairs[:2] {
					w.expectRefusal(by)
					p[0].reset()
					await(t, "its pair to end", func() bool { return len(w.here.edge.pairs.all()) == 2-i })
				}
				carries(t, w.dial(), w.accept())
			})
		})
	}
}

// deliveredLongAgo goes with setIdleFor, and comes before the first client.
func (w *world) deliveredLongAgo() {
	for _, l := range []*listener{w.here, w.there} {
		l.edge.sinceDelivery = func(socket) time.Duration { return 2 * time.Hour }
	}
}

func TestAMoveDoesNotRestartTheIdleTime(t *testing.T) {
	// The fake agent passes on the sockets themselves. Those that have sent nothing look as restored ones do: the kernel's times have just begun.
	t.Run("by the kernel's times", func(t *testing.T) { expectIdleTimeToMove(t, kind{}, func(*world) {}, 1) })
	t.Run("after messages", func(t *testing.T) {
		expectIdleTimeToMove(t, kind{client: tls.VersionTLS13}, func(w *world) { w.deliveredLongAgo() }, 2)
	})
}

func expectIdleTimeToMove(t *testing.T, k kind, prepare func(*world), moves int) {
	w := newWorld(t, k)
	w.route.IdleTimeout = time.Hour
	prepare(w.start())
	client, backend := w.dial(), w.accept()
	served := func() (p *pair) {
		await(t, "its pair", func() bool {
			for _, p = range w.here.edge.pairs.all() {
			}
			return p != nil && p.backend.Load() != nil
		})
		return p
	}
	for _, way := range [][2]peer{{client, backend}, {backend, client}}[:moves] {
		served().setIdleFor(50 * time.Minute)
		w.move()
		if served().endIfIdle(); served().idleFor() < 50*time.Minute {
			t.Fatal("after a move it has been idle for", served().idleFor())
		}
		if carries(t, way[0], way[1]); served().idleFor() > patience {
			t.Fatal("after a message it has been idle for", served().idleFor())
		}
	}
}

func TestAnIdlePairIsResetAndNotBeforeItsTime(t *testing.T) {
	t.Parallel()
	w := newWorld(t, kind{})
	w.route.IdleTimeout = time.Second
	w.start()
	began := time.Now()
	client, backend := w.dial(), w.accept()
	expectEnd(t, client, syscall.ECONNRESET)
	expectEnd(t, backend, syscall.ECONNRESET)
	if took := time.Since(began); took < w.route.IdleTimeout {
		t.Error("it was reset after", took)
	}
	w.awaitEmpty()
}

func TestASlowReaderIsNotIdle(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.IdleTimeout = time.Hour
	reader, sender := w.start().dial(), w.accept()
	check(t, reader.tcp.SetReadBuffer(64<<10))
	sent := noise(300 << 10)
	send(t, sender, sent)
	expect(t, reader, sent[:1])
	p := w.here.edge.pairs.all()[0]
	await(t, "its window to shut", func() bool { return p.client.socket.Undelivered() > 64<<10 })
	p.setIdleFor(2 * time.Hour)
	p.endIfIdle()
	expect(t, reader, sent[1:])
}

func TestAReaderThatHasJustBeenSentItsLastByteIsNotIdle(t *testing.T) {
	for _, then := range []func(*world){func(w *world) { w.here.edge.endIdle() }, (*world).move} {
		w := newWorld(t, kind{})
		w.route.IdleTimeout = time.Hour
		reader, sender := w.start().dial(), w.accept()
		carries(t, sender, reader)
		p := w.here.edge.pairs.all()[0]
		await(t, "its ACK", func() bool { return p.client.socket.Undelivered() == 0 })
		p.setIdleFor(2 * time.Hour) // since the edge wrote it
		then(w)
		await(t, "its pair", func() bool { return len(w.here.edge.pairs.all()) == 1 })
		if idle := w.here.edge.pairs.all()[0].idleFor(); idle > patience {
			t.Fatal("it has been idle for", idle)
		}
		carries(t, reader, sender)
	}
}

func TestIdleTimeCountsOnlySinceTheGatewayWasCutOff(t *testing.T) {
	w := newWorld(t, kind{})
	w.route.IdleTimeout = time.Hour
	w.start().deliveredLongAgo()
	client, backend := w.dial(), w.accept()
	e := w.here.edge
	look := func(sinceLapse time.Duration) {
		carries(t, client, backend)
		e.SinceLapse = func() (time.Duration, bool) { return sinceLapse, true }
		e.pairs.all()[0].setIdleFor(2 * time.Hour)
		e.endIdle()
	}
	look(0)
	look(59 * time.Minute)
	look(61 * time.Minute)
	expectEnd(t, client, syscall.ECONNRESET)
}

func TestAFailedHandshakeIsCountedByItsReason(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS12}).start()
	for reason, fail := range map[string]func(net.Conn){
		"closed": func(c net.Conn) { _ = c.Close() },
		"refused": func(c net.Conn) {
			_ = tls.Client(c, &tls.Config{ServerName: "edge.test", MinVersion: tls.VersionTLS13}).Handshake()
		},
		"alert": func(c net.Conn) { _ = tls.Client(c, &tls.Config{ServerName: "another.test"}).Handshake() },
	} {
		counted := handshakeFailures.WithLabelValues(w.route.Listen, reason)
		before := testutil.ToFloat64(counted)
		fail(w.fleet.Dial(w.here))
		await(t, reason, func() bool { return testutil.ToFloat64(counted) == before+1 })
	}
}
