// Package lobby bounds what callers cost before they have shown who they are.
//
// Each takes a seat when it is accepted. When the seats run out, one is hung up
// on: the oldest from the address that has the most. Refusing the newest would
// let a stranger keep members out merely by sitting still.
package lobby

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// Seats is enough for a large fleet to reconnect all at once.
	Seats = 512
	// reserved is how many seats are not held against an address from which a member has called.
	reserved = 16
)

var evicted atomic.Uint64

// Evicted returns how many callers this process has hung up on for want of seats.
func Evicted() uint64 { return evicted.Load() }

// A Lobby holds the callers of one or more listeners.
type Lobby struct {
	seats int

	mu      sync.Mutex
	guests  []*guest // oldest first
	sources map[netip.Addr]*source
}

type guest struct {
	conn   net.Conn
	from   *source
	cancel context.CancelFunc
}

type source struct {
	addr  netip.Addr
	seats int
	known bool // a member has called from it
}

func (s *source) greed() int {
	if s.known {
		return s.seats - reserved
	}
	return s.seats
}

// New returns a lobby with that many seats.
func New(seats int) *Lobby { return &Lobby{seats: seats, sources: map[netip.Addr]*source{}} }

// Listen seats whatever ln accepts, until [Lobby.Handshake] or [Lobby.Leave]. Closing it empties the lobby.
func (l *Lobby) Listen(ln net.Listener) net.Listener { return listener{ln, l} }

type listener struct {
	net.Listener
	lobby *Lobby
}

func (ln listener) Accept() (net.Conn, error) {
	conn, err := ln.Listener.Accept()
	if err == nil {
		ln.lobby.seat(conn)
		ln.lobby.trim(ln.lobby.seats)
	}
	return conn, err
}

func (ln listener) Close() error {
	defer ln.lobby.trim(0)
	return ln.Listener.Close()
}

func (l *Lobby) seat(conn net.Conn) {
	caller, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
	l.mu.Lock()
	defer l.mu.Unlock()
	from := l.sources[caller.Addr()]
	if from == nil {
		from = &source{addr: caller.Addr()}
		l.sources[from.addr] = from
	}
	from.seats++
	l.guests = append(l.guests, &guest{conn: conn, from: from, cancel: func() {}})
}

func (l *Lobby) trim(seats int) {
	for g := l.evict(seats); g != nil; g = l.evict(seats) {
		g.conn.Close()
		g.cancel()
		evicted.Add(1)
	}
}

// evict returns nil if the guests fit.
func (l *Lobby) evict(seats int) *guest {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) <= seats {
		return nil
	}
	worst := 0
	for i, g := range l.guests {
		if g.from.greed() > l.guests[worst].from.greed() {
			worst = i
		}
	}
	return l.remove(worst)
}

func (l *Lobby) remove(i int) *guest {
	g := l.guests[i]
	l.guests = slices.Delete(l.guests, i, i+1)
	if g.from.seats--; g.from.seats == 0 && !g.from.known {
		delete(l.sources, g.from.addr)
	}
	return g
}

func (l *Lobby) find(conn net.Conn) int {
	return slices.IndexFunc(l.guests, func(g *guest) bool { return g.conn == conn })
}

// Leave gives up conn's seat, if it still has one.
func (l *Lobby) Leave(conn net.Conn) { l.leave(conn, false) }

// Admit is Leave for a caller that has shown who it is by other means than a handshake.
func (l *Lobby) Admit(conn net.Conn) { l.leave(conn, true) }

func (l *Lobby) leave(conn net.Conn, member bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := l.find(conn); i >= 0 {
		l.guests[i].from.known = l.guests[i].from.known || member
		l.remove(i).cancel()
	}
}

// Context returns one that ends when conn loses its seat.
func (l *Lobby) Context(ctx context.Context, conn net.Conn) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := l.find(conn); i >= 0 {
		l.guests[i].cancel = cancel
	} else {
		cancel()
	}
	return ctx
}
