package testcert

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// An Authority signs clients' certificates, and other authorities'.
type Authority struct {
	t testing.TB
	tls.Certificate
}

// NewAuthority returns one that signs itself.
func NewAuthority(t testing.TB, name string) Authority { return Authority{t: t}.Beneath(name) }

// Beneath returns an intermediate.
func (a Authority) Beneath(name string) Authority {
	return Authority{a.t, a.sign(name, &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign})}
}

// Issue returns a client's certificate, with its whole chain.
func (a Authority) Issue(name string) tls.Certificate { return a.sign(name, new(x509.Certificate)) }

func (a Authority) sign(name string, template *x509.Certificate) tls.Certificate {
	private, errPrivate := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template.Subject, template.NotAfter = pkix.Name{CommonName: name}, time.Now().AddDate(1, 0, 0)
	parent, key := a.Leaf, a.PrivateKey
	if parent == nil {
		parent, key = template, private
	}
	der, errCert := x509.CreateCertificate(rand.Reader, template, parent, private.Public(), key)
	leaf, errLeaf := x509.ParseCertificate(der)
	if err := errors.Join(errPrivate, errCert, errLeaf); err != nil {
		a.t.Fatal(err)
	}
	return tls.Certificate{Certificate: append([][]byte{der}, a.Certificate.Certificate...), PrivateKey: private, Leaf: leaf}
}

// PEM returns its own certificate.
func (a Authority) PEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.Leaf.Raw})
}

// Revoke returns a list in PEM, which is to be replaced in a week.
func (a Authority) Revoke(certs ...tls.Certificate) []byte {
	list := &x509.RevocationList{Number: a.Leaf.SerialNumber, ThisUpdate: time.Now(), NextUpdate: time.Now().AddDate(0, 0, 7)}
	for _, c := range certs {
		list.RevokedCertificateEntries = append(list.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: c.Leaf.SerialNumber, RevocationTime: time.Now()})
	}
	der, err := x509.CreateRevocationList(rand.Reader, list, a.Leaf, a.PrivateKey.(crypto.Signer))
	if err != nil {
		a.t.Fatal(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: der})
}

// File returns the path of a new one.
func File(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
