package relaytls

import (
	"crypto/tls"
	"crypto/x509"
)

// ConnectionState is what the handshake settled. It is the same wherever the
// connection goes. The fields mean what they do in [tls.ConnectionState].
type ConnectionState struct {
	Version            uint16
	CipherSuite        uint16
	CurveID            tls.CurveID // zero if the handshake was done by a build of Go 1.24
	DidResume          bool        // the handshake resumed a TLS session; nothing to do with moves
	ServerName         string
	NegotiatedProtocol string
	PeerCertificates   []*x509.Certificate
	VerifiedChains     [][]*x509.Certificate // as verified by the host that did the handshake
}

// ConnectionState returns what the handshake settled.
// It parses the client's certificates anew on each call.
func (c *Conn) ConnectionState() ConnectionState {
	state, _ := c.facts.parse() // they have parsed before: in the handshake, or in checkState
	return state
}

// ServerName is that of ConnectionState, and parses nothing.
func (c *Conn) ServerName() string { return c.facts.serverName }

// facts are a ConnectionState whose certificates are left encoded, which makes
// them a fraction of the size.
type facts struct {
	suite, curve         uint16
	didResume            bool
	serverName, protocol string
	presented            chain
	verified             []chain
}

type chain [][]byte

func factsOf(state tls.ConnectionState) facts {
	f := facts{
		suite: state.CipherSuite, curve: uint16(curveOf(state)), didResume: state.DidResume,
		serverName: state.ServerName, protocol: state.NegotiatedProtocol,
		presented: chainOf(state.PeerCertificates),
	}
	for _, verified := range state.VerifiedChains {
		f.verified = append(f.verified, chainOf(verified))
	}
	return f
}

func (f facts) parse() (state ConnectionState, err error) {
	state = ConnectionState{
		Version: tls.VersionTLS12, CipherSuite: f.suite, CurveID: tls.CurveID(f.curve), DidResume: f.didResume,
		ServerName: f.serverName, NegotiatedProtocol: f.protocol,
	}
	if suites[f.suite].tls13 {
		state.Version = tls.VersionTLS13
	}
	for _, verified := range f.verified {
		certificates, err := verified.parse()
		if err != nil {
			return state, err
		}
		state.VerifiedChains = append(state.VerifiedChains, certificates)
	}
	state.PeerCertificates, err = f.presented.parse()
	return state, err
}

func chainOf(certificates []*x509.Certificate) (c chain) {
	for _, certificate := range certificates {
		c = append(c, certificate.Raw)
	}
	return c
}

func (c chain) parse() (certificates []*x509.Certificate, err error) {
	for _, encoded := range c {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}
