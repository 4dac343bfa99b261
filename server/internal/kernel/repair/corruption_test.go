package repair

import (
	"testing"

	"golang.org/x/sys/unix"
)

// The kernel keeps a segment whole until all of it is acknowledged, and a peek
// returns the acknowledged part too.
func TestPartlyAcknowledgedSegment(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		// A retransmission would cut the acknowledged part off.
		f.sysctl(f.source.node, "tcp_early_retrans", "0")
		f.source.IP("route change default dev eth0 rto_min 100s", "route change ::/0 dev eth0 rto_min 100s")
		c := f.dial()
		c.exchange(2000)
		var sent segment
		c.filter(func(p packet) bool {
			if p.down && len(p.payload) == 400 {
				sent = p.segment
			}
			return true
		})
		c.server.write(400)
		c.eventually("the segment", func() (seen bool) { c.with(func() { seen = sent.payload != nil }); return seen })

		// A middlebox splits it, and only the first part arrives.
		c.filter(loseDownward)
		sent.payload, sent.timestamped, sent.window = sent.payload[:150], false, 100
		c.clientNode.Do(func() error { return c.clientHost().sendSegment(sent) })
		c.eventually("the partial ACK", func() bool { return c.server.unacknowledged() == 250 })

		z := c.dump()
		c.expect("a plain peek", naivePeek(c.server, sendQueue), 400)
		c.expect("the send queue", digest(z.snap.Send.Data), digest(contentAt(c.server.wrote-250, 250)))
		c.filter(nil)
		z.commit()
		c.finish()
	})
}

func (f *fleet) clientHost() *Host {
	h, err := Open()
	f.must(err)
	f.Cleanup(func() { h.Close() })
	return h
}

func naivePeek(e *end, queue uint32) int {
	s := e.socket()
	s.set(tcpRepairQueue, queue)
	n := s.peek(e.buf[:])
	s.set(tcpRepairQueue, noQueue)
	e.f.must(s.err)
	return n
}

// An application's SO_PEEK_OFF makes a peek skip bytes.
func TestPeekOffset(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.leaveUnread(100)
		if !c.server.socket().has(soPeekOff) {
			c.expectNoPeekOffset()
			return
		}
		c.server.set(unix.SOL_SOCKET, unix.SO_PEEK_OFF, 40)
		z := c.dump()
		c.expect("the source's offset", c.server.socket().get(soPeekOff), uint32(40))
		z.commit()
		c.expect("the target's offset", c.server.socket().get(soPeekOff), uint32(40))
		c.finish()
	})
}

// The offset changes what the application reads, so a kernel without it must refuse the socket.
func (c *conn) expectNoPeekOffset() {
	z := c.dump()
	z.snap.Options = append(z.snap.Options, Option{Level: unix.SOL_SOCKET, Name: unix.SO_PEEK_OFF, Value: []byte{40, 0, 0, 0}})
	err := c.other.Enter(func() error { _, err := c.other.Restore(z.snap, 0); return err })
	c.expect("the restore is refused", unsupported(err), true)
}

// A receiver that runs out of memory shuts its window on segments that it has seen.
func TestWindowShrankBehindThePeersLastSegment(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		z := f.dial().dump()
		z.snap.Receive.Window, z.snap.Send.WindowSeq = 0, z.snap.Receive.Seq+435
		z.commit()
		z.finish()
	})
}

// The kernel is asked for the queue's length by the socket's addresses and device.
func TestSocketBoundToADevice(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.must(unix.BindToDevice(f.source.listener, "eth0"))
		c := f.dial()
		c.leaveUnread(100)
		c.move()
		c.finish()
	})
}
