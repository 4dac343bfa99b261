package pki

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Sign answers a signing request in PEM, so that a member's key need never leave it. Only the request's key counts:
// the caller says whose it is. The answer has the certificate, and then the authority's.
func (a *Authority) Sign(request []byte, roles fleet.Roles, name string, addrs ...netip.Addr) ([]byte, error) {
	block, _ := pem.Decode(request)
	if block == nil {
		return nil, errors.New("the signing request is not in PEM")
	}
	asked, err := x509.ParseCertificateRequest(block.Bytes)
	if err == nil {
		err = asked.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("read the signing request: %w", err)
	}
	der, err := x509.CreateCertificate(rand.Reader, leaf(name, addrs, roles, Lifetime), a.cert, asked.PublicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign a certificate for %s: %w", name, err)
	}
	return slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.cert.Raw})), nil
}
