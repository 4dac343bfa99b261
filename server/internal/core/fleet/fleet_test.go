package fleet_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

func peer(n byte, incarnation uint64) steering.Peer {
	return steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, 0, n}), Incarnation: incarnation}
}

var members = fleet.Members{
	Gateways: []fleet.Gateway{
		{Name: "alive", Peer: peer(1, 5), Mode: fleet.Serving, Life: fleet.Alive},
		{Name: "dying", Peer: peer(2, 5), Mode: fleet.Serving, Life: fleet.Dying},
		{Name: "dead", Peer: peer(3, 5), Mode: fleet.Serving, Life: fleet.Dead},
		{Name: "draining", Peer: peer(4, 5), Mode: fleet.Draining, Life: fleet.Alive},
		{Name: "neverBooted", Peer: peer(5, fleet.NeverBooted), Mode: fleet.Serving, Life: fleet.Alive},
	},
	Fronts: []fleet.Front{{Name: "front", Addr: peer(6, 0).Addr}},
}

func TestOnlyAPeerThatCanNeverSendAgainIsDead(t *testing.T) {
	for name, c := range map[string]struct {
		peer steering.Peer
		want bool
	}{
		"alive":                       {peer(1, 5), false},
		"whichever is there, alive":   {peer(1, 0), false},
		"an earlier life":             {peer(1, 4), true},
		"dying, so it may still send": {peer(2, 5), false},
		"dead":                        {peer(3, 5), true},
		"whichever is there, dead":    {peer(3, 0), true},
		"unknown to the store":        {peer(9, 5), false},
	} {
		if got := members.IsDead(c.peer); got != c.want {
			t.Errorf("%s: dead is %t", name, got)
		}
	}
}

func TestTheDyingAndTheDeadAreDown(t *testing.T) {
	if got := members.Addrs(fleet.Gateway.Down); !slices.Equal(got, []netip.Addr{peer(2, 0).Addr, peer(3, 0).Addr}) {
		t.Errorf("got %v", got)
	}
}

func TestOnlyALiveServingGatewayTakesBuckets(t *testing.T) {
	for _, g := range members.Gateways {
		if got := g.TakesBuckets(); got != (g.Name == "alive") {
			t.Errorf("%s: got %t", g.Name, got)
		}
	}
}

func TestAddrsBeyondAreTheNewcomers(t *testing.T) {
	got := members.AddrsBeyond(fleet.Members{Gateways: members.Gateways[1:]})
	if !slices.Equal(got, []netip.Addr{peer(1, 0).Addr, peer(6, 0).Addr}) {
		t.Errorf("got %v", got)
	}
}

func TestOnlyWhatARollDoesToOthersIsRoutine(t *testing.T) {
	serving := fleet.Gateway{Name: "gw", Peer: peer(1, 5), Mode: fleet.Serving, Life: fleet.Alive}
	drained := serving
	drained.Mode = fleet.Drained
	for name, c := range map[string]struct {
		was     fleet.Gateway
		change  func(*fleet.Gateway)
		routine bool
	}{
		"a drain":                {serving, func(g *fleet.Gateway) { g.Mode = fleet.Draining }, true},
		"an undrain":             {drained, func(g *fleet.Gateway) { g.Mode = fleet.Serving }, false},
		"a drained one's death":  {drained, func(g *fleet.Gateway) { g.Life = fleet.Dead }, true},
		"a drained one's reboot": {drained, func(g *fleet.Gateway) { g.Incarnation++ }, true},
		"a serving one's death":  {serving, func(g *fleet.Gateway) { g.Life = fleet.Dead }, false},
		"a serving one's reboot": {serving, func(g *fleet.Gateway) { g.Incarnation++ }, false},
		"another one's address":  {drained, func(g *fleet.Gateway) { g.Addr = g.Addr.Next() }, false},
	} {
		before, after := fleet.Members{Gateways: []fleet.Gateway{c.was}}, fleet.Members{Gateways: []fleet.Gateway{c.was}}
		c.change(&after.Gateways[0])
		if after.RoutineSince(before, "other") != c.routine || after.RoutineSince(before, "gw") {
			t.Errorf("%s: routine should be %v, and never for the gateway itself", name, c.routine)
		}
	}
	if members.RoutineSince(fleet.Members{Gateways: members.Gateways}, "other") {
		t.Error("a new front is routine")
	}
}
