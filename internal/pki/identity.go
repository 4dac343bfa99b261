package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

// An Identity is one member's certificate and the authority that it trusts.
// The certificate and key may be replaced on disk at any time; the next
// handshake uses the new pair.
type Identity struct {
	dir   string
	roots *x509.CertPool

	mu      sync.Mutex
	certPEM []byte
	cert    *tls.Certificate
}

// Load reads the identity in dir.
func Load(dir string) (*Identity, error) {
	caPath := filepath.Join(dir, CAFile)
	ca, err := os.ReadFile(caPath)
	if err != nil {
		return nil, fmt.Errorf("load the fleet's authority: %w", err)
	}
	id := &Identity{dir: dir, roots: x509.NewCertPool()}
	if !id.roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caPath)
	}
	if err := id.refresh(); err != nil {
		return nil, fmt.Errorf("load the certificate in %s: %w", dir, err)
	}
	return id, nil
}

// Server returns a configuration that admits only members of the fleet.
func (id *Identity) Server() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		ClientAuth:     tls.RequireAndVerifyClientCert,
		ClientCAs:      id.roots,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.current(), nil },
	}
}

// Client returns a configuration that trusts only members of the fleet, each
// for the names and addresses in its certificate.
func (id *Identity) Client() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              id.roots,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.current(), nil },
	}
}

func (id *Identity) current() *tls.Certificate {
	id.mu.Lock()
	defer id.mu.Unlock()
	// Halfway through a rotation the two files disagree. The last good pair serves until they match.
	_ = id.refresh()
	return id.cert
}

func (id *Identity) refresh() error {
	certPEM, err := os.ReadFile(filepath.Join(id.dir, CertFile))
	if err != nil {
		return err
	}
	if id.cert != nil && bytes.Equal(certPEM, id.certPEM) {
		return nil
	}
	keyPEM, err := os.ReadFile(filepath.Join(id.dir, KeyFile))
	if err != nil {
		return err
	}
	cert, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return err
	}
	id.certPEM, id.cert = certPEM, &cert
	return nil
}
