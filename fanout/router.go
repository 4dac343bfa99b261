package fanout

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

const (
	historyBytes = 32 << 20
	// answerBytes bounds what one topic's answer holds. A subscriber that is further behind reads the archive.
	answerBytes = 256 << 10
)

// A Router takes every message of the log, keeps the latest, and passes on to
// each of its hubs those that it wants. It is safe for concurrent use.
type Router struct {
	sync     func() <-chan struct{}
	log, run uint64

	mu       sync.Mutex
	head     uint64 // the latest message
	stamp    uint64 // of that one
	expiring uint64
	floor    uint64 // the latest that is no longer kept
	history  []Message
	bytes    int
	routes   map[string]*route
	sessions map[*Session]struct{}
}

// A route is a topic that has recent messages, or that a hub wants.
type route struct {
	topic    string
	from     uint64 // recent has every message after this one
	recent   []Message
	sessions []*Session
}

// NewRouter returns a router whose first message will be the one after head.
// sync must return a channel that is closed once all that is now in the log has been added.
func NewRouter(head uint64, sync func() <-chan struct{}) *Router {
	return NewRouterOf(0, head, sync)
}

// NewRouterOf is NewRouter for a log that has an identity. If that log loses messages, make another router.
func NewRouterOf(log, head uint64, sync func() <-chan struct{}) *Router {
	r := &Router{sync: sync, log: log, head: head, floor: head, routes: map[string]*route{}, sessions: map[*Session]struct{}{}}
	if log != 0 {
		r.run = rand.Uint64() | 1
	}
	return r
}

// Mark returns that of the latest message, for [Hub.Meet].
func (r *Router) Mark() Mark {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mark()
}

func (r *Router) mark() Mark {
	if r.log == 0 {
		return Mark{}
	}
	return Mark{Log: r.log, Run: r.run, Seq: r.head, Stamp: r.stamp}
}

// Expire tells the hubs that the log has discarded the messages up to seq, or soon will.
func (r *Router) Expire(seq uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if seq > r.expiring {
		r.expiring = seq
		for s := range r.sessions {
			s.sendMarked()
		}
	}
}

// Add takes the log's next message. The hubs get it when a batch is full, or at the next Flush.
func (r *Router) Add(m Message) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m.Seq != r.head+1 {
		r.skipTo(m.Seq - 1)
	}
	route := r.routes[m.Topic]
	if route == nil {
		route = r.newRoute(m.Topic)
	}
	r.stamp = m.Stamp
	r.head, r.history, route.recent = m.Seq, append(r.history, m), append(route.recent, m)
	for _, s := range route.sessions {
		s.add(kindMessage, m)
	}
	for r.bytes += len(m.Payload) + messageOverhead; r.bytes > historyBytes; {
		r.forgetOldest()
	}
}

// Flush sends each hub what is waiting for it.
func (r *Router) Flush() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range r.sessions {
		s.flush()
	}
}

// skipTo gives up on messages that the log has discarded. Every hub must ask
// again, and so learns which of its subscribers have lost something.
func (r *Router) skipTo(seq uint64) {
	for s := range r.sessions {
		s.end()
	}
	r.head, r.floor, r.history, r.bytes = seq, seq, nil, 0
	clear(r.routes)
}

func (r *Router) forgetOldest() {
	m := r.history[0]
	route := r.routes[m.Topic]
	r.history[0], route.recent[0] = Message{}, Message{}
	r.history, route.recent = r.history[1:], route.recent[1:]
	r.floor, route.from = m.Seq, m.Seq
	r.bytes -= len(m.Payload) + messageOverhead
	r.tidy(route)
}

func (r *Router) newRoute(topic string) *route {
	added := &route{topic: topic, from: r.floor}
	r.routes[topic] = added
	return added
}

func (r *Router) tidy(route *route) {
	if len(route.recent) == 0 && len(route.sessions) == 0 {
		delete(r.routes, route.topic)
	}
}

func (r *Router) unroute(route *route, s *Session) {
	route.sessions = slices.DeleteFunc(route.sessions, func(other *Session) bool { return other == s })
	r.tidy(route)
}

// since returns as many of the messages after seq as fit an answer, and the message that they follow.
func (t *route) since(seq uint64) (messages []Message, from uint64) {
	wanted := sort.Search(len(t.recent), func(i int) bool { return t.recent[i].Seq > seq })
	first := len(t.recent)
	for bytes := 0; first > wanted && bytes < answerBytes; first-- {
		bytes += len(t.recent[first-1].Payload) + messageOverhead
	}
	if first == 0 {
		return t.recent, t.from
	}
	return t.recent[first:], t.recent[first-1].Seq
}
