package store_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestOnlyTheStoreThatHasMostOfTheListIsBelieved(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	e := &etcd{t: t, ctx: ctx}
	authority, err := pki.NewAuthority()
	e.check(err)
	ours, stray := storetest.Start(t, authority), storetest.Start(t, authority)
	id, err := pki.Load(ours.Certs)
	e.check(err)
	const first, second, third = "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3" // nothing is dialled at these ports
	var rebuilt atomic.Bool
	connect := func(endpoints ...string) *store.Store {
		s, err := store.Connect(endpoints, id, func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == third && rebuilt.Load() {
				return stray.Dial(ctx, store.HostPort(storetest.Endpoint))
			}
			return ours.Dial(ctx, store.HostPort(storetest.Endpoint))
		})
		e.check(err)
		t.Cleanup(func() { s.Close() })
		return s
	}
	await := func(s *store.Store, want error) {
		t.Helper()
		e.eventually(func() error {
			if _, err := s.Layout(ctx); errors.Is(err, store.ErrNoFleet) {
				t.Fatal("the stray member was believed")
			} else if !errors.Is(err, want) {
				return fmt.Errorf("it ended with: %w", err)
			}
			return nil
		})
	}
	e.Store = connect(first, second, third)
	e.check(e.init(layout, 1))

	rebuilt.Store(true)
	ours.Stop()
	await(e.Store, store.ErrTwoStores)
	await(connect(first, second, third), store.ErrTwoStores)
	ours.Start()
	await(e.Store, nil)
	await(connect(third, first, second), nil)
}
