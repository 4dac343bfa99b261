package relayhttp

import (
	"net"
	"time"
)

// backlogLook is how often a request looks whether the backlog has gone.
const backlogLook = 20 * time.Millisecond

// awaitTurn holds a request back while a move has left some of the last response unsent. With no move that
// handler would still be writing, for up to WriteTimeout, and this request's own timeouts would not have begun.
// It fails as a Read does, so the connection can move meanwhile.
func (c *conn) awaitTurn() error {
	s := c.listener.server
	if s.ReadTimeout <= 0 && s.WriteTimeout <= 0 {
		return nil
	}
	for waited := time.Duration(0); s.WriteTimeout <= 0 || waited < s.WriteTimeout; waited += backlogLook {
		c.mu.Lock()
		begun, leaving := len(c.framing.head) > 0 || c.saved != nil, c.leaving
		c.mu.Unlock()
		if begun || c.inner.Backlog() == 0 {
			break
		} else if leaving {
			return net.ErrClosed
		} else if _, err := c.inner.Read(nil); err != nil {
			return err
		}
		time.Sleep(backlogLook)
	}
	return nil
}

// readInTurn is the Read of a request.
func (c *conn) readInTurn(p []byte) (int, error) {
	n, err := c.inner.Read(p)
	if n == 0 {
		return 0, err
	} else if err := c.awaitTurn(); err != nil {
		c.inner.Unread(p[:n])
		return 0, err
	}
	return n, nil
}
