package servertls

import (
	"bytes"
	"crypto/x509"
	"errors"
	"slices"
)

// Authorities are those of one file.
type Authorities struct {
	Pool    *x509.CertPool
	signers map[string][]*x509.Certificate // of each, by its DER
}

// LoadAuthorities reads a PEM file of those for the first time.
func LoadAuthorities(path string) (*Followed[*Authorities], error) {
	return follow(func(texts [][]byte) (*Authorities, error) {
		all, _ := certificatesIn(texts[0]) // a system's bundle may have some that Go refuses
		if len(all) == 0 {
			return nil, errors.New("it has no certificate in PEM")
		} else if isCutShort(texts[0]) {
			return nil, errCutShort
		}
		a := &Authorities{x509.NewCertPool(), map[string][]*x509.Certificate{}}
		for _, c := range all {
			a.Pool.AddCert(c)
			for _, other := range all {
				if other != c && bytes.Equal(c.RawIssuer, other.RawSubject) && c.CheckSignatureFrom(other) == nil {
					a.signers[string(c.Raw)] = append(a.signers[string(c.Raw)], other)
				}
			}
		}
		return a, nil
	}, path)
}

// WithSigners adds every authority of the file that is above any of certs. A verified chain ends at the first that it meets.
func (a *Authorities) WithSigners(certs []*x509.Certificate) []*x509.Certificate {
	for i := 0; i < len(certs); i++ {
		for _, signer := range a.signers[string(certs[i].Raw)] {
			if !slices.Contains(certs, signer) {
				certs = append(certs, signer)
			}
		}
	}
	return certs
}
