package repair

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Inherited holds the options that a listener passes on to its sockets. Reading
// some thirty options is half of a dump, and most sockets have just these.
type Inherited struct {
	ipv4, ipv6 []Option

	sendBuffer, receiveBuffer uint32
	congestionControl         string
	onDevice                  bool
}

// MayBeQuiet reports whether the listener's sockets can be read and ended with no descriptor. It is false if in is nil.
func (in *Inherited) MayBeQuiet() bool { return in != nil && !in.onDevice }

// ReadInherited returns nil if it cannot tell what a listener's sockets get.
func (h *Host) ReadInherited(listener int) *Inherited {
	s := &socket{fd: listener}
	if s.get(soProtocol) != unix.IPPROTO_TCP {
		return nil // MPTCP shows only some of its options
	}
	in := &Inherited{ipv4: s.changedOptions(h.ipv4.defaults), ipv6: s.changedOptions(h.ipv6.defaults)}
	in.sendBuffer, in.receiveBuffer, in.congestionControl = s.get(soSndBuf), s.get(soRcvBuf), s.getString(tcpCongestion)
	if in.onDevice = s.get(soBoundDevice) != 0; s.err != nil {
		return nil
	}
	return in
}

func (h *Host) dumpOptions(s *socket, domain int, in *Inherited) []Option {
	if in == nil {
		return ownOptions(s.changedOptions(h.family(domain).defaults))
	}
	return in.options(domain)
}

func (in *Inherited) options(domain int) []Option {
	if domain == unix.AF_INET {
		return in.ipv4
	}
	return in.ipv6
}

// Explains reports whether a snapshot has just these options. It is false if either is nil.
func (in *Inherited) Explains(s *Snapshot) bool {
	if in == nil || s == nil {
		return false
	}
	local, _ := s.Ends()
	return sameOptions(in.options(domainOf(local.Addr())), s.Options)
}

// Equal reports whether two listeners pass on the same options. It is false if either is nil.
func (in *Inherited) Equal(other *Inherited) bool {
	return in != nil && other != nil && sameOptions(in.ipv4, other.ipv4) && sameOptions(in.ipv6, other.ipv6)
}

func sameOptions(a, b []Option) bool { return slices.EqualFunc(a, b, Option.equals) }
