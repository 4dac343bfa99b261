package roll_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

func TestADrainThatCutAClientOffStopsTheRoll(t *testing.T) {
	r := start(t, "true")
	for _, g := range r.Gateways {
		g.Worker().Follow(agenttest.Policy{Closes: 1})
	}
	result, err := r.run()
	if err == nil || len(r.hooks()) > 0 || len(result.Failed) != 1 || !strings.Contains(fmt.Sprint(result.Failed), "cut off") {
		t.Errorf("it ran the hooks of %q, and ended with %+v: %v", r.hooks(), result, err)
	}
}

func TestACancelledDrainStopsTheRoll(t *testing.T) {
	for name, cancel := range map[string]func(*rig) error{
		"cancel":  func(r *rig) error { _, err := r.Admin().CancelHost(r.t.Context(), "gw1"); return err },
		"undrain": func(r *rig) error { return r.Admin().UndrainHost(r.t.Context(), "gw1") },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "true")
			again := make(chan struct{})
			r.Names, r.Within, r.Stop = []string{"gw1"}, time.Hour, again
			r.Say = func(line string) {
				if r.say(line); strings.Contains(line, "trying any target") {
					close(again)
				}
			}
			done := make(chan string, 1)
			go func() { result, _ := r.run(); done <- result.Failed["gw1"] }()
			r.Eventually(func() error {
				if state := r.state("gw1"); state != "draining" {
					return fmt.Errorf("it is %s", state)
				}
				return nil
			})
			r.check(cancel(r))
			if why := <-done; !strings.Contains(why, "cancelled") || len(r.hooks()) > 0 || r.state("gw1") != "serving" {
				t.Errorf("gw1 is %s, and its turn ended with %q", r.state("gw1"), why)
			}
		})
	}
}
