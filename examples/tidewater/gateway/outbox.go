package gateway

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/fanout"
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
// it has. Replies go first, so they never wait behind a backlog.
type outbox struct {
	conn      relay.Conn
	topics    *fanout.Subscriber
	progress  chan struct{} // signalled when something has changed
	scheduled atomic.Bool   // it is in the flushers' queue

	mu      sync.Mutex
	replies []byte
	writing bool  // a goroutine is in drain
	stopped bool  // for a handoff
	closing bool  // end the stream once the replies are out
	err     error // why the client should stop serving
}

// reply queues a line. It does not join the flushers' queue, where it might
// wait for the fan-out of a hot topic.
func (o *outbox) reply(format string, args ...any) {
	o.replyAfter(func() {}, format, args...)
}

// replyAfter makes a change and queues a line, with nothing written in between.
func (o *outbox) replyAfter(change func(), format string, args ...any) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	o.replies = fmt.Appendf(o.replies, format, args...)
	if o.claim() {
		go o.drain()
	}
}

// flush writes what there is, unless another goroutine is doing so.
func (o *outbox) flush() {
	o.mu.Lock()
	if !o.closing && o.topics.Slow() {
		o.fail(errSlow)
	}
	claimed := o.claim()
	o.mu.Unlock()
	if claimed {
		o.drain()
	}
}

// claim reports whether the caller has become the writer, and must drain.
func (o *outbox) claim() bool {
	if o.writing || o.stopped {
		return false
	}
	o.writing = true
	return true
}

// drain writes until nothing is left. It blocks while the client is not
// reading, though never once the connection is moving.
func (o *outbox) drain() {
	buf := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buf)
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.stopped {
		*buf, o.replies = append((*buf)[:0], o.replies...), nil
		if !o.moving() {
			*buf = o.topics.Take(*buf, writeSize)
		}
		if len(*buf) == 0 {
			break
		}
		o.signal()
		o.mu.Unlock()
		_, err := o.conn.Write(*buf)
		o.mu.Lock()
		if err != nil {
			o.stopped = true
			o.fail(err)
		}
	}
	if o.closing && !o.stopped {
		o.mu.Unlock()
		_ = o.conn.CloseWrite() // if it fails, so does the client's Read
		o.mu.Lock()
	}
	o.writing = false
	o.signal()
}

// moving is when to leave a backlog behind: Write would take all of it.
func (o *outbox) moving() bool {
	select {
	case <-o.conn.Moving():
		return true
	default:
		return false
	}
}

// fail interrupts the client's goroutine, whether it is reading or waiting.
func (o *outbox) fail(err error) {
	if o.err == nil {
		o.err = err
		_ = o.conn.SetReadDeadline(time.Now())
		o.signal()
	}
}

func (o *outbox) signal() {
	select {
	case o.progress <- struct{}{}:
	default:
	}
}

// closeBy ends the stream after the queued replies, or fails it at deadline.
func (o *outbox) closeBy(deadline time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closing = true
	if !o.stopped {
		o.err = nil
		_ = o.conn.SetDeadline(deadline)
	}
	if o.claim() {
		go o.drain()
	}
}

// stop returns once nothing is writing, and nothing will but writeReplies.
func (o *outbox) stop() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.stopped = true; o.writing; {
		o.mu.Unlock()
		<-o.progress
		o.mu.Lock()
	}
}

// writeReplies empties a stopped outbox.
func (o *outbox) writeReplies() error {
	if len(o.replies) == 0 {
		return nil
	}
	_, err := o.conn.Write(o.replies)
	return err
}

func (o *outbox) failure() error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.err
}

func (o *outbox) hasRoom() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.replies) < maxReplies
}

func (o *outbox) idle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !o.writing
}
