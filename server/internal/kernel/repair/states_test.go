package repair

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"testing"

	"golang.org/x/sys/unix"
)

func loseSegmentAt(offset int) func(packet) bool {
	return func(p packet) bool { return bytes.HasPrefix(p.payload, contentAt(offset, 8)) }
}

func loseAll(packet) bool        { return true }
func loseUpward(p packet) bool   { return !p.down }
func loseDownward(p packet) bool { return p.down }

// stuff writes until the reader's window is shut and more is waiting.
func (c *conn) stuff(from *end) {
	c.eventually("a zero window", func() bool {
		from.offer(1 << 20)
		i := from.info()
		return i.Snd_wnd == 0 && i.Unacked == 0 && i.Notsent_bytes > 0
	})
}

func (c *conn) leaveUnread(size int) {
	c.client.write(size)
	c.eventually("unread data", func() bool { return c.server.unread() == c.client.wrote-c.server.read })
}

func (c *conn) peerCloses(state State) {
	c.client.closeWrite()
	c.server.reaches(state)
}

func finSent(s *Snapshot) bool   { return s.Send.FinSent }
func finUnsent(s *Snapshot) bool { return !s.Send.FinSent && len(s.Send.Data) > 0 }

// situations cover the connected states of CRIU's socket-tcp* tests, with each
// kind of queue. The snapshot must show what the name says.
var situations = []struct {
	name  string
	state State
	reach func(*conn)
	shows func(*Snapshot) bool
}{
	{"idle", Established, func(*conn) {},
		func(s *Snapshot) bool { return len(s.Send.Data)+len(s.Receive.Data) == 0 }},
	{"unread data", Established, func(c *conn) { c.leaveUnread(30_000) },
		func(s *Snapshot) bool { return len(s.Receive.Data) == 30_000 }},
	{"flight lost", Established, func(c *conn) { c.filter(loseDownward); c.server.write(5000) },
		func(s *Snapshot) bool { return s.Send.Flight > 0 }},
	{"ACKs lost", Established, func(c *conn) {
		c.filter(loseUpward)
		c.server.write(1000)
		c.client.catchUp(c.server)
	}, func(s *Snapshot) bool { return s.Send.Flight == 1000 }},
	{"flight with a hole", Established, func(c *conn) {
		c.filter(loseSegmentAt(c.server.wrote))
		c.server.write(6000)
		c.eventually("a SACK", func() bool { return c.server.info().Sacked > 0 })
	}, func(s *Snapshot) bool { return s.Send.Overdue && len(s.Send.Data) == 6000 }},
	{"corked", Established, func(c *conn) {
		c.server.set(unix.SOL_TCP, unix.TCP_CORK, 1)
		c.freeze()
		c.server.write(100)
	}, func(s *Snapshot) bool { return s.Send.Flight == 0 && len(s.Send.Data) == 100 }},
	{"peer's window zero", Established, func(c *conn) { c.stuff(c.server) },
		func(s *Snapshot) bool { return s.Send.Window == 0 && len(s.Send.Data) > 0 }},
	{"our window zero", Established, func(c *conn) { c.stuff(c.client) },
		func(s *Snapshot) bool { return s.Receive.Window == 0 && len(s.Receive.Data) > 0 }},
	{"megabytes both ways", Established, func(c *conn) {
		c.server.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 8<<20)
		c.server.set(unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 8<<20)
		c.server.set(unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, 8<<20)
		c.client.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 8<<20)
		c.server.write(6 << 20)
		c.leaveUnread(4 << 20)
		c.server.set(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, 16<<10)
		c.sysctl(c.other.node, "tcp_notsent_lowat", "16384")
	}, func(s *Snapshot) bool { return len(s.Send.Data) > 4<<20 && len(s.Receive.Data) == 4<<20 }},

	{"CLOSE_WAIT", CloseWait, func(c *conn) { c.leaveUnread(3000); c.peerCloses(CloseWait) },
		func(s *Snapshot) bool { return len(s.Receive.Data) == 3000 }},
	{"CLOSE_WAIT, EOF read", CloseWait, func(c *conn) { c.peerCloses(CloseWait); c.server.drain() },
		func(s *Snapshot) bool { return len(s.Receive.Data) == 0 }},
	{"CLOSE_WAIT, peer's window zero", CloseWait, func(c *conn) { c.stuff(c.server); c.peerCloses(CloseWait) },
		func(s *Snapshot) bool { return s.Send.Window == 0 }},
	{"FIN_WAIT1, FIN alone", FinWait1, func(c *conn) { c.filter(loseDownward); c.server.closeWrite() }, finSent},
	{"FIN_WAIT1, FIN behind a flight", FinWait1, func(c *conn) {
		c.filter(loseUpward)
		c.server.write(1000)
		c.server.closeWrite()
		c.client.reaches(CloseWait)
	}, func(s *Snapshot) bool { return s.Send.FinSent && s.Send.Flight == 1000 }},
	{"FIN_WAIT1, FIN fenced", FinWait1, func(c *conn) { c.freeze(); c.server.closeWrite() },
		func(s *Snapshot) bool { return !s.Send.FinSent && len(s.Send.Data) == 0 }},
	{"FIN_WAIT1, FIN unsent", FinWait1, func(c *conn) { c.stuff(c.server); c.server.closeWrite() }, finUnsent},
	{"FIN_WAIT2", FinWait2, func(c *conn) { c.leaveUnread(3000); c.server.closeWrite() },
		func(s *Snapshot) bool { return len(s.Receive.Data) == 3000 }},
	{"LAST_ACK, FIN sent", LastAck, func(c *conn) {
		c.leaveUnread(3000)
		c.peerCloses(CloseWait)
		c.filter(loseDownward)
		c.server.write(1000)
		c.server.closeWrite()
		c.eventually("the FIN to leave", func() bool { return c.server.info().Notsent_bytes == 0 })
	}, finSent},
	{"LAST_ACK, FIN unsent", LastAck, func(c *conn) {
		c.stuff(c.server)
		c.peerCloses(CloseWait)
		c.server.closeWrite()
	}, finUnsent},
	{"CLOSING, FIN sent", Closing, func(c *conn) {
		c.leaveUnread(3000)
		c.filter(loseDownward)
		c.server.closeWrite()
		c.peerCloses(Closing)
	}, finSent},
	{"CLOSING, FIN unsent", Closing, func(c *conn) {
		c.stuff(c.server)
		c.server.closeWrite()
		c.peerCloses(Closing)
	}, finUnsent},
}

