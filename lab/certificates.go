package lab

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/machine"
)

// ServerName is the name in the service's certificate.
const ServerName = "tidewater.test"

func (l *Lab) authorityDir() string { return filepath.Join(l.Dir(), "authority") }

func (l *Lab) issueCertificates(ctx context.Context) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	service, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return errors.Join(
		authority.Save(l.authorityDir()),
		authority.IssueFor(pki.Lifetime, fleet.OperatorRole, l.operatorCerts(), "operator"),
		service.Issue(l.serviceCerts(), ServerName, fabric.VIP4, fabric.VIP6),
		os.Chown(l.serviceFile(pki.KeyFile), machine.Nobody, machine.Nobody),
		inParallel(ctx, l.nodes, func(_ context.Context, n node) error {
			if n.role == Client || n.role == Router {
				return nil
			}
			return n.issueCertificate(authority, pki.Lifetime)
		}),
	)
}

func (f *fault) expireCertificate(context.Context) error { return f.reissue(-time.Minute) }
func (f *fault) renewCertificate(context.Context) error  { return f.reissue(pki.Lifetime) }

func (f *fault) reissue(lifetime time.Duration) error {
	authority, err := pki.OpenAuthority(f.authorityDir())
	if err != nil {
		return err
	}
	return f.node.issueCertificate(authority, lifetime)
}

// Promote gives a node a certificate with one more role, for a daemon that is started there by hand.
func (l *Lab) Promote(name string, role Role) error {
	n, err := l.node(name)
	if err != nil {
		return err
	}
	n.also = append(slices.Clip(n.also), role)
	return (&fault{Lab: l, node: n}).reissue(pki.Lifetime)
}

// issueCertificate gives a node only the roles that it plays.
func (n node) issueCertificate(authority *pki.Authority, lifetime time.Duration) error {
	var roles fleet.Roles
	for _, played := range n.roles() {
		role, _ := fleet.ParseRoles(played) // the backbone has none
		roles |= role
	}
	return authority.IssueFor(lifetime, roles, n.certDir(), n.name, n.port.Addrs()...)
}
