package doctor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
)

// checkRenewal asks the daemons on this host for their certificates. One that cannot read its new files goes on with the old.
func (e *exam) checkRenewal() Finding {
	asked := 0
	for _, ip := range e.id.Certificate().IPAddresses {
		addr, _ := netip.AddrFromSlice(ip)
		for _, port := range []uint16{wire.Port, wire.FrontPort, store.ClientPort} {
			daemon := netip.AddrPortFrom(addr.Unmap(), port)
			if !isLocal(daemon.Addr()) {
				continue
			}
			shown, trusted := e.askIdentity(daemon)
			// Another name is another directory's, and so is all of an etcd that the operator runs.
			if shown == nil || shown.Subject.CommonName != e.id.Certificate().Subject.CommonName {
				continue
			}
			asked++
			remedy := fmt.Sprintf("let the daemon's user read the three files in %s, as with 'chown relay %[1]s/*.pem'", e.CertDir)
			if !shown.Equal(e.id.Certificate()) {
				return fail(fmt.Sprintf("the daemon at %v still shows another certificate, good until %s", daemon, date(shown.NotAfter)), remedy)
			} else if trusted != nil && !slices.EqualFunc(trusted, e.id.Client().RootCAs.Subjects(), slices.Equal) { //nolint:staticcheck // it is not the system's pool
				return fail(fmt.Sprintf("the daemon at %v still trusts other authorities than ca.pem has", daemon), remedy)
			}
		}
	}
	return ok("%d daemons here use these files", asked)
}

// askIdentity returns no certificate if nothing answers.
func (e *exam) askIdentity(daemon netip.AddrPort) (shown *x509.Certificate, authorities [][]byte) {
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	config := e.id.Client()
	config.InsecureSkipVerify, config.NextProtos = true, []string{"h2"} // the old one may have expired, and nothing is sent
	own := config.GetClientCertificate
	config.GetClientCertificate = func(r *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		authorities = r.AcceptableCAs
		return own(r)
	}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", daemon.String())
	if err != nil {
		return nil, nil
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0], authorities
}
