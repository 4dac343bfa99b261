package portable

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
)

// Dial is relay.Dial, for a backend's addresses.
func (c *Conn) Dial(ctx context.Context, backends []netip.AddrPort) (_ *Conn, first error) {
	for _, backend := range backends {
		leg, err := c.dial(ctx, backend)
		if err == nil {
			return leg, nil
		}
		first = cmp.Or(first, err)
	}
	return nil, first
}

func (c *Conn) dial(ctx context.Context, backend netip.AddrPort) (*Conn, error) {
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
