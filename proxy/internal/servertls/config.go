// Package servertls is how relay-edge and relay-proxy end their clients' TLS: certificates
// that follow their files and are chosen by SNI, ALPN, and tickets that every worker accepts.
package servertls

import (
	"crypto/tls"
	"slices"
	"time"
)

// New returns a config with one or more certificates. A client gets the first that suits it, or else the first of all.
// Workers with the same first private key and secret resume each other's sessions. With no secret, that is only so in TLS 1.3.
func New(files []Files, protocols []string, secret func() []byte) (*tls.Config, error) {
	var all certificates
	for _, f := range files {
		c, err := Load(f)
		if err != nil {
			return nil, err
		}
		all = append(all, c)
	}
	// Whatever serves HTTP/1.1 serves 1.0, and some clients offer only that.
	if slices.Contains(protocols, "http/1.1") {
		protocols = append(slices.Clip(protocols), "http/1.0")
	}
	t := &tickets{certificate: all[0], secret: secret, now: time.Now}
	return &tls.Config{GetCertificate: all.choose, NextProtos: protocols, WrapSession: t.wrap, UnwrapSession: t.unwrap}, nil
}

type certificates []*Certificate

func (all certificates) choose(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	for _, c := range all {
		if current := c.Current(); len(all) == 1 || hello.SupportsCertificate(current) == nil {
			return current, nil
		}
	}
	return all[0].Current(), nil
}
