package workerlink

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/scratch"
)

const (
	maxQueuedBytes       = 256 << 20
	maxQueuedDescriptors = 8192
	// maxSpareBytes is the largest buffer that is kept for the next batch.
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
	var b batch
	if err := b.add(m, fd, false); err != nil {
		return err
	}
	return writeWithRights(c, b.bytes, b.fds)
}

func (l *Link) post(m *Message, fd int, given bool) error {
	err := l.enqueue(m, fd, given)
	if err != nil && l.failure() == nil {
		l.fail(err)
	}
	return err
}

func (l *Link) enqueue(m *Message, fd int, given bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return l.err
	}
	if len(l.queue.bytes) > maxQueuedBytes || len(l.queue.fds) >= maxQueuedDescriptors {
		return errQueueFull
	}
	if l.corks == 0 {
		defer l.wakeWriter()
	}
	l.queue.tab.Of = l.allowance
	if err := l.queue.payFor(m, given && fd != NoFD); err != nil {
		return err
	}
	return l.queue.add(m, fd, given)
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

// write sends whatever has been queued while it was sending the last batch.
func (l *Link) write() {
	defer close(l.stopped)
	defer l.hangUp()
	var b batch
	for range l.wake {
		runtime.Gosched() // whoever else is about to answer joins this batch
		l.mu.Lock()
		b, l.queue = l.queue, b
		last := l.err != nil
		l.mu.Unlock()

		if err := l.writeBatch(&b); err != nil {
			l.fail(fmt.Errorf("workerlink: send: %w", err))
		}
		b.reset()
		if last {
			return
		}
	}
}

func (l *Link) writeBatch(b *batch) error {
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

// A batch is a run of framed messages, and their descriptors.
type batch struct {
	bytes   []byte
	fds     []int
	given   []int // those that it must close
	offsets []int // where the message of each descriptor starts
	tab     Tab
}

// payFor comes before add.
func (b *batch) payFor(m *Message, withDescriptor bool) error {
	if b.tab.Of == nil {
		return nil
	}
	descriptors := len(b.given)
	if withDescriptor {
		descriptors++
	}
	return b.tab.Set(descriptors, len(b.bytes)+proto.Size(m))
}

func (b *batch) add(m *Message, fd int, given bool) error {
	if m.GetBody() == nil || carriesDescriptor(m) != (fd != NoFD) {
		return fmt.Errorf("workerlink: cannot send %T with descriptor %d", m.GetBody(), fd)
	}
	size := proto.Size(m)
	if size > MaxMessage {
		return fmt.Errorf("workerlink: cannot send %d bytes: the limit is %d", size, MaxMessage)
	}
	if need := len(b.bytes) + headerSize + size; need > max(cap(b.bytes), maxSpareBytes) {
		small := b.bytes
		b.bytes = append(scratch.Get(need), small...)
		scratch.Put(small)
	}
	framed := binary.BigEndian.AppendUint32(b.bytes, uint32(size))
	framed, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(framed, m)
	if err != nil {
		return fmt.Errorf("workerlink: encode %T: %w", m.GetBody(), err)
	}
	if fd != NoFD {
		b.fds, b.offsets = append(b.fds, fd), append(b.offsets, len(b.bytes))
	}
	if fd != NoFD && given {
		b.given = append(b.given, fd)
	}
	b.bytes = framed
	return nil
}

func (b *batch) reset() {
	closeAll(b.given)
	_ = b.tab.Set(0, 0)
	b.bytes, b.fds, b.given, b.offsets = b.bytes[:0], b.fds[:0], b.given[:0], b.offsets[:0]
	if cap(b.bytes) > maxSpareBytes {
		scratch.Put(b.bytes)
		b.bytes = nil
	}
}
