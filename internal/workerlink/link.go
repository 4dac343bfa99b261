package workerlink

import (
	"bufio"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/nolinger"
)

const (
	// Version is the version of the protocol that this package speaks.
	Version = 1
	// DefaultSocket is where an agent listens unless told otherwise.
	DefaultSocket = "/run/relay/agent.sock"
	// NoFD stands for the descriptor of a message that has none.
	NoFD = -1
	// MaxMessage is the size of the largest message, without its header.
	MaxMessage = 32 << 20
	// MaxLegs is how many legs a group may have.
	MaxLegs = 15

	headerSize = 4
	// maxRights is how many descriptors the kernel passes in one call.
	maxRights = 253
	readSize  = 64 << 10
	// closeGrace bounds how long Close waits for a peer that is not reading.
	closeGrace = 100 * time.Millisecond
)

// A Link is one end of the connection between a worker and its agent. It is
// safe for concurrent use.
type Link struct {
	conn    *net.UnixConn
	wake    chan struct{} // tells the writer to look at the queue
	stopped chan struct{} // closed when the writer has ended
	hungUp  atomic.Bool
	flat    atomic.Bool // the peer has shown that it knows frames

	maxGathering time.Duration

	allowance *Allowance

	mu        sync.Mutex
	queue     queue
	gathering gathering
	err       error // why the link takes no more messages
	corks     int

	receiving sync.Mutex
	rights    rightsReader
	frames    *bufio.Reader // reads from rights
	joiner    Joiner
	legs      Tab // the joiner's
}

// New takes over c. The link must be closed.
func New(c *net.UnixConn) *Link {
	l := &Link{
		conn:         c,
		maxGathering: maxGathering,
		wake:         make(chan struct{}, 1),
		stopped:      make(chan struct{}),
		rights:       rightsReader{conn: c, control: make([]byte, rightsSpace)},
	}
	l.frames = bufio.NewReaderSize(&l.rights, readSize)
	go l.write()
	return l
}

// Close sends what is queued, if the peer takes it promptly, and ends the
// link. It may be called more than once.
func (l *Link) Close() error {
	l.refuse(net.ErrClosed)
	_ = l.conn.SetWriteDeadline(time.Now().Add(closeGrace))
	<-l.stopped

	l.receiving.Lock()
	defer l.receiving.Unlock()
	closeAll(append(l.rights.fds, Descriptors(l.joiner.Legs...)...))
	l.rights.fds, l.joiner.Legs = nil, nil
	_ = l.legs.Set(0, 0)
	return l.rights.tab.Set(0, 0)
}

// fail ends the link at once. Receive reports the cause. It leaves closing to the
// writer, since the peer can make that slow.
func (l *Link) fail(cause error) {
	l.refuse(cause)
	_ = l.conn.SetWriteDeadline(time.Unix(1, 0))
}

// hangUp empties the socket before it closes it. Go leaves a close to whichever goroutine
// uses a descriptor last, and that one would wait for any unread descriptor that lingers.
func (l *Link) hangUp() {
	l.hungUp.Store(true)
	_ = l.conn.CloseRead() // the peer can send no more, and Receive returns
	l.receiving.Lock()
	defer l.receiving.Unlock()
	_ = l.conn.SetReadDeadline(time.Time{})
	var err error
	for unread := make([]byte, 4<<10); err == nil; {
		nolinger.Run(func() { _, err = l.conn.Read(unread) })
	}
	_ = l.conn.Close()
}

// refuse makes Send fail from now on, and the writer end once it has sent what is queued.
func (l *Link) refuse(cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err == nil {
		l.err = cause
	}
	l.wakeWriter()
}

func (l *Link) failure() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.err
}

func (l *Link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// carriesDescriptor reports whether m is marked "+fd" in the protocol.
func carriesDescriptor(m *Message) bool {
	switch m.GetBody().(type) {
	case *Message_Suspended, *Message_Yielded, *Message_Adopt, *Message_Leg:
		return true
	}
	return m.GetHello().GetListening() || m.GetDialed().GetLeg() != nil
}

func closeAll(fds []int) { nolinger.Close(fds...) }
