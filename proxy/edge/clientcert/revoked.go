package clientcert

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/internal/servertls"
)

var errCutShort = errors.New("a revocation list is cut short, or malformed")

// Revoked is a file of revocation lists. It is trusted as the file of authorities is, so a list binds whoever has signed it, and however old it is.
type Revoked struct {
	lists   []*pkix.CertificateList //nolint:staticcheck // see parse
	serials map[string]set          // by their issuer's name
}

type set = map[string]struct{}

// LoadRevoked reads a file for the first time. It has one or more lists in PEM, or one in DER.
func LoadRevoked(path string) (*servertls.Followed[*Revoked], error) {
	last := new(Revoked)
	return servertls.Follow(func(contents [][]byte) (*Revoked, error) {
		next, err := parse(contents[0])
		if err == nil {
			next.keepLost(last, path)
			last = next
		}
		return next, err
	}, path)
}

// keepLost keeps revoked the clients of an authority whose list has gone. The file may be half written, or the wrong one.
func (r *Revoked) keepLost(last *Revoked, path string) {
	for issuer, serials := range last.serials {
		if r.serials[issuer] == nil {
			r.serials[issuer] = serials
			slog.Error("an authority's revocation list has gone from the file, so its last one binds until a reload", "file", path, "authority", issuer)
		}
	}
}

func parse(content []byte) (*Revoked, error) {
	encoded, err := split(content)
	if err != nil {
		return nil, err
	}
	r := &Revoked{serials: map[string]set{}}
	for _, der := range encoded {
		list, err := x509.ParseDERCRL(der) //nolint:staticcheck // ParseRevocationList refuses version 1, which 'openssl ca' makes unless it has a crlnumber
		if err != nil {
			return nil, errCutShort
		}
		own := &list.TBSCertList
		issuer := own.Issuer.String()
		if r.serials[issuer] == nil {
			r.serials[issuer] = make(set, len(own.RevokedCertificates))
		}
		for _, entry := range own.RevokedCertificates {
			r.serials[issuer][keyOf(entry.SerialNumber)] = struct{}{}
		}
		own.RevokedCertificates, r.lists = nil, append(r.lists, list)
	}
	return r, nil
}

// split returns each list's DER.
func split(content []byte) (encoded [][]byte, _ error) {
	text := servertls.Clean(content)
	begun := bytes.Count(text, []byte("-----BEGIN X509 CRL"))
	if begun == 0 && len(content) > 1 && content[0] == 0x30 && content[1] > 0x7f { // a long SEQUENCE
		return [][]byte{content}, nil
	} else if begun == 0 {
		return nil, errors.New("it has no revocation list in PEM or DER; one that revokes nothing is made by 'openssl ca -gencrl'")
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "X509 CRL" {
			encoded = append(encoded, block.Bytes)
		}
	}
	if len(encoded) < begun {
		return nil, errCutShort
	}
	return encoded, nil
}

func keyOf(serial *big.Int) string { return string(serial.Bytes()) }

// nameOf is the same however a name's strings were encoded.
func nameOf(der []byte) string {
	var name pkix.RDNSequence
	_, _ = asn1.Unmarshal(der, &name) // its certificate has been parsed
	return name.String()
}

// check refuses a client if its certificate or any above that is revoked, even an authority that is itself trusted.
func (r *Revoked) check(certs []*x509.Certificate) error {
	for _, c := range certs {
		if _, revoked := r.serials[nameOf(c.RawIssuer)][keyOf(c.SerialNumber)]; revoked {
			return fmt.Errorf("the certificate of %q, with serial number %X, is revoked", Name([]*x509.Certificate{c}), c.SerialNumber)
		}
	}
	return nil
}

// Term returns when the list that is due first was made, and when it is to be replaced. Both are zero if none says.
func (r *Revoked) Term() (from, until time.Time) {
	for _, list := range r.lists {
		if next := list.TBSCertList.NextUpdate; !next.IsZero() && (until.IsZero() || next.Before(until)) {
			from, until = list.TBSCertList.ThisUpdate, next
		}
	}
	return from, until
}

// Fault says why the lists may miss a client of these authorities that has been revoked.
// Some may be those of intermediates that only the clients have.
func (r *Revoked) Fault(authorities []*x509.Certificate, now time.Time) error {
	if _, until := r.Term(); !until.IsZero() && now.After(until) {
		return fmt.Errorf("a list was to be replaced on %s", until.Format(time.RFC3339))
	}
	fault := fmt.Errorf("no authority in client-ca has signed it; it is from %q", r.lists[0].TBSCertList.Issuer)
	for _, list := range r.lists {
		issuer := list.TBSCertList.Issuer.String()
		named := slices.DeleteFunc(slices.Clone(authorities), func(c *x509.Certificate) bool { return nameOf(c.RawSubject) != issuer })
		if slices.ContainsFunc(named, func(c *x509.Certificate) bool { return c.CheckCRLSignature(list) == nil }) { //nolint:staticcheck // see parse
			fault = nil
		} else if len(named) > 0 {
			return fmt.Errorf("the list from %q was not signed with that authority's key", issuer)
		}
	}
	if fault != nil {
		return fault
	}
	for _, c := range authorities {
		if name := nameOf(c.RawSubject); r.serials[name] == nil && c.IsCA && (c.KeyUsage == 0 || c.KeyUsage&x509.KeyUsageCRLSign != 0) {
			return fmt.Errorf("it has no list from %q, which is in client-ca, so none of that authority's clients would be refused", name)
		}
	}
	return nil
}
