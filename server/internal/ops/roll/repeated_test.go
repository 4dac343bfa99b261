package roll_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/roll"
)

func TestARepeatedHooksRebootIsNotTakenForTheFirstOnes(t *testing.T) {
	r := start(t, `case $(wc -l < hooks) in 1) exit 255;; 2) `+waitForFile+`;; *) exit 1;; esac`)
	r.Reboots = true
	if _, err := r.run(); err == nil {
		t.Fatal("the first hook did not stop the roll")
	}
	done := make(chan []string, 1)
	go func() { result, _ := r.run(); done <- result.Patched }()
	g := r.awaitHook(1)
	g.Boot() // as the first hook asked; the second then gets in, and asks again
	r.touch(g.Name)
	for range 30 {
		if time.Sleep(100 * time.Millisecond); r.state(g.Name) == "serving" {
			t.Fatalf("%s was undrained before its second reboot", g.Name)
		}
	}
	g.Boot()
	if patched := <-done; len(patched) != 1 || r.state(g.Name) != "serving" {
		t.Errorf("after that reboot it is %s, and the roll has patched %q", r.state(g.Name), patched)
	}
	r.expectEveryConnection()
}

func TestAShutdownInARollsDrainIsNotTakenForTheHooksReboot(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots, r.Within, r.Names = true, time.Hour, []string{"gw1"}
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	r.Eventually(func() error {
		if state := r.state("gw1"); state != "draining" {
			return fmt.Errorf("gw1 is %s", state)
		}
		return nil
	})
	r.check(r.Admin().DrainWith(t.Context(), "gw1", admin.DrainOptions{GoingDown: true}, func(admin.Progress) {}))
	g := r.awaitHook(0)
	g.Boot() // as the shutdown asked; the hook then gets in, and asks again
	r.touch(g.Name)
	for range 30 {
		if time.Sleep(100 * time.Millisecond); r.state(g.Name) == "serving" {
			t.Fatal("it was undrained before the hook's reboot")
		}
	}
	g.Boot()
	r.check(<-done)
	r.expectEveryConnection()
}

// runWithNoFailedDrain interrupts the roll if a drain fails, as one may on a busy host, and resumes it.
// A roll that has seen a drain fail doubts the next reboot, and a resumed one has seen nothing.
func (r *rig) runWithNoFailedDrain() error {
	for {
		ctx, interrupt := context.WithCancel(r.t.Context())
		c := r.Config
		c.Say = func(line string) {
			if r.Say(line); strings.Contains(line, "since the drain failed") {
				interrupt()
			}
		}
		_, err := roll.Run(ctx, r.Admin(), c)
		again := ctx.Err() != nil && r.t.Context().Err() == nil
		if interrupt(); !again {
			return err
		}
	}
}

func TestAnotherRebootJustAsTheHookBeginsIsNotTakenForItsOwn(t *testing.T) {
	r := start(t, waitForFile)
	bug := testkit.KnownBug(t, "W61b")
	r.Reboots, r.Names = true, []string{"gw1"}
	done := make(chan error, 1)
	go func() { done <- r.runWithNoFailedDrain() }()
	g := r.awaitHook(0)
	g.Boot() // a crash; the hook then gets in, and asks for its reboot
	r.touch(g.Name)
	select {
	case err := <-done:
		r.check(err)
		bug.Errorf("it was undrained before the hook's reboot")
	case <-time.After(time.Minute):
		g.Boot()
		r.check(<-done)
	}
}
