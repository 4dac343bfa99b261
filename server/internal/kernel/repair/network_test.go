package repair

import (
	"net/netip"
	"os"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/netnstest"
)

// A node is a namespace whose only link is a TUN device.
type node struct {
	*netnstest.Namespace
	tun int
}

func newNode(t testing.TB, addr netip.Addr) *node {
	n := &node{Namespace: netnstest.New(t)}
	n.Do(func() (err error) {
		if n.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
			return err
		}
		req, _ := unix.NewIfreq("eth0")
		req.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		return unix.IoctlIfreq(n.tun, unix.TUNSETIFF, req)
	})
	n.IP("link set eth0 up txqueuelen 20000", "route add default dev eth0", "route add ::/0 dev eth0")
	n.Run("tc", "qdisc", "replace", "dev", "eth0", "root", "noqueue") // so what was sent can be collected at once
	n.AddAddr("lo", addr.String())
	n.Sysctl("net.ipv4.tcp_no_metrics_save", "1")
	return n
}

// A packet is a TCP segment on the network.
type packet struct {
	segment
	down bool // to the client
	raw  []byte
	due  time.Time
}

// forged tells a segment of this package's making from a socket's own.
func (p packet) forged() bool {
	if p.to.Addr().Is4() {
		return p.raw[8] == hopLimit
	}
	return p.raw[7] == hopLimit
}

func parsePacket(raw []byte) (p packet, isTCP bool) {
	p.raw = raw
	protocol, addrs := raw[9], raw[12:20]
	if raw[0]>>4 == 6 {
		protocol, addrs = raw[6], raw[8:40]
	}
	if protocol != unix.IPPROTO_TCP {
		return p, false
	}
	from, _ := netip.AddrFromSlice(addrs[:len(addrs)/2])
	to, _ := netip.AddrFromSlice(addrs[len(addrs)/2:])
	tcp := raw[ipHeaderSize(to):]
	p.from, p.to = netip.AddrPortFrom(from, be.Uint16(tcp)), netip.AddrPortFrom(to, be.Uint16(tcp[2:]))
	p.seq, p.ack, p.flags, p.payload = be.Uint32(tcp[4:]), be.Uint32(tcp[8:]), tcp[13], tcp[tcp[12]>>4*4:]
	if p.timestamped = tcp[12]>>4 >= 8 && tcp[22] == unix.TCPOPT_TIMESTAMP; p.timestamped {
		p.clock = be.Uint32(tcp[24:])
	}
	return p, true
}

// A shape says how a network delays packets, each way.
type shape struct {
	rtt   time.Duration
	rate  int           // bits a second; 0 for no limit
	queue time.Duration // the longest wait at the bottleneck
}

// A network joins a client to whichever gateway owns its connection. It can
// hold, delay and lose packets.
type network struct {
	client *node

	mu      sync.Mutex
	shape   shape
	owner   *node
	holding bool
	held    [][]byte
	lose    func(packet) bool
	resets  int
	fins    map[way]*fin
	allRead way // the last whose data had all been read when its sender closed
	up      line
	down    line
	closed  bool
	buf     [1 << 16]byte
}

// A line is one direction of a network.
type line struct {
	busyUntil time.Time
	packets   chan packet
}

func newNetwork(t testing.TB, client *node, gateways ...*node) *network {
	n := &network{client: client, owner: gateways[0], fins: map[way]*fin{}}
	var running sync.WaitGroup
	for _, l := range []*line{&n.up, &n.down} {
		l.packets = make(chan packet, 1<<13)
		running.Go(func() { n.carry(l) })
	}
	var files []*os.File
	for _, from := range append(gateways, client) {
		file := os.NewFile(uintptr(from.tun), "tun")
		files = append(files, file)
		conn, _ := file.SyscallConn()
		running.Go(func() { _ = conn.Read(func(uintptr) bool { n.collect(from); return false }) })
	}
	t.Cleanup(func() {
		n.with(func() { n.closed = true })
		for _, file := range files {
			file.Close()
		}
		close(n.up.packets)
		close(n.down.packets)
		running.Wait()
	})
	return n
}

func (n *network) with(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// collect takes in all that a node has sent.
func (n *network) collect(from *node) {
	for more := true; more; {
		n.with(func() {
			size, err := unix.Read(from.tun, n.buf[:])
			if more = err == nil && !n.closed; !more {
				return
			}
			if p, ok := parsePacket(append([]byte(nil), n.buf[:size]...)); ok {
				p.down = from != n.client
				n.admit(p)
			}
		})
	}
}

func (n *network) admit(p packet) {
	if p.flags&flagRST != 0 {
		n.noteReset(p)
	}
	if n.lose != nil && n.lose(p) {
		return
	}
	if p.flags&flagFIN != 0 {
		n.noteFIN(p)
	} else if len(p.payload) > 0 {
		n.noteData(p)
	}
	if n.shape.rtt == 0 {
		n.deliver(p)
		return
	}
	l, now := &n.up, time.Now()
	if p.down {
		l = &n.down
	}
	wait := max(l.busyUntil.Sub(now), 0)
	if wait > n.shape.queue || len(l.packets) == cap(l.packets) {
		return
	}
	if n.shape.rate > 0 {
		wait += time.Duration(len(p.raw)) * 8 * time.Second / time.Duration(n.shape.rate)
	}
	l.busyUntil = now.Add(wait)
	p.due = l.busyUntil.Add(n.shape.rtt / 2)
	l.packets <- p
}

func (n *network) carry(l *line) {
	for p := range l.packets {
		time.Sleep(time.Until(p.due))
		n.with(func() { n.deliver(p) })
	}
}

func (n *network) deliver(p packet) {
	switch {
	case n.closed:
	case p.down:
		_, _ = unix.Write(n.client.tun, p.raw)
	case n.holding:
		n.held = append(n.held, p.raw)
	default:
		_, _ = unix.Write(n.owner.tun, p.raw)
	}
}

func (n *network) hold() { n.with(func() { n.holding = true }) }

// steer ends a hold, and replays what it held to the new owner.
func (n *network) steer(owner *node) {
	n.with(func() {
		n.owner, n.holding = owner, false
		for _, raw := range n.held {
			n.deliver(packet{raw: raw})
		}
		n.held = nil
	})
}

// filter shows every packet to lose, which says whether it is lost.
func (n *network) filter(lose func(packet) bool) { n.with(func() { n.lose = lose }) }

func (n *network) reshape(s shape) { n.with(func() { n.shape = s }) }
