package store_test

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

func TestOneNameIsNotGivenToTwoAddresses(t *testing.T) {
	e, gw1, _ := startFleet(t)
	e.expect(e.AddFront(e.ctx, fleet.Front{Name: gw1.Gateway.Name, Addr: peer(99, 0).Addr, Mode: fleet.Serving}), store.ErrFrontTaken)
	e.check(e.AddFront(e.ctx, fleet.Front{Name: gw1.Gateway.Name, Addr: gw1.Gateway.Addr, Mode: fleet.Serving}))

	e.addFronts("a")
	_, err := e.Join(e.ctx, store.JoinRequest{Name: "a", Self: peer(99, 7), Buckets: buckets})
	e.expect(err, store.ErrNameTaken)
}

func TestAMemberThatIsRejoiningIsOnItsHostButHasNoVote(t *testing.T) {
	e := startEtcd(t)
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	client, err := store.Dial("127.0.0.1", id, e.server.Dial)
	e.check(err)
	defer client.Close()
	_, err = client.MemberAddAsLearner(e.ctx, []string{"http://127.0.0.9:1"})
	e.check(err)

	voters, err := e.Voters(e.ctx)
	e.check(err)
	host := []netip.Addr{netip.MustParseAddr("10.0.0.9"), netip.MustParseAddr("127.0.0.9")}
	if member, found := voters.At(host...); !found || member.Healthy || !voters.CanSpare(host) {
		t.Errorf("the members are %+v", voters)
	}
}
