package main

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const echoPort, tcpPort, tlsPort, wsPort = 7000, 7001, 7002, 7003

// A habit is how one kind of client behaves.
type habit struct {
	kind    string
	share   int // in a hundred
	port    uint16
	pace    time.Duration // the mean time between sends, before each client's own factor
	nap     time.Duration // if set, it has a small window and stops reading for about this long
	life    time.Duration // if set, it leaves after about this long, and another comes
	nearby  bool          // it is never behind the WAN
	halting bool          // it stops in the middle of each write
	silent  bool          // it sends no keepalives
	header  http.Header   // what it adds to a WebSocket's request to the proxy
	behind  string        // what it sends behind a request to the proxy
	talk    func(*client) error
}

var habits = []habit{
	{kind: "echo", share: 26, port: echoPort, pace: 500 * time.Millisecond, talk: (*client).echo},
	{kind: "echo-idle", share: 5, port: echoPort, pace: 30 * time.Second, talk: (*client).echo},
	{kind: "echo-brief", share: 8, port: echoPort, pace: 200 * time.Millisecond, life: 2 * time.Second, talk: (*client).echo},
	{kind: "zero-window", share: 4, port: echoPort, pace: time.Second, nap: 8 * time.Second, talk: (*client).echo},
	{kind: "half-closed", share: 4, port: echoPort, nap: 12 * time.Second, life: time.Second, talk: (*client).echo},
	{kind: "tcp", share: 16, port: tcpPort, pace: time.Second, talk: (*client).tidewater},
	{kind: "tls", share: 12, port: tlsPort, pace: time.Second, talk: (*client).tidewater},
	{kind: "ws", share: 12, port: wsPort, pace: time.Second, talk: (*client).tidewater},
	{kind: "tcp-halting", share: 2, port: tcpPort, pace: 2 * time.Second, halting: true, talk: (*client).tidewater},
	{kind: "tls-halting", share: 2, port: tlsPort, pace: 2 * time.Second, halting: true, talk: (*client).tidewater},
	{kind: "tls-brief", share: 2, port: tlsPort, pace: time.Second, life: 3 * time.Second, talk: (*client).tidewater},
	{kind: "ws-brief", share: 2, port: wsPort, pace: time.Second, life: 3 * time.Second, talk: (*client).tidewater},
	{kind: "tcp-slow", share: 3, port: tcpPort, pace: time.Second, nap: 10 * time.Second, talk: (*client).tidewater},
	{kind: "ws-slow", share: 2, port: wsPort, pace: time.Second, nap: 10 * time.Second, talk: (*client).tidewater},
}

// A load is the clients of one round.
type load struct {
	lab     labStatus
	tls     *tls.Config
	running context.Context // ends when the clients should finish and leave
	expired context.Context // ends when those that have not are given up
	dials   atomic.Uint32
	dialing sync.RWMutex // shared by the handshakes under way
	clients sync.WaitGroup
	mu      sync.Mutex
	conns   []*conn
}

// A client is one connection in progress.
type client struct {
	habit
	log     *conn
	socket  *net.TCPConn
	tls     *tls.Config
	rand    *rand.Rand
	stay    context.Context // ends when this client should leave
	running context.Context // ends when all should
	hungUp  chan struct{}   // closed when it reads no more
}

// populate starts n clients within two seconds. Unless they are to keep still, some come and go.
func (l *load) populate(habits []habit, n int, still bool, r *rand.Rand) {
	for _, h := range habits {
		if still && h.life > 0 {
			continue
		}
		for range n * h.share / 100 {
			own := fork(r)
			l.clients.Go(func() {
				for sleep(l.running, upTo(own, 2*time.Second)) {
					l.visit(l.running, h, own)
					if h.life == 0 {
						return
					}
				}
			})
		}
	}
}

func (l *load) visit(stay context.Context, h habit, r *rand.Rand) {
	c := &client{habit: h, log: &conn{kind: h.kind, port: h.port, dialed: now(), open: forever}, tls: l.tls, rand: fork(r), stay: stay, running: l.running}
	if c.log.err = l.dial(c); c.log.err == nil {
		c.log.open = now()
		if h.life > 0 {
			var leave context.CancelFunc
			c.stay, leave = context.WithTimeout(stay, upTo(c.rand, 2*h.life))
			defer leave()
		}
		defer c.socket.Close()
		defer context.AfterFunc(l.expired, func() { _ = c.socket.SetDeadline(time.Now()) })()
		c.log.err = h.talk(c)
	}
	c.log.ended = now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, c.log)
}

// dial connects in either family, one time in five from client2, which is behind the WAN.
func (l *load) dial(c *client) error {
	from := l.lab.node("client1")
	if c.log.timed = c.nap == 0 && !c.halting; !c.nearby && c.rand.IntN(5) == 0 {
		from, c.log.timed, c.log.lossy = l.lab.node("client2"), false, true
	}
	addr, vip := from.Addrs[c.rand.IntN(len(from.Addrs))], l.lab.VIP4
	if addr.Is6() {
		vip = l.lab.VIP6
	}
	c.log.local = netip.AddrPortFrom(addr, uint16(1024+l.dials.Add(1)))
	d := net.Dialer{
		LocalAddr:       net.TCPAddrFromAddrPort(c.log.local),
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 10 * time.Second, Interval: 2 * time.Second, Count: 100},
	}
	if c.silent {
		d.KeepAlive, d.KeepAliveConfig = -1, net.KeepAliveConfig{}
	}
	if c.nap > 0 {
		d.Control = smallWindow
	}
	l.dialing.RLock()
	defer l.dialing.RUnlock()
	return inNamespace(from.Netns, func() error {
		socket, err := d.DialContext(l.expired, "tcp", netip.AddrPortFrom(vip, c.port).String())
		c.socket, _ = socket.(*net.TCPConn)
		return err
	})
}

// betweenHandshakes changes the clients' stack. Linux reads its settings at both the SYN and the SYN-ACK.
// If window scaling goes off in between, only the server scales, and the client sends some 60 bytes a round trip.
func (l *load) betweenHandshakes(change func()) {
	l.dialing.Lock()
	defer l.dialing.Unlock()
	change()
}

func smallWindow(_, _ string, raw syscall.RawConn) (err error) {
	if failed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8192)
	}); failed != nil {
		return failed
	}
	return err
}

func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), r.Uint64())) }

func upTo(r *rand.Rand, d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
