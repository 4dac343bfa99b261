package fanout

import (
	"cmp"
	"sync"
)

// MaxBacklog is how many bytes a subscriber may fall behind.
const MaxBacklog = 4 << 20

const crowdedAbove = MaxBacklog / 4

// keptSlots is the largest array that an empty queue holds on to.
const keptSlots = 16

// A queue is the messages that one subscriber has not taken yet.
type queue struct {
	mu       sync.Mutex
	messages []*message
	bytes    int
	pace     *pace // nil unless it is paced
	failure  failure
}

// A failure is why a subscriber gets no more messages.
type failure uint8

const (
	tooSlow failure = iota + 1
	logLost
)

// push reports whether the taker has news: a first message, or that it is crowded or slow.
func (q *queue) push(m *message) (news bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.failure != 0 {
		return false
	}
	if q.bytes += len(m.data); q.bytes > MaxBacklog {
		q.failure, q.messages = tooSlow, nil
		return true
	}
	q.messages = append(q.messages, m)
	return len(q.messages) == 1 || q.bytes > crowdedAbove && q.bytes-len(m.data) <= crowdedAbove
}

// Crowded reports whether a taker that is holding messages back should stop, lest it become Slow.
func (q *queue) Crowded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes > crowdedAbove
}

// Take appends the oldest messages to buf, until buf holds limit
// bytes or none is left.
func (q *queue) Take(buf []byte, limit int) []byte {
	buf, _ = q.TakeThrough(buf, limit, unknown)
	return buf
}

// TakeThrough is Take for the messages up to seq. It also returns the number of the last that it took, or 0.
func (q *queue) TakeThrough(buf []byte, limit int, seq uint64) (_ []byte, last uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	n := 0
	for ; n < len(q.messages) && len(buf) < limit && q.messages[n].seq <= seq; n++ {
		buf, last = append(buf, q.messages[n].data...), q.messages[n].seq
		q.shrink(len(q.messages[n].data))
		q.messages[n] = nil
	}
	switch {
	case n < len(q.messages):
		q.messages = q.messages[n:]
	case cap(q.messages) <= keptSlots:
		q.messages = q.messages[:0]
	default:
		q.messages = nil
	}
	return buf, last
}

// Slow reports whether the subscriber has fallen too far behind, or is Lost. It then
// gets no more messages, and its connection must be ended with an error.
func (q *queue) Slow() bool { return q.failed() != 0 }

// Lost reports whether the subscriber is Slow through no fault of its own: the log has lost messages, or is another one.
func (q *queue) Lost() bool { return q.failed() == logLost }

func (q *queue) failed() failure {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.failure
}

func (q *queue) stop(why failure) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.failure, q.messages = cmp.Or(q.failure, why), nil
}

func (q *queue) clear() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.messages = nil
}

func (q *queue) oldest() (seq uint64, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.messages) == 0 {
		return 0, false
	}
	return q.messages[0].seq, true
}
