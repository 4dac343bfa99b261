package agent

import (
	"maps"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
)

type searched struct {
	host.Egress
	flows map[steering.Flow]int
}

func (s searched) Search(f steering.Flow) error { s.flows[f]++; return nil }

type bucketRoutes struct {
	host.Routes
	routes map[steering.Bucket]steering.Route
}

func (r bucketRoutes) Bucket(b steering.Bucket) steering.Route { return r.routes[b] }

func TestOnlyAnInheritedBucketIsSearchedAndOnlyOnceItIsNotQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		layout := steering.Layout{Buckets: 1024, Egress: []netip.Prefix{netip.MustParsePrefix("10.9.0.1/32")}}
		backend := netip.MustParseAddrPort("10.0.1.5:5432")
		egress, gate := searched{flows: map[steering.Flow]int{}}, bucketRoutes{routes: map[steering.Bucket]steering.Route{}}
		l := &loop{layout: layout, gate: gate, memory: &member.Memory{}, searcher: newSearcher(layout, egress)}
		l.searcher.noteLegs(handoff.Leg{Flow: layout.Leg(0, backend, 0)})
		go l.searcher.run(t.Context())

		local, quiet, moving := steering.Route{Kind: steering.Local}, steering.Route{Kind: steering.Local, Quiet: true}, steering.Route{Kind: steering.InHandoff}
		for b, routes := range map[steering.Bucket][]steering.Route{1: {quiet, local, local}, 2: {local}, 3: {quiet}, 4: {moving, quiet, local}} {
			for _, route := range routes {
				l.planSearch(handoff.SetBucket{Bucket: b, Route: route})
				gate.routes[b] = route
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
