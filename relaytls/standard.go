package relaytls

import (
	"bytes"
	"crypto/tls"
)

// noExporter is a state whose ExportKeyingMaterial fails. That of one which crypto/tls has not made panics.
var noExporter = tls.Client(nil, &tls.Config{Renegotiation: tls.RenegotiateOnceAsClient}).ConnectionState()

// Standard returns s as crypto/tls has it. Its ExportKeyingMaterial fails.
func (s ConnectionState) Standard() tls.ConnectionState { return s.over(noExporter) }

// StandardState is ConnectionState as crypto/tls has it. It has TLSUnique and ExportKeyingMaterial
// only until the first Handoff, since crypto/tls does not give up the exporter's secret.
func (c *Conn) StandardState() tls.ConnectionState {
	if c.exporter == nil {
		return c.ConnectionState().Standard()
	}
	return c.ConnectionState().over(*c.exporter)
}

func (s ConnectionState) over(t tls.ConnectionState) tls.ConnectionState {
	t.HandshakeComplete, t.Version, t.CipherSuite, t.DidResume = true, s.Version, s.CipherSuite, s.DidResume
	t.ServerName, t.NegotiatedProtocol = s.ServerName, s.NegotiatedProtocol
	t.PeerCertificates, t.VerifiedChains = s.PeerCertificates, s.VerifiedChains
	setCurve(&t, s.CurveID)
	return t
}

// exporterOf keeps nothing that is large, or that points into the tls.Conn.
func exporterOf(state tls.ConnectionState) *tls.ConnectionState {
	if state.Version < tls.VersionTLS13 {
		if _, err := state.ExportKeyingMaterial("", nil, 0); err != nil {
			return nil
		}
	}
	state.PeerCertificates, state.VerifiedChains, state.SignedCertificateTimestamps, state.OCSPResponse = nil, nil, nil, nil
	state.TLSUnique = bytes.Clone(state.TLSUnique)
	return &state
}
