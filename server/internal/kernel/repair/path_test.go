package repair

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestDumpSeesThePath(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.reshape(shape{rtt: 20 * time.Millisecond})
		c := f.dial()
		c.must(unix.SetsockoptString(c.server.fd, unix.SOL_TCP, unix.TCP_CONGESTION, "cubic"))
		c.server.set(unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1<<20)
		c.transfer(c.server, c.client, 100_000)
		c.freeze()
		c.server.write(1)
		var z frozen
		var i *info
		idle := func(i *info) bool { return millis(i.Last_data_sent) > micros(i.Rto) }
		c.eventually("a dump during which no timer went off", func() bool {
			before := c.server.info()
			z, i = c.dump(), c.server.info()
			return i.Snd_cwnd == before.Snd_cwnd && i.Rto == before.Rto && idle(i) == idle(before) && i.Last_data_sent >= before.Last_data_sent
		})
		c.expect("round trip", z.snap.Path.RttMicros, i.Rtt)
		c.expect("minimum round trip is the path's", z.snap.Path.MinRttMicros >= 20_000, true)
		c.expect("the window is carried unless idle", idle(i) || z.snap.Path.CongestionWindow == i.Snd_cwnd, true)
		z.commit()
		c.finish()
	})
}

func TestPathMTU(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before", "during", "after"} {
		t.Run("too big "+when, func(t *testing.T) {
			inEachFamily(t, func(f *fleet) {
				const mtu = 1300
				c := f.dial()
				c.exchange(2000)
				c.filter(func(p packet) bool { return p.down && len(p.raw) > mtu })
				c.server.write(5000)
				z := c.dump()
				complain := func(now string) {
					if now == when {
						local, remote := z.snap.Ends()
						c.must(c.on.send(f.vip, tooBig(segment{from: local, to: remote, seq: z.snap.Send.Seq}, mtu)))
						c.eventually("a smaller MTU", func() bool { return c.server.info().Pmtu == mtu })
					}
				}
				complain("before")
				z = c.dump()
				z.restore()
				complain("during")
				z.activate()
				complain("after")

				c.transfer(c.server, c.client, 20_000)
				c.expect("path MTU", c.server.info().Pmtu, uint32(mtu))
				c.finish()
			})
		})
	}
}

func TestOutOfOrderData(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		c.filter(loseSegmentAt(c.client.wrote))
		c.client.write(6000)
		c.eventually("a SACK", func() bool { return c.client.info().Sacked > 0 })

		c.freeze()
		_, err := c.tryDump(DumpOptions{})
		c.expect("Dump declines", errors.Is(err, ErrNotNow), true)
		c.expectUsable()
		c.abort()

		z := c.dumpNow()
		c.filter(nil)
		z.commit()
		c.finish()
	})
}

func TestDumpAcceptsAFilledHole(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.filter(loseSegmentAt(0))
		c.client.write(6000)
		c.eventually("a SACK", func() bool { return c.client.info().Sacked > 0 })
		c.filter(nil)
		c.leaveUnread(0)
		c.move()
		c.finish()
	})
}

// stopTimers makes a restored socket wait minutes before it retransmits or probes.
func (z frozen) stopTimers() {
	z.snap.Path.RttMicros, z.snap.Path.MinRttMicros = 100e6, 100e6
}

// The client's retransmissions are lost, so only the gateway can end its wait.
func TestOwedACKIsSent(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		for name, resume := range map[string]func(*conn){
			"move":              (*conn).move,
			"abort":             func(c *conn) { c.dump().abort() },
			"abort, not dumped": func(c *conn) { c.freeze(); c.abort() },
		} {
			f.run(name, func(f *fleet) {
				c := f.dial()
				for range 3 { // more than a rate limit would allow
					c.filter(nil)
					c.fence(c.on)
					c.transfer(c.client, c.server, 100)
					c.filter(loseUpward)
					c.expect("unacknowledged", c.client.unacknowledged(), 100)
					resume(c)
					c.eventually("the ACK", func() bool { return c.client.unacknowledged() == 0 })
				}
				c.finish()
			})
		}
	})
}

// However long ago the data came, its ACK may have met the fence.
func TestOwedACKIsSentAfterALongFence(t *testing.T) {
	t.Parallel()
	c := newFleet(t, ipv4).dial()
	c.fence(c.on)
	c.transfer(c.client, c.server, 100)
	c.filter(loseUpward)
	time.Sleep(2 * longestACKDelay)
	c.move()
	c.eventually("the ACK", func() bool { return c.client.unacknowledged() == 0 })
	c.finish()
}

