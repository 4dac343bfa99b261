package sim

import (
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	synAckRetries = 3 * time.Second
	halfOpenLife  = 30 * time.Second
	timeWaitLife  = 60 * time.Second
)

// A kernel is a host's TCP, with one listener that all workers share.
type kernel struct {
	host    *host
	sockets []*socket // by tuple
	backlog []*socket
	secret  uint64 // of its SYN cookies

	sentCookies bool
}

// A socket is in its kernel's table unless its state is NoSocket.
type socket struct {
	host *host
	id   handoff.SocketID
	conn *conn
	isn  uint64
	endpoint
	read   int     // by an application
	unsent writing // what the application has written, and TCP has yet to send
	state  handoff.KernelState
	since  time.Duration
	heard  handoff.Hearing // as the gate counts it

	closedFirst bool
	repair      bool
	broken      bool  // reset, discarded or destroyed
	discarded   bool  // or destroyed
	dial        *dial // until a worker has it
	ended       bool  // it was restored from a connection that had, and waking it ends it
	descriptors int
	holdings    []*holding

	restoredBy handoff.ID
	leftBy     handoff.ID // as noted in the gate
	mark       handoff.ID // that read it in place
	noted      bool       // as given up
	bereaved   bool       // a worker that answered for it has died
}

func (h *host) startKernel() {
	h.kernel = kernel{host: h, sockets: make([]*socket, len(h.tuples)), secret: h.name()}
	h.after(h.between(0, 200*ms), h.kernel.tick)
}

func (k *kernel) open(c *conn, isn uint64, state handoff.KernelState) *socket {
	if old := k.sockets[c.index]; old != nil {
		old.become(handoff.NoSocket)
	}
	s := &socket{host: k.host, id: handoff.SocketID(k.host.name()), conn: c, isn: isn, state: state, since: k.host.now}
	k.sockets[c.index] = s
	c.sockets = append(c.sockets, s)
	return s
}

func (k *kernel) receive(seg segment) {
	c, s := seg.conn, k.sockets[seg.conn.index]
	if k.host.tracing() {
		k.host.logf("%v   gets %v", k.host, seg)
	}
	ours := s != nil && s.conn == c && s.isn == seg.isn
	switch {
	case seg.syn:
		k.greet(c, s)
	case ours && s.ended: // its input is in the cargo, and its windows are shut
		if seg.rst {
			s.become(handoff.NoSocket)
		}
	case seg.rst:
		if ours {
			s.abort()
		}
	case ours:
		s.receive(seg)
	case s != nil && s.state != handoff.HalfOpen: // out of its window
	case s == nil && k.takesCookie(seg):
		k.host.activity[CookieHandshakes]++
		k.open(c, seg.isn, handoff.HalfOpen).receive(seg)
	default:
		k.host.gate.egress(segment{conn: c, isn: seg.isn, rst: true, socketless: true})
	}
}

// refuses reports whether receive would answer an acknowledgement with a reset.
func (k *kernel) refuses(seg segment) bool {
	if s := k.sockets[seg.conn.index]; s != nil {
		return s.state == handoff.HalfOpen && (s.conn != seg.conn || s.isn != seg.isn)
	}
	return !k.takesCookie(seg)
}

func (k *kernel) cookieFor(c *conn) uint64 {
	cookie := 1<<31 | (k.secret<<14+uint64(c.number))&(1<<30-1)
	if c.victim != nil { // whose number it bears
		cookie |= 1 << 30
	}
	return cookie
}

// takesCookie lets one be used twice only in a wait for latecomers, where the gate must prevent that.
func (k *kernel) takesCookie(seg segment) bool {
	c := seg.conn
	again := c.home != nil && c.home.host != k.host && c.home.state == handoff.Open && seg.acked == 0 && k.host.now < k.host.gate.awaited[c.bucket]
	return seg.isn == k.cookieFor(c) && (c.home == nil || again) && !slices.Contains(k.host.gate.past, steering.OpeningKey{Flow: c.flow, Seq: uint32(seg.isn)})
}

// greet answers a SYN, for whose tuple the kernel has s.
func (k *kernel) greet(c *conn, s *socket) {
	switch {
	case c.eof || c.reset || s != nil && s.conn.number > c.number: // too old for its timestamp to pass
	case c.victim != nil && (c.victim.closed || c.victim.done): // it could harm a tuple's next connection, on any server
	case s != nil && (s.conn == c || s.state == handoff.Open):
		s.send(true)
	case c.cookie:
		if s != nil {
			s.become(handoff.NoSocket)
		}
		k.sentCookies = true
		k.host.gate.egress(segment{conn: c, isn: k.cookieFor(c), syn: true})
	default:
		k.open(c, k.host.name(), handoff.HalfOpen).send(true)
	}
}

