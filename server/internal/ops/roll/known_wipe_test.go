package roll_test

import (
	"errors"
	"testing"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/ops/roll"
)

func TestAStoppedRollThatTheStoreLostPatchesNoHostAgain(t *testing.T) {
	r := start(t, `[ $(wc -l < hooks) != 2 ]`)
	bug := testkit.KnownBug(t, "V41b")
	r.Names, r.LockTimeout = []string{"gw1", "gw2"}, roll.DefaultLockTimeout
	if result, err := r.run(); err == nil || len(result.Patched) != 1 {
		t.Fatalf("its second hook did not stop the roll: %+v: %v", result, err)
	}
	r.Store.Wipe()
	client := r.NewAdmin()
	r.Eventually(func() error {
		m, err := client.Store().Members(t.Context())
		if len(m.Gateways) < 3 {
			return errors.Join(errors.New("some gateway has yet to be remembered"), err)
		}
		return client.Store().BeginAdoption(t.Context()) // as a front would
	})
	_, err := roll.Run(t.Context(), client, r.Config)
	if r.check(err); len(r.hooks()) > 3 {
		bug.Errorf("the hook ran for %q", r.hooks())
	}
}
