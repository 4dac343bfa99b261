package agenttest

import (
	"io"
	"net"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// A link is the agent's end of an [host.Link].
type link struct {
	worker *Worker
	joiner workerlink.Joiner

	mu      sync.Mutex
	changed sync.Cond
	queue   []delivery // for the agent
	closed  bool
}

type delivery struct {
	message *workerlink.Message
	fd      int
}

func newLink(w *Worker) *link {
	l := &link{worker: w}
	l.changed.L = &l.mu
	return l
}

// tell sends the agent a message, with a copy of fd.
func (l *link) tell(m *workerlink.Message, fd int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.queue = append(l.queue, delivery{m, l.worker.kernel.dup(fd)})
		l.changed.Signal()
	}
}

func (l *link) Receive() (*workerlink.Message, int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return nil, workerlink.NoFD, io.EOF
	}
	next := l.queue[0]
	l.queue = l.queue[1:]
	return next.message, next.fd, nil
}

func (l *link) Next(b *workerlink.Batch) (*workerlink.Message, int, error) {
	b.Entries = nil
	m, fd, err := l.Receive()
	if joined, err := l.joiner.Join(b, m, fd); joined {
		return nil, workerlink.NoFD, err
	}
	return m, fd, err
}

func (l *link) SendBatch(b *workerlink.Batch) error {
	for m, fd := range b.Messages() {
		if err := l.Send(m, fd); err != nil {
			return err
		}
	}
	return nil
}

func (l *link) Buffered() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.queue) > 0
}

func (l *link) Send(m *workerlink.Message, fd int) error {
	l.mu.Lock()
	closed := l.closed
	l.mu.Unlock()
	if closed {
		return net.ErrClosed
	}
	l.worker.hear(m, l.worker.kernel.dup(fd))
	return nil
}

func (l *link) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, lost := range l.queue {
		if lost.fd != workerlink.NoFD {
			l.worker.kernel.Close(lost.fd)
		}
	}
	l.queue, l.closed = nil, true
	l.changed.Broadcast()
	return nil
}

func (*link) SetReadDeadline(time.Time) error { return nil }
func (*link) Cork()                           {}
func (*link) Share(*workerlink.Allowance)     {}
func (*link) Uncork()                         {}

// A listener is an [host.Workers] to which one worker comes.
type listener struct {
	links chan *link
	close func()
}

func newListener(l *link) listener {
	links := make(chan *link, 1)
	links <- l
	return listener{links, sync.OnceFunc(func() { close(links) })}
}

func (ln listener) Accept() (_ host.Link, pid int, uid uint32, _ error) {
	if l, ok := <-ln.links; ok {
		return l, 1, 0, nil
	}
	return nil, 0, 0, net.ErrClosed
}

func (ln listener) Close() error { ln.close(); return nil }
