// Package pki makes and loads the certificates with which a fleet's members
// recognise one another.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater/relay/server/internal/control/durable"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// The files in a member's certificate directory.
const (
	CAFile   = "ca.pem"
	CertFile = "cert.pem"
	KeyFile  = "key.pem"
)

// Lifetime is how long a member's certificate is valid.
const Lifetime = 365 * 24 * time.Hour

const (
	clockSkew       = time.Hour
	authorityPrefix = "Relay CA "
)

// An Authority signs certificates.
type Authority struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// NewAuthority returns an authority with a new key.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	ca := template(authorityPrefix+rand.Text()[:8], 10*Lifetime)
	ca.IsCA = true
	ca.MaxPathLenZero = true
	ca.KeyUsage = x509.KeyUsageCertSign
	der, err := x509.CreateCertificate(rand.Reader, ca, ca, key.Public(), key)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	return &Authority{cert: cert, key: key}, nil
}

// Issue writes to dir the authority's certificate, and a new key with a
// certificate that is valid for name and addrs, as client and as server, and has every role.
func (a *Authority) Issue(dir, name string, addrs ...netip.Addr) error {
	return a.IssueFor(Lifetime, fleet.AllRoles, dir, name, addrs...)
}

// IssueFor is like Issue, with a lifetime and roles of the caller's choice.
func (a *Authority) IssueFor(lifetime time.Duration, roles fleet.Roles, dir, name string, addrs ...netip.Addr) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	certDER, err := x509.CreateCertificate(rand.Reader, leaf(name, addrs, roles, lifetime), a.cert, key.Public(), a.key)
	if err != nil {
		return fmt.Errorf("sign a certificate for %s: %w", name, err)
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return errors.Join(
		writePEM(filepath.Join(dir, CAFile), "CERTIFICATE", a.cert.Raw, 0o644),
		writePEM(filepath.Join(dir, KeyFile), "PRIVATE KEY", keyDER, 0o600),
		writePEM(filepath.Join(dir, CertFile), "CERTIFICATE", certDER, 0o644),
	)
}

func leaf(name string, addrs []netip.Addr, roles fleet.Roles, lifetime time.Duration) *x509.Certificate {
	cert := template(name, lifetime)
	cert.Subject.OrganizationalUnit = units(roles)
	cert.KeyUsage = x509.KeyUsageDigitalSignature
	cert.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	cert.DNSNames = []string{name}
	for _, addr := range addrs {
		cert.IPAddresses = append(cert.IPAddresses, addr.AsSlice())
	}
	return cert
}

func template(name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             now.Add(-clockSkew),
		NotAfter:              now.Add(lifetime),
		BasicConstraintsValid: true,
	}
}

// writePEM replaces path in one step, since a running daemon may be reading it.
func writePEM(path, kind string, der []byte, mode os.FileMode) error {
	return durable.Write(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), mode)
}
