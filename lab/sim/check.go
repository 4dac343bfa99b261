package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Promise is something that must hold in every run.
type Promise string

// The promises.
const (
	OneSender        Promise = "at most one gateway can send for a connection"
	OneServer        Promise = "at most one worker serves a connection"
	ExactlyOnce      Promise = "every acknowledged byte is consumed exactly once, in order"
	WholeGroups      Promise = "a client and its legs are never parted"
	NoReset          Promise = "only a death costs a connection"
	Forwarding       Promise = "a past owner forwards until the fronts have caught up"
	SafeDrain        Promise = "a drained gateway can be powered off"
	Settles          Promise = "everything settles once healed"
	Grace            Promise = "nobody is declared dead within its grace period, which is longer while many are unheard"
	FailsStatic      Promise = "clients do not wait for the control plane"
	NewClientsServed Promise = "an unheard gateway's new clients are served within 15 s"
	DrainsGoOn       Promise = "other drains do not wait for an unheard gateway"
	TakesBack        Promise = "a gateway that returns takes its buckets back"
	FitsTheGate      Promise = "no agent writes to a full map"
	NoPanic          Promise = "nothing panics"
)

// A Violation is a broken promise.
type Violation struct {
	Promise Promise
	At      time.Duration
	Detail  string
}

func (v *Violation) String() string {
	return fmt.Sprintf("%q broke at %v: %s", v.Promise, v.At, v.Detail)
}

func (w *world) fail(p Promise, format string, args ...any) {
	if w.violation == nil {
		w.violation, w.over = &Violation{p, w.now, fmt.Sprintf(format, args...)}, true
		w.logf("%v", w.violation)
	}
}

// A record is the truth about a connection, which no party to it can see.
type record struct {
	sockets  []*socket // every one that it has had
	home     *socket   // the one that counts: the first, or that of the last commit
	greeters []*host   // those that answered its SYN
	lateISNs []uint32  // drawn by its SYNs that came after it had connected, which no server can tell from a new client's
	consumed int
	promised endpoint // the most that any gateway has sent or acknowledged
	slow     bool     // its handshake has had the time that it is promised
	excused  bool
	dropped  bool // its application has closed it
}

// checkSenders runs after every change to a gate or to a socket in a handoff.
func (w *world) checkSenders() {
	for _, c := range w.conns {
		var sender *socket
		for _, s := range c.sockets {
			if s.state != handoff.Open || len(c.sockets) == 1 || !s.host.gate.routes(segment{conn: c}) {
				continue
			}
			if sender != nil {
				w.fail(OneSender, "%v is open on %v and on %v", c, sender.host, s.host)
			}
			sender = s
		}
	}
}

// checkSent sees every segment that leaves a gate.
func (h *host) checkSent(s segment) {
	switch c := s.conn; {
	case s.syn:
		h.noteGreeting(c)
	case h.buriedIn == h.store.generation:
		h.fail(OneSender, "%v sent %v, though it is dead", h, s)
	case s.rst:
	case s.received < c.promised.received || s.written < c.promised.written:
		h.fail(ExactlyOnce, "%v sent %v, after a gateway had sent %d bytes and acknowledged %d", h, s, c.promised.written, c.promised.received)
	default:
		c.promised = s.endpoint
	}
}

// checkServers runs when a worker starts to serve s.
func (w *worker) checkServers(s *socket) {
	if s.state != handoff.Open {
		return
	}
	if s.repair {
		w.fail(OneServer, "%v serves %v while it is frozen", w, s.conn)
	}
	for _, other := range s.conn.sockets {
		for _, h := range other.holdings {
			if other.state == handoff.Open && !h.suspended && !h.worker.dead && h.worker != w {
				w.fail(OneServer, "%v and %v both serve %v", w, h.worker, s.conn)
			}
		}
	}
}

// checkConsumed runs when an application reads all that its socket has.
func (w *worker) checkConsumed(h *holding) {
	s, c := h.socket, h.socket.conn
	if s.read != c.consumed || h.state != c.consumed {
		w.fail(ExactlyOnce, "%v reads %v from byte %d with the state of byte %d, but %d are consumed", w, c, s.read, h.state, c.consumed)
	}
	c.consumed = s.received
}

func (c *conn) checkReset() {
	if !c.excused {
		c.fail(NoReset, "%v was reset", c)
	}
	c.activity[ExcusedResets]++
}

// checkFinished runs when the client and its server are both done.
func (c *conn) checkFinished() {
	if c.ghost || c.excused {
		return
	}
	if c.consumed < c.acked || c.serverQuota == 0 && c.received != c.written {
		c.fail(ExactlyOnce, "%v ended as %+v, with %d bytes consumed", c, c.endpoint, c.consumed)
	}
	c.activity[CleanConnections]++
}

// checkForwarding sees every packet for which a gate has no route.
func (h *host) checkForwarding(p packet) {
	if b := p.conn.bucket; h.gate.owned[b] && h.steeredTo(int(b)) {
		h.fail(Forwarding, "%v dropped %v, which a front still sends there", h, p.segment)
	}
}

func (h *host) steeredTo(bucket int) bool {
	return slices.ContainsFunc(h.fronts, func(f *front) bool { return f.table[bucket].owner == h.addr && !f.passedOver(h) })
}

// checkEmpty runs when a Node says that nothing but stale fronts depends on it.
func (h *host) checkEmpty() {
	stored := h.store.holdingsOf(h.self)
	// A commit's intent, with no claim, names only its target as a holder.
	open := func(i steering.Intent) bool {
		return !i.Committed || len(stored.Claims) > 0 || !slices.ContainsFunc(stored.Commits, func(c steering.Commit) bool { return c.Target == i.Target })
	}
	if (slices.ContainsFunc(stored.Intents, open) || len(stored.WithStragglers) > 0) && !h.doomed {
		h.fail(SafeDrain, "others would wait for %v, of which the store says %v", h, stored)
	}
	for _, w := range h.workers {
		for _, held := range w.held {
			if s := held.socket; s == s.conn.home && !s.broken && s.read < s.received && !s.conn.excused && held.isWaitedFor() {
				h.fail(SafeDrain, "%v has yet to read the end of %v", w, s.conn)
			}
		}
	}
}

// isWaitedFor reports whether a drain promises to notice h. If its worker has no
// beacon, that is only if this agent was told of it, and for a second after the link is lost.
func (h *holding) isWaitedFor() bool {
	w := h.worker
	return w.beacon != "" || h.reportedTo == w.agent && w.link == nil && w.now < w.missedAt+time.Second
}

// checkDrained runs just before a drained host is powered off.
func (h *host) checkDrained() {
	for _, w := range h.workers {
		for _, held := range w.held {
			if held.socket.finished() && !held.isWaitedFor() {
				held.socket.conn.excuse("a drain cannot know of the last bytes that a worker without a beacon has yet to read")
			}
		}
	}
	for _, c := range h.conns {
		if s := c.home; s != nil && s.host == h && s.state == handoff.Open && !c.excused && !c.done {
			h.fail(SafeDrain, "%v still has %v", h, c)
		}
	}
	for b, owned := range h.gate.owned {
		// A front may also point here for an earlier incarnation, until that has a successor.
		if owned && h.steeredTo(b) {
			h.fail(SafeDrain, "a front still sends bucket%d to %v", b, h)
		}
	}
}
