package layertest

import (
	"io"
	"net"
)

// A Client is the client's end of a connection, and the test's controls.
// Its writes never block.
type Client struct {
	end
	closed bool
}

// NewClient returns a connection that belongs to no listener, and so cannot be
// handed off. Server returns its other end.
func NewClient() *Client { return &Client{end: end{wire: newWire()}} }

// Server returns the server's current end.
func (c *Client) Server() (server *Conn) {
	c.change(func() { server = c.server })
	return server
}

// Move asks the server to hand the connection off.
func (c *Client) Move() { c.change(func() { c.server.ask() }) }

// MoveAt asks for a move whenever the server has read exactly so many of the
// bytes that the client sends from now on.
func (c *Client) MoveAt(chosen func(offset int) bool) {
	c.change(func() {
		start := c.up.read + len(c.up.data)
		c.moveAt = func(offset int) bool { return offset > start && chosen(offset-start) }
	})
}

// Moves counts the server's calls of Handoff.
func (c *Client) Moves() (n int) {
	c.change(func() { n = c.moves })
	return n
}

// Offsets returns how many bytes the client has sent, and how many it has read.
func (c *Client) Offsets() (sent, read int) {
	c.change(func() { sent, read = c.up.read+len(c.up.data), c.down.read })
	return sent, read
}

// SetWindow lets the server write n more bytes before it blocks.
func (c *Client) SetWindow(n int) { c.change(func() { c.window = n }) }

// AwaitBlockedWrite waits until the server has filled the window and has more to write.
func (c *Client) AwaitBlockedWrite() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.await(&c.readDeadline, func() bool { return c.server.blocked })
}

func (c *Client) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.await(&c.readDeadline, func() bool { return len(c.down.data) > 0 || c.down.ended || c.closed })
	switch {
	case err != nil:
		return 0, err
	case c.closed:
		return 0, net.ErrClosed
	case len(c.down.data) == 0:
		return 0, io.EOF
	}
	return c.down.readInto(p), nil
}

func (c *Client) Write(p []byte) (int, error) {
	c.change(func() { c.up.data = append(c.up.data, p...) })
	return len(p), nil
}

// CloseWrite sends a FIN.
func (c *Client) CloseWrite() error {
	c.change(func() { c.up.ended = true })
	return nil
}

func (c *Client) Close() error {
	c.change(func() { c.up.ended, c.closed = true, true })
	return nil
}
