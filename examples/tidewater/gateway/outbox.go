package gateway

import (
	"fmt"
	"sync"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
)

const (
	// writeSize is about the most that one Write carries, and so the most of a
	// backlog that has to travel when the connection moves.
	writeSize = 32 << 10
	// maxReplies is how many bytes of replies may wait before requests do.
	maxReplies = 64 << 10
)

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// An outbox writes one connection's replies and messages, as many at a time as
// it has, and never waits. Replies go first, so they never wait behind a backlog.
type outbox struct {
	conn relay.Conn

	mu      sync.Mutex
	topics  *fanout.Subscriber // nil once the outbox has stopped
	replies []byte
	watched bool // the client is waiting for messages to be written
	err     error
}

// reply queues a line, for the next flush.
func (o *outbox) reply(format string, args ...any) {
	o.replyAfter(func() {}, format, args...)
}

// replyLine is reply for a line that is ready.
func (o *outbox) replyLine(line []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.replies = append(o.replies, line...)
}

// replyAfter makes a change and queues a line, with nothing written in between.
func (o *outbox) replyAfter(change func(), format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	o.replies = fmt.Appendf(o.replies, format, args...)
}

// deliver is what the hub calls. It wakes the client only for what that must deal with itself.
func (o *outbox) deliver() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.write(); o.topics != nil && (o.watched || o.err != nil || o.topics.Slow()) {
		o.watched = false
		o.conn.Wake()
	}
}

// flush writes what the kernel has room for. The client is woken when there is more room.
func (o *outbox) flush() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.write()
	return o.err
}

func (o *outbox) write() {
	buf := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buf)
	for more := true; more && o.topics != nil && o.err == nil && o.conn.Backlog() == 0; more = len(*buf) >= writeSize {
		*buf = o.topics.Take(append((*buf)[:0], o.replies...), writeSize)
		if o.replies = o.replies[:0]; cap(o.replies) > idleBuffer {
			o.replies = nil
		}
		if len(*buf) > 0 {
			o.send(*buf)
		}
	}
}

// send drops what is for a client that has gone. Its last requests are still to be carried out.
func (o *outbox) send(lines []byte) {
	if _, err := o.conn.Write(lines); err != nil && !isReset(o.conn) {
		o.err = err
	}
}

// spill puts every message behind the replies, for stop to write.
func (o *outbox) spill() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.topics != nil {
		o.replies = o.topics.Take(o.replies, len(o.replies)+fanout.MaxBacklog)
	}
}

// watch has the client woken after the next delivery.
func (o *outbox) watch() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.watched = true
}

// stop writes the last replies, room or no room, and then nothing more.
func (o *outbox) stop() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err == nil && len(o.replies) > 0 {
		o.send(o.replies)
	}
	o.topics, o.replies = nil, nil
	return o.err
}

func (o *outbox) waitingReplies() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.replies)
}
