//go:build linux

package relay

import (
	"container/list"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

// A listener holds sockets from two sources: clients that it accepts
// (accept.go) and sockets that the agent offers (adopt.go). Both wait in one
// queue for the application.
type listener struct {
	config ListenConfig
	file   *os.File
	addr   *net.TCPAddr
	beacon *workerlink.Beacon // lit from Start until it is emptied

	poller   *poller
	pool     pool // runs checks of state, and wakes parked conns
	spares   spares
	copies   atomic.Pointer[copies]    // nil unless it is closed, and has had an agent
	recopied atomic.Pointer[time.Time] // when awaitCopies last finished making them again

	closeTurn sync.Mutex // held throughout Close, and taken before any other
	copyTurn  sync.Mutex // held while the copies are begun, and taken before a socket's
	closedAt  time.Time
	underway  []*socket // those that Accept had then yet to return, or to return again

	acceptTurn sync.Mutex // held from a client's accept until its report, and taken before a socket's mu

	firstAccept sync.Once
	stationary  atomic.Bool // the application has not opted in, so nothing moves

	vips atomic.Pointer[[]string] // nil until an agent has said

	unanswered atomic.Int32 // closes after Moving, since the last Handoff
	agentAway  atomic.Bool  // the last attempt to reach it failed
	everLinked atomic.Bool  // so this host has an agent
	attendants atomic.Int32 // calls that wait for what comes back after Accept has failed
	retiring   atomic.Int32 // calls of Retire in progress

	start   sync.Once
	deaf    chan struct{} // closed with the listening socket
	emptied chan struct{} // closed when it is deaf and its last socket has gone
	checks  atomic.Int32  // calls of check in progress

	mu       sync.Mutex // taken after a socket's, never before
	changed  sync.Cond  // the queue, stopping or closed
	sockets  map[uint64]*socket
	queue    list.List // of the sockets that wait for Accept
	open     int       // descriptors, the listening one too
	check    func(state []byte) error
	link     *workerlink.Link // nil while there is no agent
	draining chan struct{}    // made when asked for
	stopping bool             // it takes no more connections
	closed   bool             // Accept fails, once no connection can come back (stop.go)
}

func newListener(config ListenConfig, file *os.File, addr *net.TCPAddr, beacon *workerlink.Beacon, poller *poller) *listener {
	config.Logger = config.Logger.With("listener", addr.String())
	l := &listener{
		config:  config,
		file:    file,
		addr:    addr,
		beacon:  beacon,
		poller:  poller,
		deaf:    make(chan struct{}),
		emptied: make(chan struct{}),
		sockets: make(map[uint64]*socket),
		open:    1,
	}
	l.changed.L = &l.mu
	return l
}

// Start begins to take connections. It is put off until the first Accept so
// that layers can set CheckState, and is exported for package relaytest.
func (l *listener) Start() {
	l.start.Do(func() {
		if err := l.beacon.Light(); err != nil {
			l.config.Logger.Error("relay: the agent will not wait for this worker if it loses its link", "error", err)
		}
		go l.acceptClients()
		go l.keepLinked()
		go l.poller.run(l.lookup)
	})
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) CheckState(check func(state []byte) error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.check = check
}

func (l *listener) Draining() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.draining == nil {
		l.draining = make(chan struct{})
	}
	return l.draining
}

func (l *listener) announceDrain() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.draining != nil {
		close(l.draining)
		l.draining = nil
	}
}

// Accept is all that a server calls which knows nothing of ErrMoving, and would
// take it for the end of the connection.
func (l *listener) Accept() (net.Conn, error) {
	l.firstAccept.Do(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stationary.Store(l.check == nil && !l.closed)
	})
	return l.AcceptConn()
}

func (l *listener) AcceptConn() (Conn, error) {
	l.firstAccept.Do(func() {})
	l.Start()
	if c := l.claimNext(false); c != nil {
		return c, nil
	}
	if c := l.takeBack(); c != nil {
		return c, nil
	}
	return nil, l.closedError("accept")
}

func (l *listener) closedError(op string) error {
	return &net.OpError{Op: op, Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
}

func (l *listener) claimNext(evenIfClosed bool) *conn {
	for s := l.next(evenIfClosed); s != nil; s = l.next(evenIfClosed) {
		if c := s.claim(); c != nil {
			return c
		}
	}
	return nil
}

// next waits for the head of the queue. It returns nil if no more will come.
func (l *listener) next(evenIfClosed bool) *socket {
	l.mu.Lock()
	defer l.mu.Unlock()
	for (evenIfClosed || !l.closed) && l.open > 0 {
		if head := l.queue.Front(); head != nil {
			s := head.Value.(*socket)
			l.dequeueLocked(s)
			return s
		}
		l.changed.Wait()
	}
	return nil
}

func (l *listener) enqueue(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.place == nil {
		s.place = l.queue.PushBack(s)
		l.changed.Broadcast()
	}
	if l.closed {
		s.closeLater()
	}
}

func (l *listener) dequeueLocked(s *socket) {
	if s.place != nil {
		l.queue.Remove(s.place)
		s.place = nil
		l.changed.Broadcast()
	}
}

func (l *listener) dequeue(s *socket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dequeueLocked(s)
}
