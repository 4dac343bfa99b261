package e2e

import (
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// expectNoKeys fails if any key in the store contains one of parts.
func (f fleet) expectNoKeys(parts ...string) {
	f.t.Helper()
	for _, key := range f.keysWith(parts...) {
		f.t.Errorf("the store still has %s", key)
	}
}

func (f fleet) keysWith(parts ...string) (keys []string) {
	addrs, certs := f.Access()
	etcd := must(store.Dial(addrs[0].String(), must(pki.Load(certs)), f.Dial))
	defer etcd.Close()
	for _, kv := range must(etcd.Get(f.t.Context(), "/relay/", clientv3.WithPrefix())).Kvs {
		if slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(string(kv.Key), part) }) {
			keys = append(keys, string(kv.Key))
		}
	}
	return keys
}

func (f fleet) titles() []placement.Ownership {
	s := f.store()
	buckets := must(s.Layout(f.t.Context())).Buckets
	census, _, err := s.Census(f.t.Context(), buckets)
	check(f.t, err)
	return census.Ownerships(buckets)
}

func TestAGatewayIsRemovedOnlyOnceNoClientNeedsIt(t *testing.T) {
	f := start(t, 3)
	clients := crowd.Gather(t, f.Fleet, 150)
	addr := f.gateway("gw1").Addr.String()
	f.fails(1, words("remove gw9"), "no such gateway or front")
	f.fails(1, words("remove gw1"), "it is serving", "relay drain gw1")
	f.MustRelay("drain", "gw1")
	f.fails(1, words("remove gw1"), "its agent is running")

	f.MustRelay("lab", "fault", "kill-agent", "gw1") // its gate still answers, so no front would declare it dead
	f.MustRelay("remove", "gw1")
	f.expectStates("serving serving")
	f.expectNoKeys("gw1", addr+"/")
	f.MustRelay("drain", "gw2")

	f.MustRelay("lab", "fault", "renew-cert", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	eventually(t, "the new gw1 had workers", func() bool { g := f.gateway("gw1"); return g.State == "serving" && g.Listeners > 0 })
	f.expectNoKeys("removed")
	f.MustRelay("drain", "gw3")
	f.powerOff("gw3")
	clients.Check()
}

func TestAGatewayThatDiedIsRemovedOnceItsBucketsHaveHeirs(t *testing.T) {
	f := start(t, 3)
	f.MustRelay("drain", "gw2", "--to", "gw1") // so that its epochs are not the first
	f.MustRelay("undrain", "gw2")
	addr, before := f.gateway("gw1").Addr, f.titles()
	f.powerOff("gw1")
	f.MustRelay("remove", "gw1")
	for b, title := range f.titles() {
		if was := before[b]; title.Owner.Addr == addr || title.Epoch < was.Epoch || title.Epoch == was.Epoch && title.Owner != was.Owner {
			t.Fatalf("bucket %d was %+v, and is %+v", b, was, title)
		}
	}
	f.expectNoKeys("gw1", addr.String()+"/")
	clients := crowd.Gather(t, f.Fleet, 150)
	f.MustRelay("lab", "fault", "renew-cert", "gw1")
	f.MustRelay("lab", "fault", "restart", "gw1")
	f.MustRelay("drain", "gw2", "--to", "gw1")
	f.powerOff("gw2")
	clients.Check()
}

func TestARemovedFrontHoldsNothingUpAndCountsAgainIfItReturns(t *testing.T) {
	f := start(t, 2)
	clients := crowd.Gather(t, f.Fleet, 150)
	f.MustRelay("drain", "gw2")
	f.powerOff("gw2")
	f.MustRelay("remove", "gw2") // a drain and a death leave all of a front's keys
	f.MustRelay("lab", "fault", "renew-cert", "gw2")
	f.MustRelay("lab", "fault", "restart", "gw2")
	f.fails(1, words("remove front2"), "its daemon is running")
	f.MustRelay("lab", "fault", "kill-agent", "front2")
	f.fails(1, words("remove front2"), "may still carry packets")
	f.MustRelay("lab", "fault", "restart-agent", "front2")
	f.MustRelay("drain", "front2")
	f.MustRelay("lab", "fault", "kill-agent", "front2") // it keeps its table, and remembers being a member
	f.MustRelay("remove", "front2")
	if routed := must(f.RoutedFronts()); !slices.Equal(routed, words("front1")) {
		t.Fatalf("the route has %v", routed)
	}
	f.MustRelay("drain", "gw1")
	f.MustRelay("undrain", "gw1")
	// One key must stay, to tell a removal from a backup that never knew the front.
	if keys := f.keysWith("front2"); len(keys) != 1 || !strings.HasPrefix(keys[0], "/relay/fronts/enrolled/front2/") {
		t.Errorf("the store has %v, and should have only front2's enrolment", keys)
	}

	f.MustRelay("lab", "fault", "renew-cert", "front2")
	f.MustRelay("lab", "fault", "restart-agent", "front2")
	eventually(t, "front2 was in the route", func() bool { return len(must(f.RoutedFronts())) == 2 })
	if members := must(f.store().Members(t.Context())); len(members.Fronts) != 2 {
		t.Fatalf("front2 carries packets, but the fronts are %v", members.Fronts)
	}
	f.MustRelay("drain", "gw2")
	f.powerOff("gw2")
	clients.Check()
}