func inEachSituation(t *testing.T, test func(frozen)) {
	inEachFamily(t, func(f *fleet) {
		for _, s := range situations {
			f.run(s.name, func(f *fleet) {
				c := f.dial()
				c.exchange(2000)
				s.reach(c)
				c.server.reaches(s.state)
				z := c.dump()
				c.expect("state", z.snap.State, s.state)
				c.expect("the snapshot shows "+s.name, s.shows(z.snap), true)
				test(z)
				c.finish()
			})
		}
	})
}

func TestMove(t *testing.T) {
	inEachSituation(t, func(z frozen) {
		z.restore()
		again := z.dump()
		if z.snap.WaitsShut() { // TestAnActivatedSocketSendsWithoutAskingForItsWindow sees it open again
			z.expect("its window", again.snap.Send.Window, uint32(0))
			again.snap.Send.Window = z.snap.Send.Window
		}
		z.expect("the dormant socket", essence(again.snap), essence(z.snap))
		z.filter(nil)
		z.activate()
	})
}

func TestAbort(t *testing.T) {
	inEachSituation(t, func(z frozen) {
		z.other.Do(func() error {
			dormant, err := z.other.Restore(z.snap, 0)
			if err != nil {
				return err
			}
			defer unix.Close(dormant)
			return Discard(dormant)
		})
		z.filter(nil)
		z.abort()
	})
}

// essence is what a restore must reproduce exactly.
func essence(s *Snapshot) any {
	local, remote := s.Ends()
	return [...]any{
		local, remote, s.State, s.Negotiated,
		s.Send.Seq, digest(s.Send.Data), s.Send.Flight, s.Send.FinSent, s.Send.Window, s.Send.MaxWindow, s.Send.Buffer,
		s.Receive.Seq, digest(s.Receive.Data), fmt.Sprint(s.Receive.Urgent), s.Receive.WindowClamp, s.Receive.Buffer,
		s.Path.CongestionControl,
	}
}

func digest(data []byte) [2]uint32 { return [2]uint32{uint32(len(data)), crc32.ChecksumIEEE(data)} }
