package admin

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
)

func TestAZoneIsLookedUpUntilItsDeadlineWhileTheStoreIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := store.Connect([]string{"127.0.0.1"}, new(pki.Identity),
			func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		deadline := time.Now().Add(3 * reachTimeout)
		if _, err := (&Client{store: s}).Zone(t.Context(), "zone1", deadline); !errors.Is(err, store.ErrUnreachable) || time.Until(deadline) > 0 {
			t.Errorf("it gave up %v early: %v", time.Until(deadline), err)
		}
	})
}
