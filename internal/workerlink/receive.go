package workerlink

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/delay"
	"github.com/tidewater/relay/internal/scratch"
)

// maxEarlyDescriptors bounds the descriptors that wait for their messages.
const maxEarlyDescriptors = 4 * maxRights

// ErrMalformed is wrapped by the error for input that breaks the protocol.
var ErrMalformed = errors.New("workerlink: malformed input")

// Receive returns the next message and its descriptor, or NoFD. The caller
// owns the descriptor. The error is io.EOF if the peer closed the link. After
// any error, the caller may send a last message and must call Close.
// A frame is an error: see Next.
func (l *Link) Receive() (m *Message, fd int, err error) { return l.Next(nil) }

// Next is Receive, but returns no message for any part of a handoff, whichever form that came in. It puts that in b, whose
// Entries it uses again. The caller owns their descriptors. There are no entries if only legs have come.
func (l *Link) Next(b *Batch) (m *Message, fd int, err error) {
	l.receiving.Lock()
	defer l.receiving.Unlock()
	if b != nil {
		clear(b.Entries)
		*b = Batch{Entries: b.Entries[:0]}
	}
	delay.Maybe()
	m, fd, err = l.next(b)
	if err == nil {
		err = l.payForLegs()
	}
	if failure := l.failure(); errors.Is(failure, net.ErrClosed) || err != nil && l.hungUp.Load() {
		err = failure
	}
	if err == nil {
		return m, fd, nil
	}
	if fd != NoFD {
		CloseDescriptor(fd)
	}
	if b != nil {
		closeAll(Descriptors(b.Entries...))
		b.Entries = nil
	}
	return nil, NoFD, err
}

// next pays for a buffer, which the peer may take as long as it likes to fill.
func (l *Link) next(b *Batch) (*Message, int, error) {
	size, flat, err := decodeSize(l.frames, b != nil)
	if err != nil {
		return nil, NoFD, err
	}
	buffer := Tab{Of: l.allowance}
	defer buffer.Set(0, 0) //nolint:errcheck // less never fails
	if err := buffer.Set(0, size); err != nil {
		return nil, NoFD, err
	}
	body, err := take(l.frames, size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, NoFD, err
	}
	if len(body) > l.frames.Size() {
		defer scratch.Put(body)
	}
	if flat {
		return nil, NoFD, l.decodeFrame(body, b)
	}
	return l.decodeMessage(body, b)
}

func (l *Link) decodeFrame(body []byte, b *Batch) error {
	r := frameReader{rest: body}
	for r.head(b); r.err == nil && r.left > 0; {
		e, leg := r.entry(b.Step)
		if r.err == nil && e.HasFD {
			e.FD, r.err = l.rights.oldest()
		}
		if r.err == nil {
			r.err = l.joiner.add(b, e, leg)
		}
	}
	if r.err == nil {
		l.flat.Store(true)
		l.expectAnswers(b)
	}
	return r.err
}

func (l *Link) decodeMessage(body []byte, b *Batch) (m *Message, fd int, err error) {
	m, fd = new(Message), NoFD
	switch err = proto.Unmarshal(body, m); {
	case err != nil:
		err = fmt.Errorf("%w: %w", ErrMalformed, err)
	case m.GetBody() == nil:
		err = fmt.Errorf("%w: a message of no known type", ErrMalformed)
	case carriesDescriptor(m):
		fd, err = l.rights.oldest()
	}
	if m.GetHello().GetBatches() {
		l.flat.Store(true)
	}
	if err != nil || b == nil {
		return m, fd, err
	}
	if joined, err := l.joiner.Join(b, m, fd); joined {
		return nil, NoFD, err
	}
	return m, fd, nil
}

// payForLegs moves descriptors from the tab of those that await their messages to that of those that await their group.
func (l *Link) payForLegs() error {
	size := 0
	for i := range l.joiner.Legs {
		size += l.joiner.Legs[i].size()
	}
	_ = l.rights.tab.Set(len(l.rights.fds), 0) // less never fails
	return l.legs.Set(len(l.joiner.Legs), size)
}

// Buffered reports whether a whole message or frame is waiting, so that Receive and Next would not block.
func (l *Link) Buffered() bool {
	l.receiving.Lock()
	defer l.receiving.Unlock()
	body := l.frames.Buffered() - headerSize
	if body < 0 {
		return false
	}
	header, _ := l.frames.Peek(headerSize)
	return uint32(body) >= order.Uint32(header)&^flatBit
}

func decodeSize(r *bufio.Reader, mayBeFlat bool) (_ int, flat bool, _ error) {
	header, err := take(r, headerSize)
	if err != nil {
		return 0, false, err
	}
	size := order.Uint32(header)
	if flat = mayBeFlat && size&flatBit != 0; flat {
		size &^= flatBit
	}
	if size > MaxMessage {
		return 0, false, fmt.Errorf("%w: a message of %d bytes, and the limit is %d", ErrMalformed, size, MaxMessage)
	}
	return int(size), flat, nil
}

// take returns the next n bytes, which are valid until r is read again. More than r holds are in a borrowed buffer.
func take(r *bufio.Reader, n int) ([]byte, error) {
	if n > r.Size() {
		p := scratch.Get(n)[:n]
		_, err := io.ReadFull(r, p)
		return p, err
	}
	p, err := r.Peek(n)
	if errors.Is(err, io.EOF) && len(p) > 0 {
		err = io.ErrUnexpectedEOF
	}
	_, _ = r.Discard(len(p))
	return p, err
}

// A rightsReader reads a Unix stream, and sets its descriptors aside in order.
type rightsReader struct {
	conn    *net.UnixConn
	control []byte
	fds     []int
	tab     Tab
}

func (r *rightsReader) Read(p []byte) (int, error) {
	n, controlSize, flags, _, err := r.conn.ReadMsgUnix(p, r.control)
	if errors.Is(err, io.EOF) {
		return 0, io.EOF
	}
	if err != nil {
		return 0, err
	}
	if err := r.add(controlSize, flags); err != nil {
		return 0, err
	}
	return n, nil
}

// oldest takes the descriptor of the message or the entry that has just been read.
func (r *rightsReader) oldest() (fd int, _ error) {
	if len(r.fds) == 0 {
		return NoFD, fmt.Errorf("%w: a message came without a descriptor", ErrMalformed)
	}
	fd, r.fds = r.fds[0], r.fds[1:]
	return fd, nil
}

// add sets aside the descriptors that are in control.
func (r *rightsReader) add(controlSize, flags int) (err error) {
	if r.fds, err = appendRights(r.fds, r.control[:controlSize], flags); err == nil && len(r.fds) > maxEarlyDescriptors {
		err = fmt.Errorf("%w: %d descriptors without messages", ErrMalformed, len(r.fds))
	}
	return cmp.Or(err, r.tab.Set(len(r.fds), 0))
}
