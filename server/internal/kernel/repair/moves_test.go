package repair

import (
	"os"
	"testing"
	"time"
)

// emulated is set in a guest, whose round trips and pacing are the emulator's.
var emulated = os.Getenv("RELAY_TEST_EMULATED") != ""

// maxPreempted is the most that is taken off a move's gain for slow dumps. Beyond it, the dump itself has become slow.
const maxPreempted = 500 * time.Microsecond

// Each is a test of its own, so that each gets a guest to itself. Together they could outlast its patience.
func TestTenThousandMovesInMilliseconds(t *testing.T) { moveTenThousandTimes(t, ipv4, false, false) }
func TestTenThousandMovesInMicroseconds(t *testing.T) { moveTenThousandTimes(t, ipv6, true, false) }

func TestTenThousandMovesOverdue(t *testing.T) {
	if !emulated { // there, flights are overdue by themselves
		moveTenThousandTimes(t, ipv4, true, true)
	}
}

func moveTenThousandTimes(t *testing.T, a addressing, microseconds, overdue bool) {
	t.Parallel()
	f := newFleet(t, a)
	f.reshape(shape{rtt: 2 * time.Millisecond})
	c := f.dial()
	if microseconds {
		s := c.server.socket()
		s.enterRepair()
		s.set(tcpTimestamp, s.get(tcpTimestamp)|1)
		s.leaveRepair()
		c.must(s.err)
	}
	c.exchange(2000)
	c.expect("microsecond ticks", c.clock()&1, count(microseconds && c.on.microseconds))
	c.moveOften(10_000, overdue)
	c.finish()
}

// moveOften keeps a connection busy while it moves. A slow machine lengthens dumps and round
// trips, and the clock gains with both. So each part of the gain is held to its own cause,
// and outside a guest the whole of it to a fixed bound as well.
func (c *conn) moveOften(moves int, overdue bool) {
	start, first := time.Now(), c.clock()
	unit, copies, waits := tick(first), 0, ackWaits{}
	var lead, pacing, rounding, preempted time.Duration
	for range moves {
		for _, e := range []*end{c.client, c.server} {
			e.offer(100)
			e.drain()
		}
		waits.note(c.server, c.clock())
		z := c.dumpNow()
		if took := time.Since(z.dumped); took >= time.Millisecond {
			preempted += took // this test counts it in the snapshot's age, though the clock may have been read after it
		}
		z.snap.Send.Overdue = z.snap.Send.Overdue || overdue && z.snap.Send.Flight > 0
		lead += span(c.clock(), z.snap.Clock)
		pacing += pacedTime(c.server.info())
		z.restore()
		restored := c.clock()
		rounding += span(z.snap.Clock, restored) - time.Since(z.dumped)
		stamps := z.activateInOrder()
		copies += len(stamps)
		c.expectStampedSince(restored, stamps)
	}
	last, each := c.clock(), time.Duration(moves)
	drift := (time.Duration(last-first)*unit - time.Since(start)) / each
	rtt := micros(c.server.info().Rtt)
	c.Logf("a move: drift %v, lead %v, pacing %v, rounding %v, preempted %v. At the end: %d copies, round trip %v, longest wait %v, %d bytes up and %d down",
		drift, lead/each, pacing/each, rounding/each, preempted/each, copies, rtt, waits.longest, c.server.read, c.client.read)

	c.expect("unit", tick(last), unit)
	c.expect("traffic flowed both ways", min(c.server.read, c.client.read) > 10*moves, true)
	c.expect("a dump adds at most twice what pacing could have", lead <= 2*pacing, true)
	c.expect("a restore adds at most two ticks to the snapshot's age", rounding/each <= 2*unit, true)
	c.expect("it loses at most 2 ms a move", drift >= -2*time.Millisecond, true)
	c.expect("the round trip is sane", rtt >= time.Millisecond && rtt < max(time.Second, waits.longest), true)
	c.expect("overdue flights were resent", !overdue || copies > 0, true)
	if !emulated {
		c.expect("it gains at most 2 ms a move", drift-min(preempted/each, maxPreempted) <= 2*time.Millisecond, true)
		c.expect("the round trip is under a second", rtt < time.Second, true)
	}
	for name, n := range map[string]*node{"client": c.clientNode, "source": c.source.node, "target": c.target.node} {
		c.expect("PAWS drops on the "+name, n.pawsDrops(), 0)
	}
}

// span is the time from one reading of a clock to another.
func span(from, to uint32) time.Duration { return time.Duration(int32(to-from)) * tick(from) }

// pacedTime is how long all that a socket has sent would take at its pacing rate.
func pacedTime(i *info) time.Duration {
	return time.Duration(i.Bytes_sent * uint64(time.Second) / i.Pacing_rate)
}

// activateInOrder returns the timestamps of the copies that resend an overdue flight. A copy can cross with
// a segment that the socket sends at the same moment, and the client would drop the later for its timestamp,
// though no clock had stepped back. So each copy takes its place among the socket's own, which keep their order.
func (z frozen) activateInOrder() (stamps []uint32) {
	var own, copies []packet
	z.filter(func(p packet) bool {
		if p.forged() {
			copies, stamps = append(copies, p), append(stamps, p.clock)
		} else if p.down {
			own = append(own, p)
		}
		return p.down || p.forged()
	})
	z.activate()
	z.collect(z.on.node)
	z.with(func() {
		z.lose = nil
		for len(own)+len(copies) > 0 {
			next := &own
			if len(own) == 0 || len(copies) > 0 && int32(copies[0].clock-own[0].clock) < 0 {
				next = &copies
			}
			z.admit((*next)[0])
			*next = (*next)[1:]
		}
	})
	return stamps
}

func (c *conn) expectStampedSince(earliest uint32, stamps []uint32) {
	c.Helper()
	for _, stamp := range stamps {
		if now := c.clock(); span(earliest, stamp) < 0 || span(now, stamp) > tick(now) {
			c.Fatalf("a copy has the timestamp %d, while the socket's clock went from %d to %d", stamp, earliest, now)
		}
	}
}

// ackWaits finds the longest that a write has waited for its ACK, by the socket's clock.
type ackWaits struct {
	writes  []timedWrite
	longest time.Duration
}

type timedWrite struct {
	end   int
	clock uint32
}

func (a *ackWaits) note(e *end, now uint32) {
	a.writes = append(a.writes, timedWrite{e.wrote, now})
	a.longest = max(a.longest, span(a.writes[0].clock, now))
	for acked := e.wrote - e.unacknowledged(); len(a.writes) > 0 && a.writes[0].end <= acked; {
		a.writes = a.writes[1:]
	}
}
