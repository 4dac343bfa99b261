//go:build !unix

package portable

// awaitInput lets go of mu while it reads.
func (c *Conn) awaitInput(p []byte) int {
	c.mu.Unlock()
	n, err := c.tcp.Read(p)
	c.mu.Lock()
	c.readErr = err
	return n
}

// takeInput finds nothing, since a socket here has no read that does not wait.
func (c *Conn) takeInput([]byte) int { return 0 }
