package doctor

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

const renewWithin = 14 * 24 * time.Hour

func (e *exam) checkCertificate() (f Finding) {
	reissue := "make new files with 'relay certs issue', and put them in " + e.CertDir
	var err error
	if e.id, err = pki.Load(e.CertDir); errors.Is(err, fs.ErrPermission) {
		return fail(err.Error(), "run the doctor as the user that owns the key, or with sudo")
	} else if err != nil {
		return fail(err.Error(), reissue)
	}
	cert, now := e.id.Certificate(), time.Now()
	if now.Before(cert.NotBefore) {
		return fail(fmt.Sprintf("it is valid from %s, and this host's clock says %s", date(cert.NotBefore), date(now)), "set the clock")
	}
	if err := e.verify(); err != nil {
		return fail(err.Error(), reissue)
	}
	if role, _ := fleet.ParseRoles(string(e.Role)); role != 0 {
		if err := e.id.Demand(cert, role); err != nil && e.Role != Operator { // any role may look
			return fail(err.Error(), reissue)
		}
	}
	expiry := cert.NotAfter
	if authority := e.id.AuthorityExpiry(); !authority.IsZero() && authority.Before(expiry) {
		expiry, reissue = authority, "renew the intermediate in cert.pem, if that is what expires, or else change the fleet's authority, as docs/design/threat-model.md says"
	}
	if expiry.Sub(now) < renewWithin {
		return warn("it is good only until "+date(expiry), reissue)
	}
	key := filepath.Join(e.CertDir, pki.KeyFile)
	if info, err := os.Stat(key); err == nil && info.Mode()&0o004 != 0 {
		return warn("every user may read the key, and so act as its holder", "chmod o-r "+key)
	}
	return ok("it is good until %s", date(expiry))
}

// verify checks the certificate as a peer with the same authorities would.
func (e *exam) verify() error {
	config := e.id.Client()
	pair, _ := config.GetClientCertificate(nil) // it cannot fail
	options := x509.VerifyOptions{Roots: config.RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	for _, der := range pair.Certificate[1:] {
		if cert, err := x509.ParseCertificate(der); err == nil {
			options.Intermediates.AddCert(cert)
		}
	}
	_, err := pair.Leaf.Verify(options)
	if serves := e.Role == Gateway || e.Role == Front; err == nil && serves && e.Addr.IsValid() {
		options.DNSName, options.KeyUsages = e.Addr.String(), []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		_, err = pair.Leaf.Verify(options)
	}
	return err
}

func date(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }
