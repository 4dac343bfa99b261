//go:build linux

package relay

import (
	"container/list"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/workerlink"
)

// A socket is a connection for as long as this worker holds its descriptor.
// It is in one of these states:
//
//	waiting   in the listener's queue, for Accept, or briefly for a Yield (stay.go)
//	served    by a conn; each Accept makes a new one, and Handoff spends it
//	closing   the application is done, and the FIN exchange is not (close.go)
//	suspended lent to the agent, or offered by it, until a verdict (yield.go)
//	gone      the descriptor is closed, or about to be
//
// Every system call on the descriptor is made under mu and cannot block, so
// whoever holds mu may lend the socket, and knows that nothing is in progress.
// Methods without a note to the contrary are called with mu held.
type socket struct {
	listener        *listener
	cookie          uint64
	client, service netip.AddrPort
	fd              int
	file            *os.File // puts fd in the runtime's poller, once somebody has to wait
	raw             syscall.RawConn

	place *list.Element // in the listener's queue, and under its lock

	mu      sync.Mutex
	in, out direction
	vacated sync.Cond // a waiter has left one of them
	conn    *conn     // set while served
	gone    bool

	// What travels.
	resumed     bool
	writeClosed bool
	touched     bool // an application has had its descriptor
	closed      bool
	ahead       bool // the next Read would have waited for a Write that a move took over (backlog.go)
	state       []byte
	unread      []byte
	unflushed   []byte
	patience    time.Duration // zero unless a move has left unflushed (backlog.go)
	ownLinger   *unix.Linger  // the application's SO_LINGER, while unflushed overrides it

	// The latest handoff.
	handoff   uint64
	epoch     uint32
	asked     bool // its Yield awaits an answer
	unhurried bool // and no drain waits for that
	suspended bool
	checking  bool // its Adopt awaits an answer
	ticket    []byte
	pinned    string      // why it does not move, until a while after its Close
	awaiting  *time.Timer // keeps it out of the queue, for a Yield that is expected

	// For parked conns.
	failure   error // why it cannot be watched
	watched   bool  // by the listener's poller
	hasInput  bool  // perhaps
	irregular bool  // its stream has an end, an error or an urgent byte

	// Input and output in progress.
	flushing  bool // flushInBackground is running
	lingering bool // linger is running
	finSent   bool
	reading   readCall
	writing   []byte        // what is left of the current Write
	flushedAt time.Duration // when the backlog that a move has left last shrank, since epoch
	broken    error         // why output was lost
}

// newSocket takes over fd, which is non-blocking.
func newSocket(l *listener, fd int, cookie uint64, client, service netip.AddrPort) *socket {
	s := &socket{listener: l, cookie: cookie, client: client, service: service, fd: fd}
	s.vacated.L = &s.mu
	s.in.init(s, syscall.RawConn.Read, (*os.File).SetReadDeadline)
	s.out.init(s, syscall.RawConn.Write, (*os.File).SetWriteDeadline)
	return s
}

// prepareToWait uses os.NewFile, which unlike net.FileConn neither duplicates fd nor overwrites its options.
func (s *socket) prepareToWait() {
	if s.file == nil {
		s.file = os.NewFile(uintptr(s.fd), "tcp")
		s.raw, _ = s.file.SyscallConn() // fails only for a nil file
	}
}

// stopWaiting takes the socket out of the runtime's poller, which would wake a thread
// for every packet though nobody waits. Only closing the file does that.
func (s *socket) stopWaiting() {
	if s.file == nil || !s.in.idle() || !s.out.idle() {
		return
	}
	if fd, err := workerlink.Duplicate(s.fd); err == nil {
		_ = s.file.Close()
		s.fd, s.file, s.raw, s.in.armed, s.out.armed = fd, nil, nil, never, never
	}
}

// closeDescriptor is for a socket that is gone, and needs no lock.
func (s *socket) closeDescriptor() {
	s.listener.poller.forget(s)
	if s.file != nil {
		_ = s.file.Close()
	} else {
		workerlink.CloseDescriptor(s.fd)
	}
}

// usable reports whether the descriptor may be touched.
func (s *socket) usable() bool { return !s.suspended && !s.gone }

func (s *socket) waiting() bool { return s.usable() && s.conn == nil && !s.closed }

// claim starts serving the socket, or returns nil if it has been taken away
// since it left the queue. It takes mu.
func (s *socket) claim() *conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.waiting() {
		return nil
	}
	s.conn = &conn{socket: s, state: s.state, resumed: s.resumed}
	s.state, s.resumed = nil, true
	s.updateCopy()
	return s.conn
}

// proceed starts whatever the socket's state calls for.
func (s *socket) proceed() {
	if s.owesOutput() && !s.flushing {
		s.flushing = true
		go s.flushInBackground()
	}
	if s.usable() && s.closed && !s.lingering {
		s.lingering = true
		go s.linger()
	}
}

// interrupt makes every goroutine that waits for the socket look at it again.
func (s *socket) interrupt() {
	s.in.interrupt()
	s.out.interrupt()
	s.wake()
}

// drop ends the socket's time here. The caller must call dispose next.
func (s *socket) drop() {
	s.dismiss()
	s.gone, s.asked, s.checking = true, false, false
	s.updateCopy()
	s.interrupt()
	s.listener.remove(s)
}

// dispose closes the descriptor, and then calls report, if any. It is called
// without mu, because it waits for the goroutines that drop has interrupted.
func (s *socket) dispose(report func()) {
	s.closeDescriptor()
	s.listener.spares.refill()
	socketsInProcess.Add(-1)
	if report != nil {
		report()
	}
	s.listener.descriptorClosed()
}
