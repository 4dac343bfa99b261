package store_test

import (
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
)

// A drain checks the majority only for a host that has a member.
func TestAMemberThatHasNoUsefulNameAndIsNoEndpointIsOnSomeHost(t *testing.T) {
	e := startEtcd(t)
	bug := testkit.KnownBug(t, "O23b")
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	client, err := store.Dial("127.0.0.1", id.Client, e.server.Dial)
	e.check(err)
	defer client.Close()
	_, err = client.MemberAddAsLearner(e.ctx, []string{"http://localhost:1"}) // a voter would cost this store its majority
	e.check(err)

	var voters store.Voters
	e.check(store.Retry(e.ctx, func() error { voters, err = e.ListVoters(e.ctx); return err }))
	if !voters.AllPlaced() {
		bug.Errorf("the members are %+v", voters)
	}
}
