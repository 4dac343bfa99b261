package main

import (
	"net/netip"
	"sort"
	"time"
)

// An instant is wall-clock time since the audit began, because that is the
// clock with which the kernel stamps captured packets.
type instant = time.Duration

const forever = instant(1 << 62)

var began = time.Now().Round(0)

func now() instant { return time.Since(began) }

// A record is all that was observed in one round. The judges read nothing else.
type record struct {
	conns    []*conn
	legs     []leg                        // what relay-edge's backend was sent
	segments map[netip.AddrPort][]segment // by the client's end, which is never reused, or by the egress end of a leg
	moves    []span                       // commands that may move connections; no gateway means from any
	unbegun  []span                       // such a command, once for each handshake that it said it had left unfinished
	empty    []span                       // from a drain's exit 0 until the undrain
	losses   []span                       // faults that may cost a gateway its connections
	spared   map[span]sockets             // what each loss may not cost, though it was near
	doomed   map[span]sockets             // what the victim had, or had left in doubt, though it may not have sent yet
	darkened map[span]instant             // by when each loss had begun, which the lab can be slow to do
	notices  []notice                     // losses whose clients must be told in time
	together [][]span                     // drains of several gateways by one command
	evicting []eviction                   // drains that may end what cannot move
	givenUp  []givenUp                    // handshakes that drains ended at their limits
	excepted sockets                      // on a paused worker, so their stall is not judged
	hiccups  []delay                      // how late the audit's own timer was
	control  span                         // no handoff and no fault
	calm     []span                       // handoffs, and no fault that may cost time
	absences []span                       // a gateway is cut off or frozen, and will return with its connections
	lent     []loan                       // the buckets that each had as it went
	impaired []span                       // a node, of any role, has a fault
	returns  []span                       // a gateway is unheard, though its clients reach it
	unfit    []span                       // every worker of one of a gateway's ports is paused
	steady   []span                       // only clients of a gateway that is absent or lost may wait
	unproven []span                       // a lost gateway might yet return, so its clients get no reset
	proven   []span                       // by its end, a lost gateway's clients are being reset
	upsets   []span                       // faults in a round where every wait is bounded, each until its repair
	bounded  span                         // the time for which that holds
	dueToEnd instant                      // when the clients must have finished
	logins   int                          // as the auth service counted them
	callers  map[uint16]*caller           // what the proxies' backend heard, by the client's port
	stops    []span                       // that backend is not listening, or one gateway cannot reach it
	crashes  []span                       // it is dropping the requests that it has begun
}

// sockets maps clients' ends to the processes that hold their connections.
type sockets map[netip.AddrPort]int

// A loan is the buckets that a gateway had when an absence began.
type loan struct {
	gateway string
	from    instant
	has     func(*conn) bool
}

type span struct {
	gateway  string
	from, to instant
}

func (s span) holds(t instant) bool { return s.from <= t && t <= s.to }

func (s span) overlaps(o span) bool { return o.from <= s.to && s.from <= o.to }

// A conn is one client's account of one connection.
type conn struct {
	kind         string
	port         uint16
	local        netip.AddrPort
	timed        bool // it reads at once, over a clean path
	lossy        bool // it is behind the WAN
	leaves       bool // it waits for no replies, but saw all that it sent acknowledged
	dialed, open instant
	ended        instant
	err          error // nil if it ended as the client meant it to
	sent, got    transcript
	flushed      instant // behind the proxy, when its last message was published
}

// A transcript is one direction's bytes, and when each was due or arrived.
type transcript struct {
	bytes []byte
	marks []mark
}

type mark struct {
	at  instant
	end int
}

func (t *transcript) add(at instant, b []byte) {
	t.bytes = append(t.bytes, b...)
	t.marks = append(t.marks, mark{at, len(t.bytes)})
}

// when returns the time by which the transcript had n bytes.
func (t *transcript) when(n int) instant {
	i := sort.Search(len(t.marks), func(i int) bool { return t.marks[i].end >= n })
	if i == len(t.marks) {
		return forever
	}
	return t.marks[i].at
}

// A segment is a TCP header that left a gateway's link.
type segment struct {
	at        instant
	gateway   string
	timestamp uint32
	ack       uint32 // 0 if it has none
	syn, rst  bool
}

// during returns, in order, the segments sent while the client had c.
func (r *record) during(c *conn) []segment {
	all := r.segments[c.local]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].at > c.ended })]
}
