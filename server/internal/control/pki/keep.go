package pki

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tidewater/relay/server/internal/control/durable"
)

// authorityKeyFile stays with the operator. No node needs it.
const authorityKeyFile = "ca-key.pem"

// Save writes a to dir, which must not exist: a fleet whose authority was
// overwritten could never renew a certificate.
func (a *Authority) Save(dir string) error {
	key, err := x509.MarshalPKCS8PrivateKey(a.key)
	if err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	if err := errors.Join(
		durable.Sync(filepath.Dir(filepath.Clean(dir))),
		writePEM(filepath.Join(dir, authorityKeyFile), "PRIVATE KEY", key, 0o600),
		writePEM(filepath.Join(dir, CAFile), "CERTIFICATE", a.cert.Raw, 0o644),
	); err != nil {
		return errors.Join(err, os.RemoveAll(dir)) // it has signed nothing, and would be in the next try's way
	}
	return nil
}

// OpenAuthority reads what Save wrote.
func OpenAuthority(dir string) (*Authority, error) {
	kept := files[*tls.Certificate]{paths: []string{filepath.Join(dir, CAFile), filepath.Join(dir, authorityKeyFile)}, parse: parsePair}
	if err := kept.refresh(); err != nil {
		return nil, fmt.Errorf("load the authority in %s: %w", dir, err)
	}
	pair := kept.parsed
	key, ok := pair.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("the authority's key in %s is not ECDSA", dir)
	}
	return &Authority{cert: pair.Leaf, key: key}, nil
}
