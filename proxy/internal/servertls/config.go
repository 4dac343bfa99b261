// Package servertls is how relay-edge and relay-proxy end their clients' TLS: certificates
// that follow their files and are chosen by SNI, ALPN, and tickets that every worker accepts.
package servertls

import (
	"crypto/tls"
	"slices"
	"time"
)

// New returns a config with one or more certificates. A client gets the first that suits it, or else the first of all.
// Workers with the same private key for a name, and the same secret, resume each other's sessions of it. With no secret, that is only so in TLS 1.3.
func New(files []Files, protocols []string, secret func() []byte) (*tls.Config, error) {
	var loaded []*Certificate
	for _, f := range files {
		c, err := Load(f)
		if err != nil {
			return nil, err
		}
		loaded = append(loaded, c)
	}
	return With(loaded, protocols, secret), nil
}

// With is New, for certificates that have been loaded.
func With(loaded []*Certificate, protocols []string, secret func() []byte) *tls.Config {
	var all certificates
	for _, c := range loaded {
		all = append(all, &tickets{certificate: c, secret: secret, now: time.Now})
	}
	// Whatever serves HTTP/1.1 serves 1.0, and some clients offer only that.
	if slices.Contains(protocols, "http/1.1") {
		protocols = append(slices.Clip(protocols), "http/1.0")
	}
	return &tls.Config{GetCertificate: all.choose, NextProtos: protocols, WrapSession: all.wrap, UnwrapSession: all.unwrap}
}

// certificates each have tickets of their own, so that one site's key neither opens nor voids another's.
type certificates []*tickets

func (all certificates) choose(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	for _, t := range all {
		if current := t.certificate.Current(); len(all) == 1 || hello.SupportsCertificate(current) == nil {
			return current, nil
		}
	}
	return all[0].certificate.Current(), nil
}

// named goes by the name alone, since a session's hooks do not see the rest of its hello.
func (all certificates) named(name string) *tickets {
	for _, t := range all {
		if leaf := t.certificate.Current().Leaf; leaf != nil && leaf.VerifyHostname(name) == nil {
			return t
		}
	}
	return all[0]
}

func (all certificates) wrap(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	return all.named(state.ServerName).wrap(state, session)
}

func (all certificates) unwrap(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
	return all.named(state.ServerName).unwrap(ticket, state)
}
