package roll_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/tidewater/relay/server/internal/core/fleet"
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
	r.check(drain("gw1", admin.DrainOptions{By: fleet.ByRoll}))
	r.check(drain("gw2", admin.DrainOptions{}))
	r.touch("gw1")
	r.check(<-done)
	if state := r.state("gw1"); state != "drained" {
		t.Errorf("the roll has left it %s", state)
	}
	r.check(drain("gw1", admin.DrainOptions{}))
}

func TestARollLiftsItsHooksDrainAndOneThatANewDiskKnowsNothingOf(t *testing.T) {
	for name, hook := range map[string]func(*rig){
		"a drain": func(r *rig) {
			_, err := r.Admin().DrainToPowerOff(r.t.Context(), "gw1", admin.DrainOptions{By: fleet.ByRoll}, func(admin.Progress) {})
			r.check(err)
		},
		"a new disk": func(r *rig) { r.Gateways[0].Disk = r.t.TempDir(); r.Gateways[0].Boot() },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, waitForFile)
			r.Names = []string{"gw1"}
			done := make(chan error, 1)
			go func() { _, err := r.run(); done <- err }()
			r.awaitHook(0)
			hook(r)
			r.touch("gw1")
			if r.check(<-done); r.state("gw1") != "serving" {
				t.Errorf("it is left %s", r.state("gw1"))
			}
		})
	}
}

func TestAnOperatorsDrainBeforeAResumedHookOutlivesANewDisk(t *testing.T) {
	r := start(t, `[ $(wc -l < hooks) != 1 ] && `+waitForFile)
	r.Names = []string{"gw1"}
	if _, err := r.run(); err == nil {
		t.Fatal("its hook did not stop the roll")
	}
	r.check(r.Admin().UndrainHost(t.Context(), "gw1"))
	_, err := r.Admin().DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{}, func(admin.Progress) {})
	r.check(err)
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(1)
	g.Disk = t.TempDir()
	g.Boot()
	r.touch("gw1")
	if r.check(<-done); r.state("gw1") != "drained" {
		t.Errorf("the roll has left it %s", r.state("gw1"))
	}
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
