package store_test

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestAStoreThatHasHalfOfTheListIsNotBelievedWhileTheRestIsSilent(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	e := &etcd{t: t, ctx: ctx}
	authority, err := pki.NewAuthority()
	e.check(err)
	stray := storetest.Start(t, authority)
	id, err := pki.Load(stray.Certs)
	e.check(err)
	const silent = "127.0.0.2:2379"
	s, err := store.Connect([]string{silent, storetest.Endpoint}, id.Client, func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == silent {
			return nil, syscall.ECONNREFUSED
		}
		return stray.Dial(ctx, addr)
	})
	e.check(err)
	defer s.Close()
	e.eventually(func() error {
		_, err := s.Layout(ctx)
		if errors.Is(err, store.ErrNoFleet) {
			t.Fatal("it was believed")
		} else if errors.Is(err, store.ErrTwoStores) {
			return nil
		}
		return err
	})
}
