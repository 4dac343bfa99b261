package pool

import (
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/balance"
	"github.com/tidewater/relay/proxy/edge/names"
)

// Settings say which backends a pool has, and how they are chosen, spoken to and checked.
type Settings struct {
	Backends []Entry
	Balance  balance.Policy

	BackendTLS    func() *tls.Config // nil for none; it makes a config for each connection, whose ServerName defaults to the entry's host
	ProxyProtocol bool               // send version 2's header

	CheckInterval time.Duration // zero for no health checks
	Protocols     []string      // that clients may settle on by ALPN, and so a check over TLS offers
	CheckHTTP     string        // a path, or empty to check only that a backend keeps a connection
}

// An Entry is a backend as the settings give it. A name stands for all its addresses, each of which has the entry's weight.
type Entry struct {
	Address string     // host:port
	Weight  int        // zero is one
	Backup  bool       // it gets clients only while no other is sound
	Retire  rate.Limit // if not zero, it gets no clients, and those that it has are sent away at this rate
}

// RetiresLike reports whether both retire the same backend at the same rate.
func (e Entry) RetiresLike(other Entry) bool {
	return e.Retire != 0 && e.Retire == other.Retire && e.Address == other.Address
}

// Name returns the entry's host, or "" if that is an IP address.
func (e Entry) Name() string {
	host, _ := split(e.Address)
	if _, err := netip.ParseAddr(host); err == nil {
		return ""
	}
	return host
}

// Addrs returns those for which the entry stands. Its name must be among those that are followed.
func (e Entry) Addrs(followed map[string]*names.Follower) (all []netip.AddrPort) {
	host, port := split(e.Address)
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.AddrPort{netip.AddrPortFrom(addr.Unmap(), port)}
	}
	for _, addr := range followed[host].Addrs() {
		all = append(all, netip.AddrPortFrom(addr, port))
	}
	return all
}

// split leaves it to the caller of Start to refuse a malformed address.
func split(address string) (host string, port uint16) {
	host, digits, _ := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(digits, 10, 16)
	return host, uint16(number)
}

// Names returns the entries' names, each once.
func (s *Settings) Names() (all []string) {
	for _, e := range s.Backends {
		if name := e.Name(); name != "" && !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return all
}

// checksLike leaves out what TLS is set up with, since each check asks for that anew.
func (s *Settings) checksLike(other *Settings) bool {
	return s.CheckInterval == other.CheckInterval && s.CheckHTTP == other.CheckHTTP && s.ProxyProtocol == other.ProxyProtocol &&
		(s.BackendTLS == nil) == (other.BackendTLS == nil) && slices.Equal(s.Protocols, other.Protocols)
}

// tlsFor returns the config for a new connection that offers these protocols. There must be BackendTLS.
func (s *Settings) tlsFor(m *Member, protocols []string) *tls.Config {
	config := s.BackendTLS()
	if config.ServerName == "" {
		config.ServerName, _ = split(m.listedAs)
	}
	if config.NextProtos = protocols; slices.Contains(protocols, "http/1.0") { // many that serve it name only 1.1
		config.NextProtos = append(slices.Clip(protocols), "http/1.1")
	}
	return config
}
