package embedded

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/internal/control/store"
)

// etcd reads its authorities only once, so it does no TLS here. It knows only
// Unix sockets in a private directory, each named after the address that it
// stands for, and a door joins each of them to the network:
//
//	a client  ─TLS─> ADDR:2379 ─> ./ADDR:2379 ─> etcd
//	a member  ─TLS─> ADDR:2380 ─> ./ADDR:2380 ─> etcd
//	etcd ─> ./OTHER:2380 ─TLS─> OTHER:2380
type doors []net.Listener

// socket is relative, because every member must know another by the same URL.
func socket(addr netip.Addr, port uint16) *url.URL {
	return &url.URL{Scheme: "unix", Host: netip.AddrPortFrom(addr, port).String()}
}

func (c *Config) enterRunDir() error {
	for _, path := range []*string{&c.DataDir, &c.CertDir} {
		abs, err := filepath.Abs(*path)
		if err != nil {
			return err
		}
		*path = abs
	}
	// Whoever can enter it needs no certificate.
	dir := filepath.Join(c.RunDir, "store-"+c.Name)
	if err := errors.Join(os.MkdirAll(c.RunDir, 0o755), os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return fmt.Errorf("make a directory for the member's sockets: %w", err)
	}
	return os.Chdir(dir)
}

func (m *member) openDoors(ctx context.Context) (d doors, err error) {
	err = errors.Join(
		d.inwards(ctx, socket(m.Addr, store.ClientPort).Host, m.identity.Server("h2", "http/1.1"), func(*tls.Conn) bool { return true }),
		d.inwards(ctx, socket(m.Addr, peerPort).Host, m.identity.Server(), m.isPeer))
	for name, addr := range m.Members {
		if other := socket(addr, peerPort).Host; name != m.Name {
			err = errors.Join(err, d.open("unix", other, func(conn net.Conn) {
				if m.shuns(name) {
					return
				}
				if far, err := dialMember(ctx, m.identity, other); err == nil {
					splice(conn, far)
				}
			}))
		}
	}
	return d, err
}

// isPeer reports whether a caller is a member with whom etcd may talk.
func (m *member) isPeer(caller *tls.Conn) bool {
	cert := caller.ConnectionState().PeerCertificates[0]
	for name, addr := range m.Members {
		if cert.VerifyHostname(addr.String()) == nil && !m.shuns(name) {
			return true
		}
	}
	return false
}

func (d *doors) inwards(ctx context.Context, addr string, config *tls.Config, welcome func(*tls.Conn) bool) error {
	return d.open("tcp", addr, func(conn net.Conn) {
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		caller := tls.Server(conn, config)
		if caller.HandshakeContext(ctx) != nil || !welcome(caller) {
			return
		}
		if etcd, err := net.Dial("unix", addr); err == nil {
			splice(caller, etcd)
		}
	})
}

func (d *doors) open(network, addr string, serve func(net.Conn)) error {
	ln, err := (&net.ListenConfig{KeepAliveConfig: keepAlive, Control: limitRetries}).Listen(context.Background(), network, addr)
	if err != nil {
		return err
	}
	*d = append(*d, ln)
	go acceptAll(ln, serve)
	return nil
}

func (d doors) close() {
	for _, ln := range d {
		ln.Close()
	}
}
