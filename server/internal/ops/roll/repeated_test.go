package roll_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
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
	r.check(r.Admin().DrainWith(t.Context(), "gw1", admin.DrainOptions{By: fleet.ByShutdown}, func(admin.Progress) {}))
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

func TestAnotherRebootJustAsTheHookBeginsIsNotTakenForItsOwn(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots, r.Names = true, []string{"gw1"}
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(0)
	g.Boot() // a crash; the hook then gets in, and asks for its reboot, which begins with the unit's drain
	g.AwaitReady()
	r.Eventually(func() error {
		return r.Admin().DrainHost(t.Context(), g.Name, admin.DrainOptions{By: fleet.ByShutdown}, func(admin.Progress) {})
	})
	r.touch(g.Name)
	for range 30 {
		if time.Sleep(100 * time.Millisecond); r.state(g.Name) == "serving" {
			t.Fatal("it was undrained before the hook's reboot")
		}
	}
	g.Boot()
	if r.check(<-done); r.state(g.Name) != "serving" {
		t.Errorf("after that reboot it is %s", r.state(g.Name))
	}
	r.expectEveryConnection()
}

func TestNorOnAHostThatNoShutdownDrains(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots, r.Names = true, []string{"gw1"}
	r.HealthTimeout += time.Minute // for which this test keeps the reboot back
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(0)
	g.WithoutUnits = true
	g.Boot() // a crash; the hook then gets in, and asks for its reboot
	r.touch(g.Name)
	select {
	case err := <-done:
		t.Fatalf("it was undrained before the hook's reboot: %v", err)
	case <-time.After(time.Minute):
	}
	g.Boot()
	if r.check(<-done); r.state(g.Name) != "serving" {
		t.Errorf("after that reboot it is %s", r.state(g.Name))
	}
	r.expectEveryConnection()
}

func TestNoWaitMakesARollFillAHostThatMayRebootUndrained(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots, r.Names, r.HealthTimeout = true, []string{"gw1"}, time.Second
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(0)
	g.WithoutUnits = true
	g.Boot() // a crash; the hook then gets in, and asks for its reboot
	g.AwaitReady()
	r.touch(g.Name)
	err := <-done
	r.Eventually(func() error { // on a busy machine it may be late for its health first
		if err == nil {
			t.Fatal("it was undrained before the hook's reboot")
		} else if strings.Contains(r.said(), "it stays drained: it booted before its hook ended") {
			return nil
		}
		_, err = r.run()
		return errors.New("the roll has not said why it stays drained")
	})
	g.Boot()
	r.HealthTimeout = time.Minute
	if _, err := r.run(); err != nil || r.state(g.Name) != "serving" || len(r.hooks()) != 1 {
		t.Errorf("after that reboot, and the hooks %q, it is %s: %v", r.hooks(), r.state(g.Name), err)
	}
	r.expectEveryConnection()
}

func TestABootThatBeganAfterTheHookNeedsNoUnits(t *testing.T) {
	r := start(t, waitForFile)
	r.Reboots, r.Names = true, []string{"gw1"}
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(0)
	g.WithoutUnits = true
	g.StopAgent() // so the roll never hears the old boot again
	r.touch(g.Name)
	r.awaitWords("waiting for it to be healthy")
	g.Boot()
	r.check(<-done)
	r.expectEveryConnection()
}

func TestASecondRebootThatARollWaitsForGetsTheWholeHealthTimeout(t *testing.T) {
	r := start(t, `[ $(wc -l < hooks) = 2 ] && `+waitForFile)
	r.Reboots, r.Names, r.HealthTimeout = true, []string{"gw1"}, 20*time.Second
	if _, err := r.run(); err == nil {
		t.Fatal("the first hook did not stop the roll")
	}
	done := make(chan error, 1)
	go func() { _, err := r.run(); done <- err }()
	g := r.awaitHook(1)
	g.Boot()
	g.AwaitReady()
	r.touch(g.Name)
	r.awaitWords("to reboot once more")
	time.Sleep(r.HealthTimeout + time.Second)
	g.Boot()
	r.check(<-done)
}
