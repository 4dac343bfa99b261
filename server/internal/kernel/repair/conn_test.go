package repair

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// content is what every stream repeats. Its length is prime, so no likely
// error in an offset lands on the same bytes.
var content = func() []byte {
	b := make([]byte, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
}()

func contentAt(offset, limit int) []byte {
	rest := content[offset%len(content):]
	return rest[:min(limit, len(rest))]
}

// An end is one application's side of a connection. It checks all that it reads.
type end struct {
	f              *fleet
	fd             int
	wrote, read    int
	closed, sawEOF bool
	buf            [64 << 10]byte
}

func (e *end) socket() *socket { return &socket{fd: e.fd} }

func (e *end) info() *info {
	i := e.socket().info()
	return &i
}

func (e *end) unread() int         { return int(e.socket().ioctl(unix.SIOCINQ)) }
func (e *end) unacknowledged() int { return int(e.socket().ioctl(unix.SIOCOUTQ)) }

func (e *end) set(level, name, value int) { e.f.must(unix.SetsockoptInt(e.fd, level, name, value)) }

// offer writes as much of size bytes as fits.
func (e *end) offer(size int) {
	for goal := e.wrote + size; e.wrote < goal; {
		n, err := unix.Write(e.fd, contentAt(e.wrote, goal-e.wrote))
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		e.f.must(err)
		e.wrote += n
	}
}

func (e *end) write(size int) {
	goal := e.wrote + size
	e.f.eventually("room to write", func() bool { e.offer(goal - e.wrote); return e.wrote == goal })
}

// drain reads all that has arrived.
func (e *end) drain() {
	for !e.sawEOF {
		want := contentAt(e.read, len(e.buf))
		n, err := unix.Read(e.fd, e.buf[:len(want)])
		if errors.Is(err, unix.EAGAIN) {
			return
		}
		e.f.must(err)
		if !bytes.Equal(e.buf[:n], want[:n]) {
			e.f.Fatalf("wrong bytes in the %d read at offset %d", n, e.read)
		}
		e.read, e.sawEOF = e.read+n, n == 0
	}
}

// catchUp reads until it has all that the other end wrote.
func (e *end) catchUp(other *end) {
	e.f.Helper()
	e.f.eventually("delivery", func() bool { e.drain(); return e.read == other.wrote })
}

func (e *end) closeWrite() {
	e.f.must(unix.Shutdown(e.fd, unix.SHUT_WR))
	e.closed = true
}

func (e *end) reaches(state State) {
	e.f.Helper()
	e.f.eventually(state.String(), func() bool { return e.info().state() == state })
}

// A conn is a connection from a fleet's client.
type conn struct {
	*fleet
	client, server *end
	upward         way
	on, other      *gateway
}

// dial connects, after prepare has seen the client's socket.
func (f *fleet) dial(prepare ...func(*end)) *conn {
	return f.dialListener(f.source.listener, unix.IPPROTO_TCP, prepare...)
}

func (f *fleet) dialListener(listener, protocol int, prepare ...func(*end)) *conn {
	c := &conn{fleet: f, client: &end{f: f}, server: &end{f: f}, on: f.source, other: f.target}
	c.client.fd = f.openSocket(f.clientNode, domainOf(f.vip), protocol)
	for _, p := range prepare {
		p(c.client)
	}
	f.expect("connect", unix.Connect(c.client.fd, toSockaddr(f.service())), unix.EINPROGRESS)
	f.eventually("a connection", func() bool {
		var err error
		c.server.fd, _, err = unix.Accept4(listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		return err == nil
	})
	f.Cleanup(func() { unix.Close(c.server.fd) })
	c.upward.from, c.upward.to = c.client.socket().ends()
	c.client.set(unix.SOL_TCP, unix.TCP_NODELAY, 1)
	c.server.set(unix.SOL_TCP, unix.TCP_NODELAY, 1)
	return c
}

// exchange sends size bytes each way, and waits until they are acknowledged.
func (c *conn) exchange(size int) {
	c.Helper()
	c.transfer(c.client, c.server, size)
	c.transfer(c.server, c.client, size)
	c.eventually("ACKs", func() bool { return c.client.unacknowledged()+c.server.unacknowledged() == 0 })
}

func (c *conn) transfer(from, to *end, size int) {
	c.Helper()
	goal := from.wrote + size
	c.eventually("delivery", func() bool {
		from.offer(goal - from.wrote)
		to.drain()
		return to.read == goal
	})
}

func (c *conn) freeze() {
	c.hold()
	c.fence(c.on)
	c.fence(c.other)
	c.collect(c.on.node)
}

// A frozen connection has been dumped.
type frozen struct {
	*conn
	snap   *Snapshot
	dumped time.Time
}

// dump freezes the connection, and returns its snapshot as it comes off the wire.
func (c *conn) dump() frozen { return c.dumpWith(DumpOptions{}) }

func (c *conn) dumpNow() frozen { return c.dumpWith(DumpOptions{Insist: true}) }

// tryDump is for a connection that is frozen already.
func (c *conn) tryDump(o DumpOptions) (*Snapshot, error) {
	o.Fenced = time.Since(c.on.fencedAt)
	return c.on.Dump(c.server.fd, o)
}

func (c *conn) dumpWith(o DumpOptions) frozen {
	c.Helper()
	c.freeze()
	z := frozen{conn: c, snap: &Snapshot{}, dumped: time.Now()}
	snap, err := c.tryDump(o)
	if err != nil {
		c.Fatalf("%v\n%s", err, c.fate())
	}
	c.must(z.snap.Decode(snap.Append(nil)))
	return z
}

// fate says what may have ended the server's socket: a timer, or a reset.
func (c *conn) fate() (said string) {
	s := c.server.socket()
	i, errno := s.info(), unix.Errno(s.get(sockopt{unix.SOL_SOCKET, unix.SO_ERROR, "SO_ERROR"}))
	c.with(func() {
		said = fmt.Sprintf("the server's socket: state %v, SO_ERROR %q, %d timeouts in a row, %d probes, last ACK %v ago; %d resets on the network",
			i.state(), errno, i.Retransmits, i.Probes, millis(i.Last_ack_recv), c.resets)
	})
	return said
}

// restore makes the dormant socket the server's, and discards the source's.
func (z frozen) restore() {
	z.Helper()
	old := z.server.fd
	z.must(z.other.Enter(func() (err error) {
		z.server.fd, err = z.other.Restore(z.snap, time.Since(z.dumped))
		return err
	}))
	z.must(Discard(old))
	z.must(unix.Close(old))
	z.collect(z.on.node) // a segment may have been just past the fence when that went up
	z.on, z.other = z.other, z.on
}

func (c *conn) openGate() {
	c.unfence(c.on)
	c.steer(c.on.node)
}

func (z frozen) activate() {
	z.Helper()
	z.openGate()
	if z.snap.Resting() && !z.repairOnly { // so that both are tried
		z.must(z.on.ActivateResting(z.server.fd, z.snap))
	} else {
		z.must(z.on.Activate(z.server.fd, z.snap))
	}
}

func (z frozen) commit() {
	z.Helper()
	z.restore()
	z.activate()
}

func (c *conn) move() {
	c.Helper()
	c.dump().commit()
}

func (c *conn) abort() {
	c.Helper()
	c.openGate()
	c.must(c.on.Thaw(c.server.fd))
}

// finish mends the network, sends more each way that is open, and closes. Both
// applications must read all that was written, then the end of the stream.
func (c *conn) finish() {
	c.Helper()
	c.filter(nil)
	c.client.catchUp(c.server)
	c.server.catchUp(c.client)
	for _, ends := range [][2]*end{{c.server, c.client}, {c.client, c.server}} {
		from, to := ends[0], ends[1]
		if !from.closed {
			c.expect("early end of stream", to.sawEOF, false)
			c.transfer(from, to, 100_000)
			w := c.upward
			if from == c.server {
				w = w.back()
			}
			c.with(func() { c.allRead = w })
			from.closeWrite()
		}
		c.eventually("the end of the stream", func() bool { to.drain(); return to.sawEOF })
		c.expect("bytes read", to.read, from.wrote)
	}
	c.client.reaches(unix.BPF_TCP_CLOSE)
	c.server.reaches(unix.BPF_TCP_CLOSE)
	c.expectNoResets()
}
