package store_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestYourOwnEtcdRefusesAFrontTheFleetsSettings(t *testing.T) {
	bug := testkit.KnownBug(t, "V46")
	e, certs := &etcd{t: t, ctx: t.Context()}, t.TempDir()
	authority, err := pki.NewAuthority()
	e.check(err)
	e.server = storetest.Start(t, authority)
	e.check(e.connect(storetest.Endpoint).Init(e.ctx, layout, nil, nil))
	e.check(authority.IssueFor(pki.Lifetime, fleet.FrontRole, certs, "front1"))
	id, err := pki.Load(certs)
	e.check(err)
	front, err := store.Connect([]string{storetest.Endpoint}, id, e.server.Dial)
	e.check(err)
	defer front.Close()
	if front.SetBalancing(e.ctx, true) == nil {
		bug.Errorf("a front turned balancing on")
	}
}
