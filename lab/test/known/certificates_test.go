package known

import (
	"path/filepath"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// Each hole has a mark of its own, so that a fix of any one is noticed.
func TestANodesCertificateIsNoOperators(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1})
	stores, _ := r.Access()
	endpoints := []string{stores[0].String()}
	id, err := pki.Load(filepath.Join(r.Dir(), "nodes", "gw3", "certs"))
	r.Check(err)

	t.Run("it cannot drain another gateway", func(t *testing.T) {
		client, err := admin.Connect(endpoints, id, r.Dial)
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if client.Drain(t.Context(), "gw1", 0, func(admin.Progress) {}) == nil {
			t.Errorf("gw3's certificate drained gw1")
		}
	})
	change := func(t *testing.T, on bool) error {
		s, err := store.Connect(endpoints, id, r.Dial)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		return s.SetBalancing(t.Context(), on)
	}
	t.Run("it cannot change the fleet's settings", func(t *testing.T) {
		if change(t, false) == nil {
			t.Errorf("gw3's certificate turned balancing off")
		}
	})

	r.MustRelay("drain", "gw3")
	r.Do("kill", "gw3")
	r.MustRelay("dead", "gw3")
	r.AwaitDead("gw3")
	r.MustRelay("remove", "gw3")
	t.Run("it is revoked when its node is removed", func(t *testing.T) {
		if bug := testkit.KnownBug(t, "V46"); change(t, true) == nil {
			bug.Errorf("the removed gw3's certificate wrote to the store")
		}
	})
}
