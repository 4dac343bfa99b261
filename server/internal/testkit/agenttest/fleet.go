// Package agenttest runs a fleet of real agents inside one test, with no root
// and no lab. Each has a twin in memory for its gate (gate.go), its kernel
// (kernel.go), its worker (worker.go) and the network (network.go). The store is
// a real etcd. There are no fronts and no packets: package sim has those.
//
// The twins fail the test if a socket is dumped while it could send, or is
// activated while it can still send from another gateway.
package agenttest

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

// Service is where every connection goes.
var Service = netip.MustParseAddrPort("192.0.2.1:7000")

const (
	// Buckets is how many the fleet has.
	Buckets = 64
	// patience is only there to end a test that has failed.
	patience = time.Minute
)

// places bounds the fleets that run at once. Each is several daemons and an etcd, with a real fleet's timeouts.
// With one for each processor, on a busy machine, every message waits its turn behind all of them, and those run out.
var places = make(chan struct{}, 6)

// A Fleet is gateways named gw1, gw2 and so on, and a store.
type Fleet struct {
	Gateways []*Gateway
	Store    *storetest.Server

	t         testing.TB
	layout    steering.Layout
	leeway    time.Duration
	authority *pki.Authority
	network   *network
	admin     *admin.Client
	clients   uint16 // so far
}

// Start returns once every gateway is serving. A parallel test must have said so by then.
func Start(t testing.TB, gateways int) *Fleet {
	t.Helper()
	return start(t, gateways, Buckets, 0)
}

// StartUnhurried is like Start, but a handoff misses a deadline only if the test holds it up, and not because the machine is busy.
func StartUnhurried(t testing.TB, gateways int) *Fleet {
	t.Helper()
	return start(t, gateways, Buckets, 2*time.Second)
}

// StartLarge is like Start, with so many buckets.
func StartLarge(t testing.TB, gateways int, buckets uint32) *Fleet {
	t.Helper()
	return start(t, gateways, buckets, 0)
}

func start(t testing.TB, gateways int, buckets uint32, leeway time.Duration) *Fleet {
	t.Helper()
	places <- struct{}{}
	t.Cleanup(func() { <-places })
	f := &Fleet{t: t, leeway: leeway, layout: steering.Layout{VIPs: []netip.Addr{Service.Addr()}, Buckets: buckets, HashKey: [16]byte{1}}}
	var err error
	f.authority, err = pki.NewAuthority()
	f.check(err)
	f.Store = storetest.Start(t, f.authority)
	f.network = newNetwork(f.Store.Dial)

	var records []fleet.Gateway
	var owners []steering.Peer
	for n := 1; n <= gateways; n++ {
		g := f.addGateway()
		owners = append(owners, steering.Peer{Addr: g.Addr, Incarnation: fleet.NeverBooted})
		records = append(records, fleet.Gateway{Name: g.Name, Peer: owners[n-1], Mode: fleet.Serving, Life: fleet.Alive})
	}
	f.admin = f.connect()
	s := f.admin.Store()
	f.Eventually(func() error { return s.Init(t.Context(), f.layout, records, placement.Deal(f.layout.Buckets, owners)) })
	for wave := range slices.Chunk(f.Gateways, 16) {
		for _, g := range wave {
			g.Boot()
			t.Cleanup(g.stopAndReport)
		}
		for _, g := range wave {
			g.AwaitReady()
		}
	}
	return f
}

// Join boots one more gateway, of which the store has never heard, and returns once it is serving.
func (f *Fleet) Join() *Gateway {
	f.t.Helper()
	g := f.addGateway()
	g.Boot()
	f.t.Cleanup(g.stopAndReport)
	g.AwaitReady()
	return g
}

func (f *Fleet) addGateway() *Gateway {
	n := len(f.Gateways) + 1
	g := &Gateway{Name: fmt.Sprint("gw", n), Addr: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), Disk: f.t.TempDir(), fleet: f}
	f.Gateways = append(f.Gateways, g)
	return g
}

// Admin returns an operator's client.
func (f *Fleet) Admin() *admin.Client { return f.admin }

// NewAdmin returns a client that has seen nothing of the store.
func (f *Fleet) NewAdmin() *admin.Client { return f.connect() }

func (f *Fleet) connect() *admin.Client { return f.AdminOf(storetest.Endpoint) }

// CutOperatorsFromStore lasts until it is healed.
func (f *Fleet) CutOperatorsFromStore() (heal func()) { return f.network.cut(netip.Addr{}, storeAddr) }

// AdminOf returns a new client whose setting 'store' has those addresses.
func (f *Fleet) AdminOf(endpoints ...string) *admin.Client {
	c, err := admin.Connect(endpoints, f.identity(fleet.OperatorRole, "operator"), f.network.dialer(netip.Addr{}))
	f.check(err)
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (f *Fleet) identity(roles fleet.Roles, name string, addrs ...netip.Addr) *pki.Identity {
	dir := f.t.TempDir()
	f.check(f.authority.IssueFor(pki.Lifetime, roles, dir, name, addrs...))
	id, err := pki.Load(dir)
	f.check(err)
	return id
}

// Connections returns the state of every connection that is being served. It
// fails the test if two gateways serve the same one.
func (f *Fleet) Connections() map[steering.Flow]string {
	all, on := map[steering.Flow]string{}, map[steering.Flow]*Gateway{}
	for _, g := range f.Gateways {
		for flow, state := range g.Connections() {
			if first := on[flow]; first != nil {
				if _, still := first.Connections()[flow]; still { // or it has moved since that was read
					f.t.Errorf("%v is served by %s, and by another", flow, g.Name)
				}
			}
			all[flow], on[flow] = state, g
		}
	}
	return all
}

// Eventually waits until try succeeds.
func (f *Fleet) Eventually(try func() error) {
	f.t.Helper()
	err := try()
	for begun := time.Now(); err != nil && time.Since(begun) < patience; err = try() {
		time.Sleep(5 * time.Millisecond)
	}
	f.check(err)
}

func (f *Fleet) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}
