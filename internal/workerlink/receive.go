package workerlink

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/internal/scratch"
)

// maxEarlyDescriptors bounds the descriptors that wait for their messages.
const maxEarlyDescriptors = 4 * maxRights

// ErrMalformed is wrapped by the error for input that breaks the protocol.
var ErrMalformed = errors.New("workerlink: malformed input")

// Receive returns the next message and its descriptor, or NoFD. The caller
// owns the descriptor. The error is io.EOF if the peer closed the link. After
// any error, the caller may send a last message and must call Close.
func (l *Link) Receive() (m *Message, fd int, err error) {
	l.receiving.Lock()
	defer l.receiving.Unlock()
	m, err = l.next()
	closedHere := errors.Is(l.failure(), net.ErrClosed)
	switch {
	case closedHere || err != nil && l.hungUp.Load():
		return nil, NoFD, l.failure()
	case err != nil:
		return nil, NoFD, err
	case !carriesDescriptor(m):
		return m, NoFD, nil
	case len(l.rights.fds) == 0:
		return nil, NoFD, fmt.Errorf("%w: %T came without a descriptor", ErrMalformed, m.GetBody())
	}
	fd, l.rights.fds = l.rights.fds[0], l.rights.fds[1:]
	return m, fd, l.rights.tab.Set(len(l.rights.fds), 0)
}

// next pays for a message's buffer, which the peer may take as long as it likes to fill.
func (l *Link) next() (*Message, error) {
	size, err := decodeSize(l.frames)
	if err != nil {
		return nil, err
	}
	buffer := Tab{Of: l.allowance}
	defer buffer.Set(0, 0) //nolint:errcheck // less never fails
	if err := buffer.Set(0, size); err != nil {
		return nil, err
	}
	return decodeBody(l.frames, size)
}

// Buffered reports whether a whole message is waiting, so that Receive would not block.
func (l *Link) Buffered() bool {
	l.receiving.Lock()
	defer l.receiving.Unlock()
	body := l.frames.Buffered() - headerSize
	if body < 0 {
		return false
	}
	header, _ := l.frames.Peek(headerSize)
	return uint32(body) >= binary.BigEndian.Uint32(header)
}

func decodeSize(r *bufio.Reader) (int, error) {
	header, err := take(r, headerSize)
	if err != nil {
		return 0, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > MaxMessage {
		return 0, fmt.Errorf("%w: a message of %d bytes, and the limit is %d", ErrMalformed, size, MaxMessage)
	}
	return int(size), nil
}

func decodeBody(r *bufio.Reader, size int) (*Message, error) {
	body, err := take(r, size)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, err
	}
	if len(body) > r.Size() {
		defer scratch.Put(body)
	}
	m := new(Message)
	if err := proto.Unmarshal(body, m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if m.GetBody() == nil {
		return nil, fmt.Errorf("%w: a message of no known type", ErrMalformed)
	}
	return m, nil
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

// add sets aside the descriptors that are in control.
func (r *rightsReader) add(controlSize, flags int) (err error) {
	if r.fds, err = appendRights(r.fds, r.control[:controlSize], flags); err == nil && len(r.fds) > maxEarlyDescriptors {
		err = fmt.Errorf("%w: %d descriptors without messages", ErrMalformed, len(r.fds))
	}
	return cmp.Or(err, r.tab.Set(len(r.fds), 0))
}
