package store_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestAnEmptyStoreThatHasHalfOfTheListIsNotBelieved(t *testing.T) {
	if believesHalf(t, false) {
		t.Error("it would be given the fleet")
	}
}

func TestAnotherFleetsStoreThatHasHalfOfTheListIsNotBelieved(t *testing.T) {
	if believesHalf(t, true) {
		t.Error("a command would act on that fleet")
	}
}

// believesHalf has a list of two, of which the other is silent.
func believesHalf(t *testing.T, holdsFleet bool) (believed bool) {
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
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == silent {
			return nil, syscall.ECONNREFUSED
		}
		return stray.Dial(ctx, addr)
	}
	if holdsFleet {
		e.Store, err = store.Connect([]string{storetest.Endpoint}, id, dial)
		e.check(err)
		defer e.Close()
		e.check(e.init(layout, 1))
	}
	s, err := store.Connect([]string{silent, storetest.Endpoint}, id, dial)
	e.check(err)
	defer s.Close()
	s.RefuseHalf(holdsFleet) // as a command does. A daemon must refuse an empty one too
	e.eventually(func() error {
		_, err := s.Layout(ctx)
		if believed = err == nil || errors.Is(err, store.ErrNoFleet); believed || errors.Is(err, store.ErrTwoStores) && strings.Contains(err.Error(), "1 of the 2") {
			return nil
		}
		return err
	})
	return believed
}
