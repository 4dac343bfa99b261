// Package clientcert demands certificates of the edge's clients, and refuses those that have been revoked.
package clientcert

import (
	"crypto/tls"
	"crypto/x509"
	"slices"

	"github.com/tidewater/relay/proxy/internal/servertls"
)

// Demand returns a config that admits only the clients of these authorities. revoked may be nil.
// Each handshake goes by both files as they are then, and so does one that resumes a session.
func Demand(config *tls.Config, authorities *servertls.Followed[*servertls.Authorities], revoked *servertls.Followed[*Revoked]) *tls.Config {
	strict := config.Clone()
	strict.ClientAuth, strict.ClientCAs = tls.RequireAndVerifyClientCert, authorities.Current().Pool
	if revoked != nil {
		// Unlike VerifyPeerCertificate, this is called for a resumed session too.
		strict.VerifyConnection = func(state tls.ConnectionState) error {
			return revoked.Current().check(authorities.Current().WithSigners(slices.Concat(state.VerifiedChains...)))
		}
	}
	following := strict.Clone()
	following.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		current := strict.Clone()
		current.ClientCAs = authorities.Current().Pool
		return current, nil
	}
	return following
}

// Name returns the common name of the first certificate that a client has shown, or else its first other name.
func Name(chain []*x509.Certificate) string {
	if len(chain) == 0 {
		return ""
	}
	switch c := chain[0]; {
	case c.Subject.CommonName != "":
		return c.Subject.CommonName
	case len(c.DNSNames) > 0:
		return c.DNSNames[0]
	case len(c.URIs) > 0:
		return c.URIs[0].String()
	case len(c.EmailAddresses) > 0:
		return c.EmailAddresses[0]
	}
	return ""
}
