package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

const reviewEvery = time.Second

// peers are an identity's open connections, accepted and dialled. They last for months, so
// whoever has one would hardly notice that its certificate was revoked, or its authority dropped.
type peers struct {
	mu    sync.Mutex
	open  []*peer     // a review is due unless this is empty
	plays fleet.Roles // see [Identity.Play]
}

type peer struct {
	conn   net.Conn
	chains [][]*x509.Certificate
	roles  fleet.Roles // as it was admitted

	checkedRoots *x509.CertPool
	checkedRules *Rules
}

// admit returns the last check of a handshake on conn: that the other end has one of the roles.
func (id *Identity) admit(conn net.Conn, roles fleet.Roles) func(tls.ConnectionState) error {
	return func(s tls.ConnectionState) error {
		id.peers.mu.Lock() // so that no rule comes between the check and the list
		defer id.peers.mu.Unlock()
		p := &peer{conn: conn, chains: s.VerifiedChains, roles: id.Roles(s.PeerCertificates[0])}
		if err := cmp.Or(id.checkOwnRole(), id.Demand(s.PeerCertificates[0], roles)); err != nil {
			return err
		}
		if id.peers.open = append(id.peers.open, p); len(id.peers.open) == 1 {
			time.AfterFunc(reviewEvery, id.review)
		}
		return nil
	}
}

func (id *Identity) review() {
	id.peers.mu.Lock()
	defer id.peers.mu.Unlock()
	id.hangUp()
	if id.peers.open = slices.DeleteFunc(id.peers.open, (*peer).closed); len(id.peers.open) > 0 {
		time.AfterFunc(reviewEvery, id.review)
	}
}

// hangUp ends the connections that would not be admitted as they were. One whose certificate has been renewed meanwhile comes back with that.
func (id *Identity) hangUp() {
	if len(id.peers.open) == 0 {
		return
	}
	roots, rules := id.roots.current(), id.rules.Load()
	lapsed := sync.OnceValue(func() bool { return id.checkOwnRole() != nil })
	for _, p := range id.peers.open {
		if p.checkedRoots != roots && !p.trustedBy(roots) || p.checkedRules != rules && (lapsed() || id.Roles(p.chains[0][0]) != p.roles) {
			p.conn.Close()
		}
		p.checkedRoots, p.checkedRules = roots, rules
	}
}

func (p *peer) trustedBy(roots *x509.CertPool) bool {
	return slices.ContainsFunc(p.chains, func(chain []*x509.Certificate) bool {
		_, err := chain[len(chain)-1].Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		return err == nil
	})
}

// A dialled connection may be of any type, so it is asked to note its own end.
type dialled struct {
	net.Conn
	closed atomic.Bool
}

func (d *dialled) Close() error {
	d.closed.Store(true)
	return d.Conn.Close()
}

func (p *peer) closed() bool {
	if d, ok := p.conn.(*dialled); ok {
		return d.closed.Load()
	}
	socket, ok := p.conn.(syscall.Conn)
	if !ok {
		return true // there is no telling, and it must not be kept for ever
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}
