package pki

import (
	"crypto/x509"
	"encoding/pem"
	"time"
)

// Certificate returns the certificate that the next handshake would present.
func (id *Identity) Certificate() *x509.Certificate { return id.pair.current().Leaf }

// AuthorityExpiry returns when the last of the authorities that vouch for the
// certificate expires. It is zero if none does.
func (id *Identity) AuthorityExpiry() (expiry time.Time) {
	chain := id.pair.current().Certificate
	top, err := x509.ParseCertificate(chain[len(chain)-1])
	if err != nil {
		return expiry
	}
	for block, rest := pem.Decode(id.roots.lastGood()[0]); block != nil; block, rest = pem.Decode(rest) {
		if ca, err := x509.ParseCertificate(block.Bytes); err == nil && ca.NotAfter.After(expiry) && top.CheckSignatureFrom(ca) == nil {
			expiry = ca.NotAfter
		}
	}
	return expiry
}
