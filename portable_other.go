//go:build !unix

package relay

// awaitInput lets go of mu while it reads.
func (c *portableConn) awaitInput(p []byte) int {
	c.mu.Unlock()
	n, err := c.tcp.Read(p)
	c.mu.Lock()
	c.readErr = err
	return n
}

// takeInput finds nothing, since a socket here has no read that does not wait.
func (c *portableConn) takeInput([]byte) int { return 0 }
