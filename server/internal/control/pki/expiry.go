package pki

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/textfile"
)

// Certificate returns the certificate that the next handshake would present.
func (id *Identity) Certificate() *x509.Certificate { return id.pair.current().Leaf }

// AuthorityExpiry returns when no chain of authorities will vouch for the certificate any longer. It is zero if none does.
func (id *Identity) AuthorityExpiry() time.Time {
	pems := id.PEMs()
	return vouchedUntil(id.Certificate(), certificatesIn(pems.Pair[0])[1:], certificatesIn(pems.Roots[0]))
}

// vouchedUntil takes the best chain, each of which lasts as long as its first authority to expire.
func vouchedUntil(cert *x509.Certificate, intermediates, roots []*x509.Certificate) (until time.Time) {
	for i, parent := range slices.Concat(intermediates, roots) {
		if cert.CheckSignatureFrom(parent) != nil {
			continue
		}
		ends := parent.NotAfter
		if i < len(intermediates) {
			if above := vouchedUntil(parent, slices.Delete(slices.Clone(intermediates), i, i+1), roots); above.Before(ends) {
				ends = above
			}
		}
		if ends.After(until) {
			until = ends
		}
	}
	return until
}

func certificatesIn(text []byte) (all []*x509.Certificate) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
			all = append(all, cert)
		}
	}
	return all
}

// ReadCertificate returns the one in dir, whose key need not be there.
func ReadCertificate(dir string) (*x509.Certificate, error) {
	path := filepath.Join(dir, CertFile)
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	for _, cert := range certificatesIn(text) {
		return cert, checkBlocks(path, text)
	}
	return nil, fmt.Errorf("%s holds no PEM certificate", path)
}
