package portable

import (
	"context"
	"net"
	"net/netip"
	"slices"
)

// Dial is relay.Dial, for one address.
func (c *Conn) Dial(ctx context.Context, backend netip.AddrPort) (*Conn, error) {
	dialed, err := new(net.Dialer).DialContext(ctx, "tcp", backend.String())
	if err != nil {
		return nil, err
	}
	leg := &Conn{tcp: dialed.(*net.TCPConn)}
	leg.consumed.L = &leg.mu
	leg.forget = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.legs = slices.DeleteFunc(c.legs, func(other *Conn) bool { return other == leg })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		_ = dialed.Close()
		return nil, net.ErrClosed
	}
	c.legs = append(c.legs, leg)
	return leg, nil
}

// Legs is relay.Legs.
func (c *Conn) Legs() []*Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.legs)
}

func (c *Conn) closeLegs() {
	for _, leg := range c.Legs() {
		_ = leg.Close()
	}
}
