package relay

import (
	"context"
	"fmt"
	"net"
	"net/netip"
)

// Dial opens a TCP connection to a backend, at "host:port", that moves with client.
// That is a leg. Neither the client nor the backend notices a move.
//
// The client's Handoff takes its legs along, each with its own unread input, backlog
// and half-close, and [Legs] returns them where it arrives. The client's Close closes them.
// A leg's Read returns ErrMoving when its client's does, and its Moving, Stay and Pin
// are its client's. Before Handoff, finish writing what was read from any of them, or put
// it back with Unread. A leg's own Handoff only sets its state, and is followed by its client's.
//
// Dial returns ErrMoving if the client is asked to move first: hand it off, and dial where
// it arrives. It waits even if the client is parked, and the leg is not parked until its own Park.
//
// A leg leaves from one of the fleet's egress addresses, and the agent must allow the backend.
// Dial waits while it could get such a leg later, and tries each of the backend's addresses.
// Only with no agent, no egress address or no free port does it leave from the host's own address.
// The client then cannot move until that leg has ended, and a drain says why.
//
// client may be wrapped in layers such as relaytls. A wrapper of your own needs
// a method NetConn() relay.Conn, which returns the connection beneath it.
func Dial(ctx context.Context, client Conn, backend string) (Conn, error) {
	base := baseOf(client)
	if base == nil {
		return nil, fmt.Errorf("relay: dial: %T is not a connection of Listen, and has no method NetConn that leads to one", client)
	}
	addrs, err := resolve(ctx, backend)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	leg, err := base.Dial(ctx, addrs)
	if err != nil {
		return nil, err
	}
	return leg, nil
}

// Legs returns the connections that [Dial] has made for client, here or before a
// move, in that order. It leaves out those that have been closed.
func Legs(client Conn) (legs []Conn) {
	if base := baseOf(client); base != nil {
		for _, leg := range base.Legs() {
			legs = append(legs, leg)
		}
	}
	return legs
}

// baseOf looks beneath every layer of c. It returns nil if one hides what it wraps.
func baseOf(c Conn) *baseConn {
	if upper, ok := c.(interface{ NetConn() Conn }); ok {
		return baseOf(upper.NetConn())
	}
	base, _ := c.(*baseConn)
	return base
}

// resolve returns at least one address, or an error.
func resolve(ctx context.Context, backend string) (addrs []netip.AddrPort, err error) {
	host, service, err := net.SplitHostPort(backend)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	if host == "" || port == 0 {
		return nil, &net.AddrError{Err: "a backend needs a host and a port", Addr: backend}
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}
