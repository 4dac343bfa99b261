//go:build linux

package worker

import (
	"net/netip"
	"slices"

	"github.com/tidewater/relay/internal/workerlink"
)

// A group is a client and its legs, which are its connections to backends (dial.go). They share
// one lock, so whoever holds that may lend them all. The first speaks for the rest: it alone is
// asked, queued and given a verdict, and they follow it from state to state. A leg can be closed
// alone, but closing the client closes them all. So once the client has gone, the rest are only ending.
type group struct {
	members []*socket      // replaced, never written to, and under the listener's lock too
	service netip.AddrPort // the client's
	changed chan struct{}  // closed to make its dials look at it again; made when asked for
}

// members returns the socket's whole group.
func (s *socket) members() []*socket {
	if s.group == nil || s.state == gone {
		return []*socket{s}
	}
	return s.group.members
}

func (s *socket) first() *socket { return s.members()[0] }

// legs returns the rest of the group if s is its first, and otherwise nothing.
func (s *socket) legs() []*socket {
	if s.group == nil || s.state == gone || s != s.first() {
		return nil
	}
	return s.group.members[1:]
}

func (s *socket) servedLegs() (legs []*Conn) {
	for _, leg := range s.legs() {
		if leg.conn != nil {
			legs = append(legs, leg.conn)
		}
	}
	return legs
}

// Legs is relay.Legs.
func (c *Conn) Legs() (legs []*Conn) {
	_ = c.do("legs", func(s *socket) { legs = s.servedLegs() })
	return legs
}

// client returns the conn that knows whether c is moving. A leg is served only while its client is.
func (c *Conn) client() *Conn {
	if c.socket.group == nil || c.spent() {
		return c
	}
	return c.socket.first().conn
}

// addLeg is for a leg that no other goroutine knows yet.
func (s *socket) addLeg(leg *socket) {
	leg.mu, leg.vacated.L, leg.group, leg.epoch = s.mu, s.mu, s.group, s.epoch
	s.group.members = append(slices.Clip(s.group.members), leg)
}

// quitLocked takes a socket that is gone out of its group. That withdraws a Yield, which was for all of them.
func (s *socket) quitLocked() {
	if g := s.group; g != nil {
		for _, m := range g.members {
			m.asked = false
			m.vacated.Broadcast()
		}
		g.members = slices.DeleteFunc(slices.Clone(g.members), func(m *socket) bool { return m == s })
	}
}

// follow puts a leg in the state that goes with its client's.
func (s *socket) follow(client state) {
	next := following
	switch {
	case client == lent:
		next = lent
	case s.closed || client == closing:
		next = closing
	case client == served:
		next = served
	}
	if next != s.state {
		s.enter(next)
	}
}

// isLeg is true even once its client has gone. A leg's options are its own, touched or not.
func (s *socket) isLeg() bool { return s.group != nil && s.group.service != s.service.Value() }

func (s *socket) isFromHost() bool { return s.fromHost }

// steered returns the group as the agent knows it.
func (g *group) steered() []*socket {
	return slices.DeleteFunc(slices.Clone(g.members), (*socket).isFromHost)
}

// isCrowded reports whether g has no place for another leg until one that is closed has ended.
func (g *group) isCrowded() bool {
	return len(g.steered()) > workerlink.MaxLegs && slices.ContainsFunc(g.steered(), func(s *socket) bool { return s.closed })
}

// standsForGroup reports whether the agent hears of s by itself, and not as another's leg.
func (s *socket) standsForGroup() bool {
	return s.group == nil || s.fromHost || s == s.group.steered()[0]
}

// awaitHostLegs keeps a socket that has ended while a leg from the host may have output to deliver,
// because a drain waits only for those that are steered. It reports whether s is still to be closed.
func (s *socket) awaitHostLegs() bool {
	for !s.fromHost && slices.ContainsFunc(s.members(), (*socket).isFromHost) && s.ended() {
		s.vacated.Wait()
	}
	return s.usable()
}

func (g *group) nextChange() <-chan struct{} {
	if g.changed == nil {
		g.changed = make(chan struct{})
	}
	return g.changed
}

func (g *group) interruptDials() {
	if g != nil && g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}
