package roll_test

import (
	"strings"
	"testing"
	"time"
)

// sayNothingOfReboots makes it a roll of gw1 alone, whose shutdown drains it unless it is exposed.
func (r *rig) sayNothingOfReboots(exposed bool) {
	g := r.Gateways[0]
	g.StopAgent()
	g.WithoutUnits = exposed
	g.StartAgent()
	r.expectEveryConnection()
	r.Names, r.RebootsUnsaid = []string{g.Name}, true
}

// The first hook stands for an ssh whose far side runs on, and may yet reboot gw1.
func TestAResumedRollLeavesAHostEmptyForTheFarSideOfAHookThatWasEnded(t *testing.T) {
	for name, c := range map[string]struct {
		first string
		stays bool
	}{
		"it timed out":         {"sleep 60", true},
		"its connection broke": {"exit 255", true},
		"it failed by itself":  {"exit 1", false},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, "[ -e gw1 ] || "+c.first)
			if r.sayNothingOfReboots(false); strings.HasPrefix(c.first, "sleep") {
				r.HookTimeout = 100 * time.Millisecond
			}
			if _, err := r.run(); err == nil {
				t.Fatal("the hook did not fail")
			}
			r.touch("gw1")
			r.HookTimeout = time.Minute
			for range 2 { // to run it again says nothing either
				if _, err := r.run(); (err != nil) != c.stays || (r.state("gw1") != "serving") != c.stays {
					t.Fatalf("gw1 is %s, and the roll ended with: %v", r.state("gw1"), err)
				}
			}
			r.RebootsUnsaid = false
			if _, err := r.run(); err != nil || r.state("gw1") != "serving" {
				t.Errorf("gw1 is %s though no reboot can come, and the roll ended with: %v", r.state("gw1"), err)
			}
		})
	}
}

func TestARollMustBeToldOfRebootsToRefillAHostThatNoShutdownDrains(t *testing.T) {
	r := start(t, "true")
	r.sayNothingOfReboots(true)
	if _, err := r.run(); err == nil || r.state("gw1") == "serving" || !strings.Contains(r.said(), "--reboots=false") {
		t.Fatalf("gw1 is %s, and the roll ended with: %v", r.state("gw1"), err)
	}
	r.RebootsUnsaid = false
	if _, err := r.run(); err != nil || r.state("gw1") != "serving" || len(r.hooks()) != 1 {
		t.Errorf("gw1 is %s after the hooks %v, and the roll ended with: %v", r.state("gw1"), r.hooks(), err)
	}
}
