package member

import (
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

type plainRoutes struct {
	host.Routes
	r handoff.Leftovers
}

func (p plainRoutes) Bucket(b steering.Bucket) steering.Route          { return p.r.Buckets[b] }
func (p plainRoutes) SetBucket(b steering.Bucket, r steering.Route)    { p.r.Buckets[b] = r }
func (p plainRoutes) Record(s steering.Slot) steering.Record           { return p.r.Records[s] }
func (p plainRoutes) SetRecord(s steering.Slot, r steering.Record)     { p.r.Records[s] = r }
func (p plainRoutes) Flows() (map[steering.Flow]steering.Route, error) { return p.r.Flows, nil }
func (p plainRoutes) SetFlow(f steering.Flow, r steering.Route) error  { p.r.Flows[f] = r; return nil }
func (p plainRoutes) DeleteFlow(f steering.Flow) error                 { delete(p.r.Flows, f); return nil }

func TestTheCopyOfTheRoutesIsWholeOrAbsent(t *testing.T) {
	gate := plainRoutes{r: noRoutes()}
	c := &CopiedRoutes{Routes: gate, buckets: 2, path: filepath.Join(t.TempDir(), "routes"), life: lifeNote{"boot", 7}, log: slog.New(slog.DiscardHandler)}
	defer c.Close()
	expect := func(when string) {
		t.Helper()
		got, found := readCopiedRoutes(c.path, c.life)
		if !found || !maps.Equal(got.Buckets, gate.r.Buckets) || !maps.Equal(got.Flows, gate.r.Flows) || got.Records[0] != gate.r.Records[0] {
			t.Fatalf("%s: found = %t, and it has %+v, not %+v", when, found, got, gate.r)
		}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	peer := netip.MustParseAddr("192.0.2.2")
	flow := steering.NewFlow(netip.MustParseAddrPort("[2001:db8::9]:1"), netip.MustParseAddrPort("[2001:db8::1]:7000"))
	c.SetRecord(0, steering.Record{Phase: steering.Committed, ID: 9, Peer: steering.Peer{Addr: peer, Incarnation: 3}})
	c.SetBucket(0, steering.Route{Kind: steering.Forward, Peer: peer, Epoch: 2, Ceded: true})
	must(c.SetFlow(flow, steering.Route{Kind: steering.Local}))
	expect("in a handoff")
	c.room = 0
	c.SetRecord(0, steering.Record{})
	expect("written afresh")
	must(c.DeleteFlow(flow))
	expect("after it")

	c.add(routeChange{Bucket: &handoff.SetBucket{Bucket: 1, Route: steering.Route{Kind: steering.Local}}})
	info, err := c.file.Stat()
	must(err)
	must(os.Truncate(c.path, info.Size()-1))
	expect("cut short by a crash")

	if _, found := readCopiedRoutes(c.path, lifeNote{"boot", 8}); found {
		t.Error("another incarnation takes it for its own")
	}
	must(c.file.Close())
	c.SetBucket(1, steering.Route{Kind: steering.Local})
	if _, found := readCopiedRoutes(c.path, c.life); found || gate.Bucket(1).Kind != steering.Local {
		t.Error("a write that fails must reach the gate, and leave no copy")
	}
}
