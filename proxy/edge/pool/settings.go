package pool

import (
	"crypto/tls"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater/relay/proxy/edge/balance"
)

// Settings say which backends a pool has, and how they are chosen, spoken to and checked.
type Settings struct {
	Backends []Entry
	Balance  balance.Policy

	BackendTLS    func() *tls.Config // nil for none; it makes a config for each connection, whose ServerName defaults to the entry's host
	ProxyProtocol bool               // send version 2's header

	CheckInterval time.Duration // zero for no health checks
	CheckHTTP     string        // a path, or empty to check only that a backend keeps a connection
}

// An Entry is a backend as the settings give it. A name stands for all its addresses, each of which has the entry's weight.
type Entry struct {
	Address string     // host:port
	Weight  int        // zero is one
	Backup  bool       // it gets clients only while no other is sound
	Retire  rate.Limit // if not zero, it gets no clients, and those that it has are sent away at this rate
}

// split leaves it to the caller of Start to refuse a malformed address.
func (e Entry) split() (host string, port uint16) {
	host, digits, _ := net.SplitHostPort(e.Address)
	number, _ := strconv.ParseUint(digits, 10, 16)
	return host, uint16(number)
}

// literal returns the entry's address, unless that is a name.
func (e Entry) literal() []netip.Addr {
	host, _ := e.split()
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr.Unmap()}
	}
	return nil
}
