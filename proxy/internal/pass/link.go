package pass

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A Dial makes a connection to the backend.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// Linked makes dial fit for a Proxy's Transport.
func Linked(dial Dial) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		l := &link{Conn: conn, tcp: conn}
		if secure, ok := conn.(*tls.Conn); ok {
			l.tcp = secure.NetConn()
		}
		l.open, l.close = context.WithCancel(context.Background())
		return l, nil
	}
}

// A link is a connection to the backend. One that refuses an upload and closes makes the next write fail, and
// net/http would then drop the refusal unread. So that failure waits until the reading has ended.
type link struct {
	net.Conn
	tcp   net.Conn // beneath any TLS
	open  context.Context
	close context.CancelFunc
	begun atomic.Bool // some of this request has been written; until then, net/http may try again

	writing sync.Mutex
	failure error
}

func (l *link) Write(p []byte) (int, error) {
	l.writing.Lock()
	n, err := l.Conn.Write(p)
	l.failure = err
	l.writing.Unlock()
	if begun := l.begun.Swap(true); err != nil && (begun || n > 0) {
		<-l.open.Done()
	}
	return n, err
}

// Read does not take a reset for a clean end, though the kernel reports it only once, and may have to a write.
func (l *link) Read(p []byte) (int, error) {
	n, err := l.Conn.Read(p)
	if errors.Is(err, io.EOF) && !isConnected(l.tcp) { // so no write is blocked
		l.writing.Lock()
		defer l.writing.Unlock()
		if errors.Is(l.failure, syscall.ECONNRESET) {
			err = l.failure
		}
	}
	return n, err
}

func (l *link) Close() error {
	l.close()
	return l.Conn.Close()
}
