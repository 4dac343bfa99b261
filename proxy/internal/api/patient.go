package api

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
)

// writeTimeout is for each write. net/http's own would count the time that the log took, and so lose a true answer.
const writeTimeout = time.Minute

type patientListener struct{ net.Listener }

func (l patientListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &patientConn{Conn: conn}, nil
}

// A patientConn's limits do not count a pause of this process.
type patientConn struct {
	net.Conn
	silent atomic.Pointer[awake.Limit] // when a stop may close it; nil from the first byte of a request until its answer

	mu    sync.Mutex
	limit awake.Limit // for reading
}

func (c *patientConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.limit = (awake.Limit{}); time.Until(t) > 0 { // one in the past is an interruption
		c.limit = awake.After(time.Until(t))
	}
	return c.Conn.SetReadDeadline(t)
}

func (c *patientConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); n > 0 {
			c.silent.Store(nil)
			return n, err
		} else if !errors.Is(err, os.ErrDeadlineExceeded) || !c.extend() {
			return n, err
		}
	}
}

// extend reports whether there is time left.
func (c *patientConn) extend() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.limit.IsZero() && !c.limit.Passed() && c.Conn.SetReadDeadline(time.Now().Add(c.limit.Left())) == nil
}

func (c *patientConn) Write(p []byte) (int, error) {
	defer awake.AfterFunc(writeTimeout, func() { _ = c.Close() }).Stop()
	return c.Conn.Write(p)
}

// CloseWrite lets net/http keep a reset from overtaking a refusal.
func (c *patientConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }
