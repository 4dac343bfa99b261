package store_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

const (
	buckets = 8
	// patience is only there to end a test that has failed.
	patience = time.Minute
)

var layout = steering.Layout{VIPs: []netip.Addr{netip.MustParseAddr("192.0.2.1")}, Buckets: buckets, HashKey: [16]byte{1}}

// An etcd is a stock server with default limits, and a Store that is connected to it.
type etcd struct {
	*store.Store
	t      *testing.T
	ctx    context.Context
	server *storetest.Server
}

func startEtcd(t *testing.T) *etcd {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	e := &etcd{t: t, ctx: ctx}
	authority, err := pki.NewAuthority()
	e.check(err)
	e.server = storetest.Start(t, authority)
	e.Store = e.connect("127.0.0.1")
	return e
}

func (e *etcd) connect(endpoints ...string) *store.Store {
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	s, err := store.Connect(endpoints, id, e.server.Dial)
	e.check(err)
	e.t.Cleanup(func() { s.Close() })
	return s
}

func (e *etcd) wipe() {
	e.server.Wipe()
	e.eventually(func() error {
		if _, err := e.Layout(e.ctx); !errors.Is(err, store.ErrNoFleet) {
			return fmt.Errorf("the store is not empty: %w", err)
		}
		return nil
	})
}

func (e *etcd) check(err error) {
	e.t.Helper()
	e.expect(err, nil)
}

func (e *etcd) expect(err, want error) {
	e.t.Helper()
	if !errors.Is(err, want) {
		e.t.Fatalf("got the error %v, want %v", err, want)
	}
}

func (e *etcd) eventually(try func() error) {
	e.t.Helper()
	e.check(store.Retry(e.ctx, try))
}

// blocks checks that wait does not return of its own accord.
func (e *etcd) blocks(wait func(context.Context) error) {
	e.t.Helper()
	ctx, cancel := context.WithTimeout(e.ctx, 300*time.Millisecond)
	defer cancel()
	if wait(ctx) == nil {
		e.t.Fatal("it did not wait")
	}
}

func peer(n int, incarnation uint64) steering.Peer {
	return steering.Peer{Addr: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), Incarnation: incarnation}
}

func (e *etcd) init(l steering.Layout, gateways int) error {
	var records []fleet.Gateway
	var owners []steering.Peer
	for n := 1; n <= gateways; n++ {
		owners = append(owners, peer(n, fleet.NeverBooted))
		records = append(records, fleet.Gateway{Name: fmt.Sprint("gw", n), Peer: owners[n-1], Mode: fleet.Serving, Life: fleet.Alive})
	}
	return e.Init(e.ctx, l, records, placement.Deal(l.Buckets, owners))
}

func joinRequest(n int, incarnation uint64) store.JoinRequest {
	return store.JoinRequest{Name: fmt.Sprint("gw", n), Self: peer(n, incarnation), Buckets: buckets}
}

func (e *etcd) join(a store.JoinRequest) *store.Registration {
	e.t.Helper()
	registration, err := e.Join(e.ctx, a)
	e.check(err)
	return registration
}

// startFleet returns a store in which gw1 and gw2 have joined, both as incarnation 7.
func startFleet(t *testing.T) (e *etcd, gw1, gw2 *store.Registration) {
	e = startEtcd(t)
	e.check(e.init(layout, 2))
	return e, e.join(joinRequest(1, 7)), e.join(joinRequest(2, 7))
}

func (e *etcd) members() fleet.Members {
	e.t.Helper()
	members, err := e.Members(e.ctx)
	e.check(err)
	return members
}

func (e *etcd) kill(name string) {
	e.t.Helper()
	g, _ := e.members().Named(name)
	e.check(e.DeclareDead(e.ctx, g))
}

func (e *etcd) publish(t *store.Registration, h steering.Holdings) error {
	return t.Write(e.ctx, failover.Write{Holdings: h})
}

func (e *etcd) setMode(t *store.Registration, mode fleet.Mode) error {
	g := t.Gateway
	g.Mode = mode
	return t.Write(e.ctx, failover.Write{Gateway: &g, Holdings: t.Holdings})
}

// follow returns a function that waits for an update that is wanted.
func (e *etcd) follow() func(wanted func(store.Update) bool) store.Update {
	updates := make(chan store.Update, 100)
	go e.FollowSteering(e.ctx, buckets, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) { updates <- u }})
	return func(wanted func(store.Update) bool) store.Update {
		e.t.Helper()
		for {
			select {
			case u := <-updates:
				if wanted(u) {
					return u
				}
			case <-e.ctx.Done():
				e.t.Fatal("the update never came")
			}
		}
	}
}
