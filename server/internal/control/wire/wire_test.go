package wire_test

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const buckets = 16

var (
	alice  = steering.Peer{Addr: netip.MustParseAddr("10.0.0.1"), Incarnation: 7}
	bob    = steering.Peer{Addr: netip.MustParseAddr("10.0.0.2"), Incarnation: 9}
	flow4  = steering.NewFlow(netip.MustParseAddrPort("198.51.100.1:1234"), netip.MustParseAddrPort("192.0.2.1:443"))
	flow6  = steering.NewFlow(netip.MustParseAddrPort("[2001:db8::1]:1234"), netip.MustParseAddrPort("[2001:db8::2]:443"))
	claims = []steering.Claim{{Bucket: 0, Epoch: 1}, {Bucket: buckets - 1, Epoch: steering.MaxEpoch}}

	bodies = []handoff.Body{
		handoff.Offer{Claims: claims, FollowUp: true, Demand: []handoff.Demand{{Port: 443, Conns: 30}, {Port: 80, Conns: 1, VIP: netip.MustParseAddr("2001:db8::1"), User: "shop"}}},
		handoff.Admit{Handoff: 1<<64 - 1, Floor: 3, Room: 4},
		handoff.Refuse{Reason: reason.Overload.Because("full")},
		handoff.Refuse{Reason: reason.Stale.Because("moved"), Owner: bob.Addr, Epoch: 3, Disowned: true},
		handoff.Prepare{
			Conns:      []handoff.Conn{{Flow: flow4, Epoch: 2, Snapshot: []byte("frozen")}, {Flow: flow6, Legs: []steering.Flow{flow4, flow6}, Service: flow6.Service}},
			Stragglers: []handoff.Straggler{{Flow: flow6, Epoch: 4, Holder: alice.Addr}},
			Ended:      []handoff.Ended{{Flow: flow6, For: time.Minute, LastAck: steering.LastAck{Seq: 6, Ack: 7, Clock: 8}}},
			Earlier:    []handoff.Ended{{Flow: flow6, For: time.Second}},
			Quiet:      []handoff.Quiet{{Bucket: 1, Holders: []steering.Peer{alice, bob}}},
			Openings:   []steering.Opening{{Flow: flow4, Terms: steering.Terms{Sent: -time.Second, Seq: 1, Ack: 2, ClientMSS: 3, Timestamps: true}}},
			Waited:     time.Millisecond,
		},
		handoff.Vote{Refused: []handoff.Refusal{{Flow: flow4, Reason: reason.Socket.Because("bad state")}}},
		handoff.Decision{},
		handoff.Decision{Commit: true},
		handoff.Ack{},
		handoff.Query{},
		handoff.Recall{Claim: claims[1]},
		handoff.List{Claim: claims[1], Superseded: []steering.Flow{flow4}},
		handoff.Held{Claim: claims[1], Flows: []handoff.HeldFlow{{Flow: flow4, State: handoff.Open, Age: 48 * time.Hour, Hearing: 3, Oldest: true}, {Flow: flow6}}, Reclaim: true},
	}
	holdings = steering.Holdings{Owner: alice, Claims: claims, Expected: claims, Inherited: claims, Intents: []steering.Intent{{Claim: claims[0], Target: bob}, {Claim: claims[1], Target: bob, Committed: true}}}
)

func message(body handoff.Body) handoff.Message {
	return handoff.Message{From: alice, To: bob, ID: 42, Body: body}
}

func marshal(t testing.TB, m proto.Message) []byte {
	t.Helper()
	encoded, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return encoded
}

func decodeHoldings(encoded []byte) (steering.Holdings, error) {
	var h wire.Holdings
	if err := proto.Unmarshal(encoded, &h); err != nil {
		return steering.Holdings{}, err
	}
	return wire.DecodeHoldings(&h, buckets)
}

func TestHoldingsSurviveTheStore(t *testing.T) {
	if got, err := decodeHoldings(marshal(t, wire.EncodeHoldings(holdings))); err != nil || !reflect.DeepEqual(got, holdings) {
		t.Errorf("stored %+v, and got %+v, %v", holdings, got, err)
	}
}

// A front indexes its table, and a gate packs its routes, by what decodes.
func FuzzDecodeHoldings(f *testing.F) {
	f.Add(marshal(f, wire.EncodeHoldings(holdings)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		h, err := decodeHoldings(encoded)
		if err != nil {
			return
		}
		all := slices.Concat(h.Claims, h.Expected)
		for _, intent := range h.Intents {
			all = append(all, intent.Claim)
		}
		if !h.Owner.Addr.Is4() || slices.ContainsFunc(all, func(c steering.Claim) bool { return c.Bucket >= buckets || c.Epoch > steering.MaxEpoch }) {
			t.Errorf("decoded %+v", h)
		}
	})
}
