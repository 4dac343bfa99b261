package store_test

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

// A stock etcd advertises "localhost", which says nothing of its host.
func TestAMemberWhoseNameHasNoUsefulAddressIsFoundByItsEndpoint(t *testing.T) {
	e, host := startEtcd(t), netip.MustParseAddr("127.0.0.7")
	authority, err := pki.NewAuthority()
	e.check(err)
	e.server.Stop()
	e.server.Certs = t.TempDir()
	e.check(authority.Issue(e.server.Certs, "store", host))
	e.server.Start()
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	s, err := store.Connect([]string{host.String()}, id, func(ctx context.Context, _ string) (net.Conn, error) {
		return e.server.Dial(ctx, store.HostPort(storetest.Endpoint))
	})
	e.check(err)
	defer s.Close()

	var voters store.Voters
	e.check(store.Retry(e.ctx, func() error { voters, err = s.ListVoters(e.ctx); return err }))
	if _, found := voters.At(host); !found {
		t.Errorf("the members are %+v", voters)
	}
}
