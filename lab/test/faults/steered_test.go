package faults

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// K63 takes a death, two returns and a drain within 300 ms. This makes what those leave: the
// front's last word on a bucket names a gateway that has none, and the store has no later claim.
func TestADrainFailsUntilNoFrontSteersABucketToItsGateway(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	tellFronts := func(gateway string, epoch steering.Epoch) {
		owner := r.Record(gateway).Peer
		news, err := proto.Marshal(wire.EncodeHoldings(steering.Holdings{Owner: owner, Claims: []steering.Claim{{Bucket: 7, Epoch: epoch}}}))
		r.Check(err)
		_, err = r.Member("store1").Put(t.Context(), fmt.Sprint("/relay/steering/claims/", owner.Addr), string(news))
		r.Check(err)
	}
	tellFronts("gw1", 1000)
	if said := r.Relay("drain", "gw1"); said.Code != 1 || !strings.Contains(said.Stderr, "have no new owner yet") {
		t.Fatalf("exit status %d: %s", said.Code, said.Stderr)
	}
	tellFronts("gw2", 1001)
	r.MustRelay("drain", "gw1")
}
