package pki

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"sync/atomic"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// An Identity is one member's certificate and the authorities that it trusts.
// Any of its files may be replaced at any time; the next handshake uses the new one.
type Identity struct {
	roots   files[*x509.CertPool]
	pair    files[*tls.Certificate]
	peers   peers
	changed chan struct{}

	rules atomic.Pointer[Rules]
}

// Load reads the identity in dir.
func Load(dir string) (*Identity, error) {
	id := &Identity{changed: make(chan struct{}, 1)}
	id.roots.changed, id.pair.changed = id.changed, id.changed
	id.roots.paths, id.roots.parse = []string{filepath.Join(dir, CAFile)}, parseRoots
	id.pair.paths, id.pair.parse = []string{filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile)}, parsePair
	if err := id.roots.refresh(); err != nil {
		return nil, fmt.Errorf("load the fleet's authority in %s: %w", dir, err)
	}
	if err := id.pair.refresh(); err != nil {
		return nil, fmt.Errorf("load the certificate in %s: %w", dir, err)
	}
	return id, nil
}

// PEMs are an identity's files, as it last read them whole.
type PEMs struct{ Roots, Pair [][]byte }

// PEMs returns what it is using, whatever has since become of its files.
func (id *Identity) PEMs() PEMs { return PEMs{id.roots.lastGood(), id.pair.lastGood()} }

// Changed tells one receiver whenever its PEMs may have.
func (id *Identity) Changed() <-chan struct{} { return id.changed }

// Identity returns one that has no files, and so never changes.
func (p PEMs) Identity() (id *Identity, err error) {
	if id = (&Identity{}); len(p.Roots) != 1 || len(p.Pair) != 2 {
		return nil, errors.New("an identity has three files")
	}
	id.roots.contents, id.pair.contents = p.Roots, p.Pair
	if id.roots.parsed, err = parseRoots(p.Roots); err == nil {
		id.pair.parsed, err = parsePair(p.Pair)
	}
	return id, err
}

func parseRoots(pems [][]byte) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pems[0]) {
		return nil, errors.New(CAFile + " holds no PEM certificate")
	}
	return roots, checkBlocks(CAFile, pems[0])
}

func parsePair(pems [][]byte) (*tls.Certificate, error) {
	if bytes.Contains(pems[1], []byte("ENCRYPTED")) {
		return nil, errors.New("the key has a passphrase; remove that with 'openssl pkey'")
	}
	cert, err := tls.X509KeyPair(pems[0], pems[1])
	return &cert, cmp.Or(err, checkBlocks(CertFile, pems[0]))
}

var blockStart = regexp.MustCompile(`(?m)^[^#\n]*-----BEGIN `)

// checkBlocks finds those that package pem would skip in silence, such as a second authority's.
func checkBlocks(file string, text []byte) error {
	unread := len(blockStart.FindAll(text, -1))
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		unread--
	}
	if unread > 0 {
		return fmt.Errorf("%s has a damaged PEM block: each must be whole, not indented, and begin on a line of its own", file)
	}
	return nil
}

// Server is ServerFor any role.
func (id *Identity) Server(protocols ...string) *tls.Config {
	return id.ServerFor(fleet.AllRoles, protocols...)
}

// ServerFor returns a configuration that admits only members of the fleet that have one of the roles.
// It hangs up on those whose certificate is revoked later, or whose authority is dropped.
func (id *Identity) ServerFor(roles fleet.Roles, protocols ...string) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return &tls.Config{
				MinVersion:             tls.VersionTLS13,
				NextProtos:             protocols,
				Certificates:           []tls.Certificate{*id.pair.current()},
				ClientAuth:             tls.RequireAndVerifyClientCert,
				ClientCAs:              id.roots.current(),
				SessionTicketsDisabled: true, // a ticket would outlive its authority
				VerifyConnection:       id.admit(hello.Conn, roles),
			}, nil
		},
	}
}

// ClientOf returns a dialled connection as TLS must use it, and the configuration for that.
// Its server must have one of the roles. It hangs up as ServerFor does.
func (id *Identity) ClientOf(roles fleet.Roles, conn net.Conn) (net.Conn, *tls.Config) {
	conn, config := &dialled{Conn: conn}, id.Client()
	config.VerifyConnection = id.admit(conn, roles)
	return conn, config
}

// Handshake starts TLS on conn, which was dialled to the host and port in addr, with ClientOf. It closes conn if that fails.
func (id *Identity) Handshake(ctx context.Context, conn net.Conn, addr string, roles fleet.Roles, protocols ...string) (net.Conn, error) {
	conn, config := id.ClientOf(roles, conn)
	config.ServerName, _, _ = net.SplitHostPort(addr) // or the handshake fails
	config.NextProtos = protocols
	client := tls.Client(conn, config)
	if err := client.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return client, nil
}

// Client returns a configuration that trusts only members of the fleet, each
// for the names and addresses in its certificate. It has the authorities of
// this moment, so ask again for each connection. It checks no role, and so is only for looking.
func (id *Identity) Client() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              id.roots.current(),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.pair.current(), nil },
	}
}
