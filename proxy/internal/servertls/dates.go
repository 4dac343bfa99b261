package servertls

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"time"
)

// CheckChainDates returns an error if the first certificate in a file is not valid now, or if nothing that the file has for its issuer is.
// Clients may well do without the rest of a chain.
func CheckChainDates(path string, now time.Time) error {
	chain, err := ReadCertificates(path)
	if err != nil || len(chain) == 0 {
		return err
	}
	return checkChain(chain, now)
}

// checkLoaded is CheckChainDates, for a certificate that has been loaded.
func checkLoaded(pair *tls.Certificate, now time.Time) error {
	chain := []*x509.Certificate{pair.Leaf}
	for _, der := range pair.Certificate[1:] {
		if c, err := x509.ParseCertificate(der); err == nil {
			chain = append(chain, c)
		}
	}
	return checkChain(chain, now)
}

func checkChain(chain []*x509.Certificate, now time.Time) error {
	if err := checkDates(chain[:1], now); err != nil {
		return err
	}
	var issuers []*x509.Certificate
	for _, c := range chain[1:] {
		if chain[0].CheckSignatureFrom(c) == nil {
			issuers = append(issuers, c)
		}
	}
	return checkDates(issuers, now)
}

// CheckAuthorityDates returns an error if no certificate in a file is valid now.
func CheckAuthorityDates(path string, now time.Time) error {
	all, err := ReadCertificates(path)
	if err != nil {
		return err
	}
	return checkDates(all, now)
}

// checkDates passes if any of them is valid, or there is none.
func checkDates(certs []*x509.Certificate, now time.Time) (err error) {
	for _, c := range certs {
		switch {
		case now.After(c.NotAfter):
			err = fmt.Errorf("the certificate of %q expired on %s", subjectOf(c), c.NotAfter.Format(time.RFC3339))
		case now.Before(c.NotBefore):
			err = fmt.Errorf("the certificate of %q is not valid until %s", subjectOf(c), c.NotBefore.Format(time.RFC3339))
		default:
			return nil
		}
	}
	return err
}

func subjectOf(c *x509.Certificate) string {
	if len(c.DNSNames) > 0 {
		return c.DNSNames[0]
	}
	return c.Subject.String()
}

// ReadCertificates returns all that a PEM file has.
func ReadCertificates(path string) ([]*x509.Certificate, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	return certificatesIn(text)
}

// certificatesIn returns those that can be read, also with an error for one that cannot.
func certificatesIn(text []byte) (all []*x509.Certificate, failure error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "CERTIFICATE" {
			continue
		}
		if c, err := x509.ParseCertificate(block.Bytes); err != nil {
			failure = fmt.Errorf("%w: %w", errCutShort, err)
		} else {
			all = append(all, c)
		}
	}
	return all, failure
}
