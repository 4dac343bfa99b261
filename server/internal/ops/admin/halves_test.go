package admin_test

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/testkit/storetest"
)

func TestACommandRefusesAFleetThatHasOnlyHalfOfTheList(t *testing.T) {
	f, _ := startIdle(t)
	c := f.AdminOf("127.0.0.2", storetest.Endpoint)
	f.Eventually(func() error {
		if _, err := c.Store().Members(t.Context()); err == nil {
			t.Fatal("it believed that store, though the silent one may be the operator's")
		} else if !errors.Is(err, store.ErrTwoStores) {
			return err
		}
		return nil
	})
}