// tick is every timer: retransmission, keepalive and expiry.
func (k *kernel) tick() {
	h := k.host
	if h.off {
		return
	}
	for _, s := range k.sockets {
		if s == nil || s.ended || h.now < h.frozenUntil {
			continue
		}
		s.push()
		switch age := h.now - s.since; {
		case s.state == handoff.HalfOpen && age > halfOpenLife, s.state == handoff.TimeWait && age > timeWaitLife:
			s.giveUp()
			s.become(handoff.NoSocket)
		case s.state == handoff.HalfOpen && age < synAckRetries, s.state == handoff.Open && (s.outstanding() || s.conn.done):
			s.send(true)
		}
	}
	k.offerBacklog()
	h.after(100*ms+100*ms*h.sloth+h.slack(), k.tick)
}

func (k *kernel) offerBacklog() {
	h := k.host
	if len(k.backlog) == 0 || len(h.workers) == 0 {
		return
	}
	w := oneOf(&h.clock, h.workers...)
	w.later(w.delay(), func() {
		for ; len(k.backlog) > 0 && !w.retiring; k.backlog = k.backlog[1:] {
			w.accept(k.backlog[0])
		}
	})
}

func (k *kernel) sight(t *tuple) handoff.Observation {
	seen := handoff.Observation{Flow: t.flow}
	if s := k.sockets[t.index]; s != nil {
		seen.State = s.state
	}
	return seen
}

// destroy is SOCK_DESTROY, which sends a reset even in repair mode.
func (k *kernel) destroy(t *tuple) {
	if s := k.sockets[t.index]; s != nil {
		s.discarded, s.noted = s.state == handoff.Open, s.state == handoff.Open
		s.giveUp()
		s.reset()
	}
}

func (s *socket) receive(seg segment) {
	k := &s.host.kernel
	if s.state == handoff.HalfOpen {
		s.state, s.conn.home = handoff.Open, s
		if s.dial != nil {
			s.dial.end(handoff.Connected{Socket: s.id})
		} else {
			delete(s.host.gate.openings, s.conn.flow)
			delete(s.host.gate.reserved, s.conn.flow)
			k.backlog = append(k.backlog, s)
			k.offerBacklog()
		}
	}
	if s.take(seg) {
		s.send(false)
	}
	switch {
	case s.state != handoff.Open || !s.finished():
		s.notify()
	case s.closedFirst:
		s.become(handoff.TimeWait)
	default:
		s.become(handoff.NoSocket)
	}
}

// A writing is how far an application has come with its stream.
type writing struct {
	written int
	closed  bool
}

// write sends now, or when the congestion window or pacing allows. Nothing
// that the application or the agent does can stop that, but the fence.
func (s *socket) write(w writing) {
	s.unsent = w
	if h := s.host; h.chance(h.pacing) {
		h.after(h.between(0, 30*ms), s.push)
	} else {
		s.push()
	}
}

// push leaves the bytes unsent if the gate refuses them.
func (s *socket) push() {
	if s.state == handoff.Open && s.unsent != (writing{s.written, s.closed}) && s.host.gate.lets(segment{conn: s.conn}) && s.host.now >= s.host.frozenUntil {
		s.written, s.closed = s.unsent.written, s.unsent.closed
		s.closedFirst = s.closed && !s.eof
		s.send(false)
	}
}

func (s *socket) send(probe bool) {
	s.host.gate.egress(segment{conn: s.conn, isn: s.isn, endpoint: s.endpoint, syn: s.state == handoff.HalfOpen, probe: probe})
}

func (s *socket) become(state handoff.KernelState) {
	if state == handoff.NoSocket && s.state != handoff.NoSocket {
		s.host.kernel.sockets[s.conn.index] = nil
	}
	s.state, s.since = state, s.host.now
	s.notify()
}

// abort ends the socket without a word.
func (s *socket) abort() {
	s.broken = s.broken || s.state == handoff.Open
	s.become(handoff.NoSocket)
}

// discard leaves alone the TIME_WAIT of a socket that has ended, which is another object to the kernel.
func (s *socket) discard() {
	if s.broken, s.discarded = true, true; s.state == handoff.Open {
		s.become(handoff.NoSocket)
	}
}

func (s *socket) reset() {
	if s.state == handoff.Open {
		s.host.gate.egress(segment{conn: s.conn, isn: s.isn, rst: true})
	}
	s.abort()
}

// unref ends a connection that is left with no descriptor.
func (s *socket) unref() {
	switch s.descriptors--; {
	case s.descriptors == 0 && s.dial != nil:
		s.conn.excuse("its dial failed")
		s.reset()
	case s.descriptors > 0 || s.state != handoff.Open:
	case s.repair:
		s.abort()
	default:
		s.reset()
	}
}

func (s *socket) notify() {
	for _, h := range slices.Clone(s.holdings) {
		h.poll()
	}
}
