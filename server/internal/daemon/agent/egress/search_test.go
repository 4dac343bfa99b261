package egress

import (
	"maps"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

type searched struct {
	host.Egress
	flows map[steering.Flow]int
}

func (s searched) Search(f steering.Flow) error { s.flows[f]++; return nil }

func TestOnlyAnInheritedBucketIsSearchedAndOnlyOnceItIsNotQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := steering.Layout{Buckets: 1024, Egress: []netip.Prefix{netip.MustParsePrefix("10.9.0.1/32")}}
		backend := netip.MustParseAddrPort("10.0.1.5:5432")
		egress := searched{flows: map[steering.Flow]int{}}
		s := NewSearcher(layout, egress, func() fleet.Members { return fleet.Members{} })
		s.NoteLegs(handoff.Leg{Flow: layout.Leg(0, backend, 0)})
		go s.Run(t.Context())

		local, quiet, moving := steering.Route{Kind: steering.Local}, steering.Route{Kind: steering.Local, Quiet: true}, steering.Route{Kind: steering.InHandoff}
		for b, routes := range map[steering.Bucket][]steering.Route{1: {quiet, local, local}, 2: {local}, 3: {quiet}, 4: {moving, quiet, local}} {
			var was steering.Route
			for _, route := range routes {
				s.Plan(handoff.SetBucket{Bucket: b, Route: route}, was)
				was = route
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()

		want := map[steering.Flow]int{}
		for row := range layout.Rows(backend.Addr()) {
			want[layout.Leg(1, backend, row)], want[layout.Leg(2, backend, row)] = 1, 1
		}
		if !maps.Equal(egress.flows, want) {
			t.Errorf("searched %v, want %v", egress.flows, want)
		}
	})
}
