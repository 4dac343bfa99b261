package handoff

import (
	"net/netip"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAnInheritanceBeatsTheSameClaimThatTheDeadNeverStored(t *testing.T) {
	n, claim := newNode(0), steering.Claim{Bucket: 1, Epoch: 5}
	claims := []steering.Claim{claim}
	n.Step(0, Message{From: steering.Peer{Addr: netip.MustParseAddr("10.9.9.9"), Incarnation: 1}, To: n.self, Body: Recall{claim}})
	if b := n.bucket(claim.Bucket); b.route.Epoch != claim.Epoch || b.owned() {
		t.Errorf("it must forward the bucket, and not hold it: %+v", n.bucket(claim.Bucket).route)
	}
	n.Step(0, Inherit{Claims: claims})
	if b := n.bucket(claim.Bucket); !b.owned() {
		t.Errorf("it has not taken the bucket: %+v", b.route)
	}
}