func TestOverdueFlightIsResent(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		c.filter(loseDownward)
		c.server.write(5000)
		c.server.closeWrite()
		c.eventually("a timeout", func() bool { return c.server.info().Lost > 0 })
		z := c.dump()
		c.expect("all is sent", z.snap.Send.FinSent, true)
		z.stopTimers()
		c.filter(nil)
		z.commit()
		c.finish()
	})
}

// The ACK will end the socket, so the answer to a second FIN would draw a reset.
func TestOverdueLastFINIsNotResent(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.exchange(2000)
		c.peerCloses(CloseWait)
		c.hold()
		c.server.closeWrite()
		c.client.reaches(unix.BPF_TCP_CLOSE)
		z := c.dump()
		c.expect("state", z.snap.State, LastAck)
		c.collect(c.clientNode)
		c.with(func() { c.held = c.held[len(c.held)-1:] }) // one ACK, even if the source repeated its FIN
		z.snap.Send.Overdue = true
		z.stopTimers()
		z.restore()

		c.unfence(c.on)
		c.must(c.on.Activate(c.server.fd, z.snap))
		c.collect(c.on.node)
		c.collect(c.clientNode)
		c.steer(c.on.node)
		c.collect(c.on.node)
		c.finish()
	})
}

// The ACK of its FIN could end the socket first, and then a forged segment, or the answer to one, would draw a reset.
func TestNothingIsForgedForASocketThatIsAboutToEnd(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		for _, commit := range []bool{true, false} {
			c := f.dial()
			c.exchange(2000)
			c.peerCloses(CloseWait)
			c.filter(loseDownward)
			c.server.write(100)
			c.eventually("a flight", func() bool { return c.server.info().Notsent_bytes == 0 })
			c.freeze()
			c.server.closeWrite()
			z := c.dump()
			c.filter(nil)
			wake := func() error { return c.on.Thaw(c.server.fd) }
			if commit {
				z.snap.Send.Overdue = true
				z.stopTimers()
				z.restore()
				wake = func() error { return c.on.Activate(c.server.fd, z.snap) }
			}
			before := c.server.info().Segs_in
			c.unfence(c.on)
			c.must(wake())
			c.expect("segments that reached it during the hold", c.server.info().Segs_in-before, uint32(0))
			if commit {
				c.collect(c.on.node)
				c.expect("bytes that were resent for it", c.client.unread(), 0)
			}
			c.steer(c.on.node)
			c.finish()
			c.steer(f.source.node)
			c.unfence(f.source)
		}
	})
}

func TestUnsentDataLeavesAtActivation(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		c := f.dial()
		c.freeze()
		c.server.write(100)
		z := c.dump()
		c.expect("flight", z.snap.Send.Flight, uint32(0))
		z.stopTimers()
		z.commit()
		c.client.catchUp(c.server)
	})
}

func TestASegmentSizeThatProbingFoundIsKept(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.sysctl(f.source.node, "tcp_mtu_probing", "1")
		f.sysctl(f.source.node, "tcp_retries1", "0") // to search at the first timeout
		c := f.dial()
		c.filter(func(p packet) bool { return p.down && len(p.raw) > 1400 })
		c.exchange(5000)
		found := c.server.info().Snd_mss
		for range 2 {
			c.move()
			c.expect("the segment size", c.server.info().Snd_mss, found)
			c.exchange(5000)
		}
		c.finish()
	})
}

// Linux takes an outage for a narrow path too, and halves its segments at every timeout.
func TestASegmentSizeThatAnOutageShrankIsNotKeptForEver(t *testing.T) {
	inEachFamily(t, func(f *fleet) {
		f.sysctl(f.source.node, "tcp_mtu_probing", "1")
		f.sysctl(f.source.node, "tcp_retries1", "0")
		f.sysctl(f.source.node, "tcp_base_mss", "400") // to need fewer timeouts
		c := f.dial()
		c.filter(func(p packet) bool { return p.down && len(p.payload) > 200 })
		c.exchange(1000)
		c.filter(func(packet) bool { return false })
		c.move()
		if size := c.server.info().Snd_mss; size < 500 {
			c.Errorf("the segment size is %d for good", size)
		}
		c.finish()
	})
}
