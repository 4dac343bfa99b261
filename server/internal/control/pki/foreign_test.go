package pki_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// A signed certificate is from an authority that is not Relay's.
type signed struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

var today = time.Now().Truncate(time.Second)

func inDays(days int) time.Time { return today.Add(time.Duration(days) * 24 * time.Hour) }

// sign makes a root if it is called on the zero value.
func (by signed) sign(c x509.Certificate, days int) signed {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	c.NotBefore, c.NotAfter, c.BasicConstraintsValid = today, inDays(days), true
	if by.key == nil {
		by = signed{&c, key}
	}
	return signed{must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, &c, by.Certificate, key.Public(), by.key)))), key}
}

func authorityNamed(name string) x509.Certificate {
	return x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true}
}

func (s signed) identity(root signed, intermediates ...signed) *pki.Identity {
	encode := func(all ...signed) (text []byte) {
		for _, c := range all {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Raw})...)
		}
		return text
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(s.key))})
	return must(pki.PEMs{Roots: [][]byte{encode(root)}, Pair: [][]byte{encode(slices.Insert(intermediates, 0, s)...), key}}.Identity())
}

func TestWhateverIsAdmittedCanBeRevoked(t *testing.T) {
	root := signed{}.sign(authorityNamed("Relay CA 2027"), 3650)
	for name, c := range map[string]x509.Certificate{
		"alice":                      {Subject: pkix.Name{CommonName: "alice"}},
		"alice.example.com":          {DNSNames: []string{"alice.example.com"}},
		"alice@example.com":          {EmailAddresses: []string{"alice@example.com"}},
		"spiffe://example.com/alice": {URIs: []*url.URL{must(url.Parse("spiffe://example.com/alice"))}},
		"":                           {},
	} {
		c.Subject.OrganizationalUnit = []string{"relay-operator"}
		id := root.sign(c, 365).identity(root)
		if err := id.Demand(id.Certificate(), fleet.OperatorRole); (err == nil) != (name != "") {
			t.Errorf("%q: %v", name, err)
		}
		id.Heed(pki.Rules{Revoked: fleet.Revocations{{Holder: name, Roles: fleet.OperatorRole, At: today.Unix()}}})
		if id.Demand(id.Certificate(), fleet.OperatorRole) == nil {
			t.Errorf("%q has survived its revocation", name)
		}
	}
}

func TestAChainLastsAsLongAsItsFirstAuthorityToExpire(t *testing.T) {
	root := signed{}.sign(authorityNamed("root"), 100)
	unrelated := root.sign(authorityNamed("unrelated"), -5)
	for _, c := range []struct{ upper, lower, want int }{{1, 50, 1}, {50, 1, 1}, {500, 500, 100}, {50, -1, -1}} {
		upper := root.sign(authorityNamed("upper"), c.upper)
		lower := upper.sign(authorityNamed("lower"), c.lower)
		id := lower.sign(x509.Certificate{}, 365).identity(root, lower, upper, unrelated)
		if got := id.AuthorityExpiry(); !got.Equal(inDays(c.want)) {
			t.Errorf("%+v: it lasts until %v", c, got)
		}
	}
}
