package roll_test

import (
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func TestADrainDoesNotCallAHostSafeThatARollWillPutBack(t *testing.T) {
	r := start(t, waitForFile)
	r.Names = []string{"gw1"}
	drain := func(name string, o admin.DrainOptions) error {
		_, err := r.Admin().DrainToPowerOff(t.Context(), name, o, func(admin.Progress) {})
		return err
	}
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	r.awaitHook(0)
	if err := drain("gw1", admin.DrainOptions{}); err == nil || !strings.Contains(err.Error(), "a roll") {
		t.Errorf("a drain in its turn ended with: %v", err)
	}
	r.check(drain("gw1", admin.DrainOptions{ByHook: true}))
	r.check(drain("gw2", admin.DrainOptions{}))
	r.touch("gw1")
	r.check(<-done)
	r.check(drain("gw1", admin.DrainOptions{}))
}
