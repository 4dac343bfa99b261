package roll_test

import (
	"strings"
	"sync"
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

func TestNorIfTheRollBeginsDuringThatDrain(t *testing.T) {
	r := start(t, waitForFile)
	r.Names = []string{"gw1"}
	done := make(chan error, 1)
	// The drain has begun by its first report. The roll's turn is then had by undoing it, as a front's withdrawal gives time for.
	begin := sync.OnceFunc(func() {
		r.Eventually(func() error { return r.Admin().Drain(t.Context(), "gw1", 0, func(admin.Progress) {}) })
		r.check(r.Admin().Undrain(t.Context(), "gw1"))
		go func() { _, err := r.run(); done <- err }()
		r.awaitHook(0)
	})
	_, err := r.Admin().DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, func(admin.Progress) { begin() })
	if err == nil || !strings.Contains(err.Error(), "a roll") {
		t.Errorf("it ended with: %v", err)
	}
	r.touch("gw1")
	r.check(<-done)
}

func TestNorIfAStoppedRollHasItOut(t *testing.T) {
	r := start(t, "false")
	r.Names = []string{"gw1"}
	if _, err := r.run(); err == nil {
		t.Fatal("its hook did not stop the roll")
	}
	_, err := r.Admin().DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, func(admin.Progress) {})
	if err == nil || !strings.Contains(err.Error(), "--abandon") {
		t.Errorf("it ended with: %v", err)
	}
}
