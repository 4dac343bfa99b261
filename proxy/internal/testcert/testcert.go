// Package testcert makes certificates for tests.
package testcert

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A Cert signs itself.
type Cert struct {
	File           string // with its key
	Server, Client *tls.Config
}

// New returns a certificate for a host's name.
func New(t testing.TB, name string) Cert {
	t.Helper()
	return NewFrom(t, name, time.Time{})
}

// NewFrom returns one that is not valid before a time.
func NewFrom(t testing.TB, name string, from time.Time) Cert {
	t.Helper()
	private, errPrivate := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{name}, NotBefore: from, NotAfter: time.Now().AddDate(1, 0, 0)}
	cert, errCert := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	key, errKey := x509.MarshalPKCS8PrivateKey(private)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	pair, errPair := tls.X509KeyPair(text, text)
	file := filepath.Join(t.TempDir(), name+".pem")
	if err := errors.Join(errPrivate, errCert, errKey, errPair, os.WriteFile(file, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	return Cert{file, &tls.Config{Certificates: []tls.Certificate{pair}}, &tls.Config{RootCAs: roots, ServerName: name}}
}
