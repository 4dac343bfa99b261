package front

import (
	"maps"
	"net/netip"
	"slices"
	"testing"

	"github.com/tidewater/relay/server/internal/core/steering"
)

type owners map[steering.Bucket]netip.Addr

func (o owners) Steering(b steering.Bucket) (netip.Addr, steering.Epoch)     { return o[b], 0 }
func (o owners) Steer(b steering.Bucket, owner netip.Addr, _ steering.Epoch) { o[b] = owner }

func TestCopiesGoOnlyFromALateOwnerToALastOwnerThatAnswers(t *testing.T) {
	well, late, gone := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")
	h := newHistory(owners{})
	for b, path := range [][]netip.Addr{{well, late}, {well, late, late}, {late}, {gone, late}, {well, late, well}, {late, well}} {
		for _, owner := range path {
			h.Steer(steering.Bucket(b), owner, 1)
		}
	}
	got := h.fallbacks([]steering.Peer{{Addr: well}, {Addr: late}}, map[netip.Addr]bool{well: true})[0]
	if want := (map[steering.Bucket]netip.Addr{0: well, 1: well}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestCopiesGoToEarlierOwnersToo(t *testing.T) {
	first, second, late := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("10.0.0.3")
	h := newHistory(owners{1: late}) // as its last daemon left it
	h.noteStragglers([]steering.Holdings{{Owner: steering.Peer{Addr: first}, WithStragglers: []steering.Bucket{1}}})
	for _, owner := range []netip.Addr{late, first, second, late} {
		h.Steer(0, owner, 1)
	}
	got := h.fallbacks([]steering.Peer{{Addr: late}}, map[netip.Addr]bool{first: true, second: true})
	if want := []map[steering.Bucket]netip.Addr{{0: second, 1: first}, {0: first}, {}}; !slices.EqualFunc(got, want, maps.Equal) {
		t.Errorf("got %v, want %v", got, want)
	}
}
