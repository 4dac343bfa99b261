package steering_test

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

type routes []steering.Route

func (r routes) Steering(b steering.Bucket) (netip.Addr, steering.Epoch) {
	return r[b].Peer, r[b].Epoch
}

func (r routes) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	r[b] = steering.Route{Peer: owner, Epoch: e}
}

func TestATableSteersToAGatewayUntilItsLastBucketHasAHigherClaim(t *testing.T) {
	from, to := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	table := routes{{Peer: from, Epoch: 4}, {Peer: from, Epoch: 4}, {}}
	for _, step := range []struct {
		claim    steering.Claim
		from, to bool
	}{
		{steering.Claim{Bucket: 0, Epoch: 3}, true, false},
		{steering.Claim{Bucket: 0, Epoch: 5}, true, true},
		{steering.Claim{Bucket: 0, Epoch: 6}, true, true},
		{steering.Claim{Bucket: 2, Epoch: 1}, true, true},
		{steering.Claim{Bucket: 1, Epoch: 5}, false, true},
	} {
		steering.Merge(table, steering.Holdings{Owner: steering.Peer{Addr: to}, Claims: []steering.Claim{step.claim}})
		if owners := steering.Owners(table, 3); owners[from] != step.from || owners[to] != step.to {
			t.Errorf("after %v it steers to the first: %t, and to the second: %t", step.claim, owners[from], owners[to])
		}
	}
}
