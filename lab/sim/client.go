package sim

import (
	"fmt"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var service = netip.MustParseAddrPort("192.0.2.1:7000")

// A tuple is a flow, which one connection after another may use.
type tuple struct {
	index  int
	flow   steering.Flow
	bucket steering.Bucket
	latest *conn // that the backend has accepted, if it is for legs
}

// A conn is a client of an echo service, and all that is known of its connection.
type conn struct {
	*world
	*tuple
	endpoint
	number int
	isn    uint64 // zero until the SYN-ACK
	pace   time.Duration

	ghost       bool  // it sends a SYN, and is never heard of again
	victim      *conn // of a forged SYN, which is a ghost on a live tuple
	cookie      bool  // its SYN is answered with a cookie
	big         bool  // its queues are too big to share a handoff
	serverQuota int   // the server closes first, after this many bytes
	quitAt      time.Duration
	closedAt    time.Duration
	servedAt    time.Duration // when a server last answered

	client *conn   // if this is the backend of a leg
	legs   []*conn // that a worker has had

	done, reset bool
	record
}

func (c *conn) String() string { return fmt.Sprintf("conn%d/flow%d", c.number, c.flow.Client.Port()) }

func (w *world) addTuple() *tuple {
	index := len(w.tuples)
	flow := steering.NewFlow(netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 51, 100, 1}), uint16(index+1)), service)
	t := &tuple{index: index, flow: flow, bucket: w.layout.Bucket(flow)}
	w.tuples = append(w.tuples, t)
	return t
}

func (w *world) tupleOf(f steering.Flow) *tuple { return w.tuples[f.Client.Port()-1] }

func (w *world) connect(t *tuple) *conn {
	if w.healed || t.isLeg() {
		return nil
	}
	c := &conn{
		world: w, tuple: t, number: len(w.conns) + 1, pace: oneOf(&w.clock, 10*ms, 10*ms, 40*ms, 150*ms), servedAt: w.now,
		ghost: w.chance(w.ghosts), cookie: w.chance(w.cookies), big: w.chance(w.bigQueues),
	}
	if w.sloth > 1 {
		c.pace = w.between(50*ms, 150*ms) * w.sloth
	} else if w.chatty {
		c.pace = 3 * ms
	}
	c.planEnd()
	w.conns = append(w.conns, c)
	w.logf("%v connects, in bucket%d (ghost=%t cookie=%t)", c, c.bucket, c.ghost, c.cookie)
	if c.ghost {
		c.done = true
		w.toFront(segment{conn: c, syn: true})
	} else {
		c.tick()
	}
	return c
}

func (c *conn) planEnd() {
	if c.chance(c.churn) {
		if c.chance(0.5) {
			c.serverQuota = 1 + c.dice.IntN(12)
		} else {
			c.quitAt = c.now + c.between(0, 200*ms)*c.sloth*c.sloth/2
		}
	}
}

// lastAckTimeout is how long a client waits to have its last FIN acknowledged.
const lastAckTimeout = 3 * time.Second

// tick is the client's application and its retransmission timer in one.
func (c *conn) tick() {
	switch {
	case c.done:
		return
	case c.isn == 0:
		c.toFront(segment{conn: c, syn: true})
	case c.eof && c.closed && c.now > c.closedAt+lastAckTimeout:
		c.finish()
	case c.now > c.servedAt+2*time.Second && c.chance(c.impatience):
		c.excuse("its client gave up")
		c.reset = true
		c.finish()
	default:
		if c.home != nil && !c.closed && c.chance(c.forgeries) {
			c.activity[Forgeries]++
			c.toFront(segment{conn: &conn{world: c.world, tuple: c.tuple, number: c.number, ghost: true, victim: c, cookie: c.chance(c.cookies)}, syn: true})
		}
		c.write()
		if c.outstanding() || !c.eof && (c.closed || c.received < c.written) {
			c.send(true)
		}
	}
	c.after(c.between(c.pace/2, c.pace)+c.slack()/2, c.tick)
}

func (c *conn) write() {
	quitting := c.closing || c.eof || c.quitAt != 0 && c.now > c.quitAt
	if !c.closed && (quitting || !c.healed) {
		c.written += 1 + c.dice.IntN(3)
		c.closed, c.closedAt = quitting, c.now
	}
}

func (c *conn) send(probe bool) {
	c.toFront(segment{conn: c, isn: c.isn, endpoint: c.endpoint, probe: probe})
}

func (c *conn) receive(s segment) {
	switch {
	case c.ghost:
	case s.rst:
		// A reset counts only if it answers the handshake that the client believes in.
		if !c.done && c.isn != 0 && s.isn == c.isn {
			c.reset = true
			c.checkReset()
			c.finish()
		}
	case c.isLeg() && c.isn == 0:
		c.acceptLeg(s)
	case s.syn && c.isn == 0:
		c.isn, c.written, c.servedAt = s.isn, 1, c.now
		c.send(true)
	case c.reset || c.done && s.syn || s.isn != c.isn:
		c.toFront(segment{conn: c, isn: s.isn, rst: true})
	default:
		if c.servedAt = c.now; s.syn || c.take(s) {
			c.send(false)
		}
	}
	if !c.done && c.finished() {
		c.finish()
	}
}

func (c *conn) finish() {
	c.logf("%v is over (reset=%t)", c, c.reset)
	c.done = true
	c.after(c.between(0, oneOf(&c.clock, 2*ms, 100*ms)), func() { c.connect(c.tuple) })
}
