package workerlink

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/tidewater/relay/internal/delay"
)

const (
	maxQueuedBytes       = 256 << 20
	maxQueuedDescriptors = 8192
	// maxSpareBytes is the largest buffer that is kept for the next queue.
	maxSpareBytes = 64 << 10
)

var errQueueFull = errors.New("workerlink: the peer is not reading, and the send queue is full")

// Send queues m, and never blocks. fd is m's descriptor, or NoFD; the caller
// keeps it. Any error also ends the link, because a peer that has missed one
// message can trust none that follow.
func (l *Link) Send(m *Message, fd int) error {
	if fd != NoFD {
		var err error
		if fd, err = Duplicate(fd); err != nil {
			l.fail(err)
			return err
		}
	}
	return l.Give(m, fd)
}

// Give is Send for a descriptor that the link is to close, on failure too.
func (l *Link) Give(m *Message, fd int) error {
	err := l.post(m, fd, true)
	if err != nil && fd != NoFD {
		CloseDescriptor(fd)
	}
	return err
}

// Show is Send for a descriptor that stays open until the peer answers or the
// link is closed. It works in a process that has no descriptor to spare, and
// sends them one at a time, for a peer that has only one.
func (l *Link) Show(m *Message, fd int) error { return l.post(m, fd, false) }

// SendFirst sends m on a connection that has no Link yet, and returns when the
// kernel has it. It too needs no spare descriptor.
func SendFirst(c *net.UnixConn, m *Message, fd int) error {
	var b queue
	if err := b.add(m, fd, false); err != nil {
		return err
	}
	return writeWithRights(c, b.bytes, b.fds)
}

func (l *Link) post(m *Message, fd int, given bool) error {
	err := l.enqueue(m, fd, given)
	if err != nil {
		l.failOnce(err)
	}
	return err
}

// failOnce lets a link that is closing send what it has.
func (l *Link) failOnce(cause error) {
	if l.failure() == nil {
		l.fail(cause)
	}
}

func (l *Link) enqueue(m *Message, fd int, given bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.checkRoomLocked(); err != nil {
		return err
	}
	if l.corks == 0 {
		defer l.wakeWriter()
	}
	return l.queue.add(m, fd, given)
}

func (l *Link) checkRoomLocked() error {
	l.queue.tab.Of = l.allowance
	if l.err == nil && (len(l.queue.bytes) > maxQueuedBytes || len(l.queue.fds) >= maxQueuedDescriptors) {
		return errQueueFull
	}
	return l.err
}

// Cork holds messages back until Uncork, so that they wake the peer once. That
// costs more than any one message does. Whichever Uncork comes first sends them.
func (l *Link) Cork() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.corks++
}

// Uncork undoes one Cork.
func (l *Link) Uncork() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.corks--; len(l.queue.bytes) > 0 {
		l.wakeWriter()
	}
}

// write sends whatever has been queued while it was sending the last queue.
func (l *Link) write() {
	defer close(l.stopped)
	defer l.hangUp()
	var b queue
	for range l.wake {
		if l.mu.Lock(); !l.queue.endsInFrame { // which is whole, and has frozen clients waiting
			l.mu.Unlock()
			runtime.Gosched() // whoever else is about to send joins in
			l.mu.Lock()
		}
		b, l.queue = l.queue, b
		last := l.err != nil
		l.mu.Unlock()

		delay.Maybe()
		if err := l.writeQueue(&b); err != nil {
			l.fail(fmt.Errorf("workerlink: send: %w", err))
		}
		delay.Maybe()
		b.reset()
		if last {
			return
		}
	}
}

func (l *Link) writeQueue(b *queue) error {
	start, most := 0, maxRights
	if len(b.given) < len(b.fds) {
		most = 1 // some are only shown
	}
	for i := 0; start < len(b.bytes); i += most {
		end, fds := len(b.bytes), b.fds[i:]
		if len(fds) > most {
			end, fds = b.offsets[i+most], fds[:most]
		}
		if err := writeWithRights(l.conn, b.bytes[start:end], fds); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func writeWithRights(c *net.UnixConn, p []byte, fds []int) error {
	var rights []byte
	if len(fds) > 0 {
		rights = encodeRights(fds)
	}
	n, _, err := c.WriteMsgUnix(p, rights, nil)
	// The kernel limits the descriptors that one user has in transit, over all links.
	for errors.Is(err, syscall.ETOOMANYREFS) {
		time.Sleep(time.Millisecond)
		n, _, err = c.WriteMsgUnix(p, rights, nil)
	}
	if err == nil && n < len(p) {
		_, err = c.Write(p[n:])
	}
	return err
}
