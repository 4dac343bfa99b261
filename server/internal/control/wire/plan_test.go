package wire

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAReviewCrossesTheWireWhole(t *testing.T) {
	a, b := steering.Peer{Addr: netip.MustParseAddr("10.0.0.1"), Incarnation: 7}, steering.Peer{Addr: netip.MustParseAddr("10.0.0.2")}
	q := failover.Review{Generation: "g", Self: a, Unlisted: []steering.Bucket{1}, Stranded: []steering.Bucket{2}, Others: []steering.Bucket{7}, Partners: []steering.Peer{b}}
	if got, err := DecodeReview(EncodeReview(q), 8); err != nil || !reflect.DeepEqual(got, q) {
		t.Errorf("got %+v: %v", got, err)
	}
	if _, err := DecodeReview(EncodeReview(q), 4); err == nil {
		t.Error("a planner would look up a bucket that the fleet does not have")
	}
	answer := failover.Reviewed{
		Revision: 9, Floor: 3, Inherited: []steering.Claim{{Bucket: 1, Epoch: 4}}, Intended: []steering.Bucket{7}, Dead: []steering.Peer{b},
		Commits: []handoff.ID{5}, Kept: []handoff.ID{6}, ToAcknowledge: []steering.Peer{a}, Spent: []steering.Commit{{Target: a, ID: 5}},
		Tops: map[steering.Bucket]failover.Top{
			0: {Moving: true}, 1: {Owner: a, Epoch: 4, Pending: true, Heirless: true}, 2: {Owner: a, Epoch: 2, Current: true}, 3: {Owner: a, Epoch: 3, Current: true},
		},
	}
	for _, holders := range []handoff.Holders{{Of: map[steering.Bucket][]steering.Peer{1: {a}, 2: nil}}, {Likely: map[steering.Bucket][]netip.Addr{1: {b.Addr}}}} {
		answer.Holders, answer.Skipping = holders, holders.Of == nil
		if got, err := DecodeReviewed(EncodeReviewed(answer), 8); err != nil || !reflect.DeepEqual(got, answer) {
			t.Errorf("got %+v: %v", got, err)
		}
	}
}
