package hold

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

// A backendConn carries one call at a time.
type backendConn struct {
	net.Conn
	tcp     *net.TCPConn // beneath any TLS
	limited io.LimitedReader
	in      *bufio.Reader // of limited
	idled   chan error    // what ended its wait in the pool
	expires time.Time
}

// A pool keeps the connections for calls. net/http's would close one whose answer has overtaken its request.
type pool struct {
	mu   sync.Mutex
	idle []*backendConn // the newest last
}

// take returns an idle connection, or nil. It looks at the time, since after a pause the wait of one may not have ended yet.
func (p *pool) take() *backendConn {
	for c := p.pop(); c != nil; c = p.pop() {
		_ = c.SetReadDeadline(time.Unix(1, 0))
		if errors.Is(<-c.idled, os.ErrDeadlineExceeded) && time.Now().Before(c.expires) && c.SetReadDeadline(time.Time{}) == nil {
			return c
		}
		_ = c.tcp.Close()
	}
	return nil
}

func (p *Proxy) connect(ctx context.Context) (*backendConn, error) {
	dial := dialBackend
	if p.Backend.Scheme == "https" {
		dial = p.dialTLS
	}
	conn, err := dial(ctx, "tcp", net.JoinHostPort(p.Backend.Hostname(), cmp.Or(p.Backend.Port(), p.Backend.Scheme)))
	if err != nil {
		return nil, err
	}
	c := &backendConn{Conn: conn, limited: io.LimitedReader{R: conn}, idled: make(chan error, 1)}
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	c.tcp, c.in = conn.(*net.TCPConn), bufio.NewReader(&c.limited)
	return c, nil
}

// keep has c wait for another call, until idleTimeout, or until the backend closes it or speaks unasked.
func (p *pool) keep(c *backendConn) {
	c.expires = time.Now().Add(idleTimeout)
	_ = c.SetReadDeadline(c.expires)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	go func() {
		_, err := c.in.Peek(1)
		if p.remove(c) {
			_ = c.tcp.Close()
		}
		c.idled <- err
	}()
}

func (p *pool) pop() (c *backendConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle); n > 0 {
		c = p.idle[n-1]
		p.idle = slices.Delete(p.idle, n-1, n)
	}
	return c
}

func (p *pool) remove(c *backendConn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.idle, c)
	if i >= 0 {
		p.idle = slices.Delete(p.idle, i, i+1)
	}
	return i >= 0
}
