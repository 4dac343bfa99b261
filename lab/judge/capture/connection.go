package capture

import (
	"slices"
	"time"
)

// A connection follows one connection's segments in the order of their sending.
//
// A single sender may repeat or reorder its own segments, so nothing is asked of
// it. Each sender is compared only with how far the senders before it had got.
type connection struct {
	maxMoves  int
	fullQueue bool
	pathMTU   uint32 // zero unless it narrowed, and the connection is over IPv6
	mayClose  bool
	lost      bool
	lostSince time.Duration
	// unheard is of a gateway, by its index. One with no lease, or a full queue, numbers segments that never reach its link.
	unheard func(gateway uint16, from, to time.Duration) bool
	passed  func(from, to time.Duration) bool // through one with a full queue

	moves   int
	ended   bool     // a FIN has been sent
	before  progress // of the earlier senders
	own     progress // of the present one
	leading Segment  // the one that reached furthest
	broken  map[Rule]Segment
}

// progress is the highest of each number that a sender has sent.
type progress struct{ end, ack, timestamp uint32 }

// after compares numbers that wrap around.
func after(a, b uint32) bool { return int32(a-b) > 0 }

func latest(a, b uint32) uint32 {
	if after(a, b) {
		return a
	}
	return b
}

func (p progress) merge(q progress) progress {
	return progress{latest(p.end, q.end), latest(p.ack, q.ack), latest(p.timestamp, q.timestamp)}
}

func (s Segment) progress() progress { return progress{s.end(), s.Ack, s.Timestamp} }

func (c *connection) replay(segments []Segment) {
	last := segments[0]
	c.own, c.leading = last.progress(), last
	var reset *Segment
	for i, s := range segments {
		if s.Flags&RST != 0 {
			// A stray segment may draw one after a close, with no handoff to blame.
			c.require(c.lostBy(s) || c.ended && c.moves == 0 && s.Gateway == last.Gateway, SentReset, s)
			reset = &s
			continue
		}
		c.require(reset == nil || reset.Gateway == s.Gateway, Undead, s)
		if s.Gateway != last.Gateway {
			c.changeSender(segments[0], last, s, segments[i:])
		}
		c.observe(s)
		last = s
	}
	// Data is retransmitted from further back, so only the finish can be compared.
	c.require(c.moves == 0 || c.ended || c.lost || !after(c.before.end, c.own.end), SeqBehind, last)
}

func (c *connection) lostBy(s Segment) bool { return c.lost && s.Time >= c.lostSince }

func (c *connection) changeSender(first, last, s Segment, rest []Segment) {
	if c.moves == 0 {
		c.before = c.own
	}
	c.before, c.own = c.before.merge(c.own), s.progress()
	c.moves++
	c.require(c.moves <= c.maxMoves, Interleaved, s)
	c.require(s.Flags&SYN == 0 || s.Seq == first.Seq, TwoHandshakes, s)
	c.require(!after(s.Seq, c.before.end) || c.maySkip(last, s) && (c.lost || resends(c.before.end, s.Seq, rest)), SeqSkipped, s)
}

// maySkip reports whether the segments before s can have been numbered, and never have reached a link.
//
// A queue that has room for the start of a batch drops the rest, and tells TCP that it took it all. IPv6 does the
// opposite once another connection has found the path narrower: it drops a batch's full segments, and sends its tail.
func (c *connection) maySkip(last, s Segment) bool {
	const headers = ipv6Len + tcpLen + 12 // with timestamps
	gap := s.Seq - c.before.end
	if c.pathMTU > 0 && gap+headers > c.pathMTU && gap <= maxBatch && s.Length > 0 && s.Length+headers <= c.pathMTU {
		return true
	}
	if c.fullQueue || c.passed(c.leading.Time, s.Time) {
		return gap <= maxBatch
	}
	return c.unheard(last.Gateway, c.leading.Time, s.Time) || c.unheard(s.Gateway, last.Time, s.Time)
}

// maxBatch is the most that TCP hands to a link at once.
const maxBatch = 64 << 10

// resends reports whether every byte of a gap is sent later.
func resends(from, to uint32, later []Segment) bool {
	for after(to, from) {
		i := slices.IndexFunc(later, func(s Segment) bool { return !after(s.Seq, from) && after(s.end(), from) })
		if i < 0 {
			return false
		}
		from = later[i].end()
	}
	return true
}

func (c *connection) observe(s Segment) {
	if c.moves > 0 {
		c.require(!after(c.before.ack, s.Ack), AckBehind, s)
		c.require(!after(c.before.timestamp, s.Timestamp), ClockBehind, s)
	}
	if s.Flags&FIN != 0 {
		c.require(c.mayClose || c.lostBy(s), EarlyFIN, s)
		c.ended = true
	}
	if after(s.end(), c.leading.end()) {
		c.leading = s
	}
	c.own = c.own.merge(s.progress())
}

func (c *connection) require(holds bool, rule Rule, s Segment) {
	if holds {
		return
	}
	if _, known := c.broken[rule]; !known {
		c.broken[rule] = s
	}
}
