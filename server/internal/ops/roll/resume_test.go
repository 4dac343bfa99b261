package roll_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/roll"
)

func TestAHostWhoseShutdownIsScheduledStaysDrained(t *testing.T) {
	r := start(t, "true")
	r.Names, r.HealthTimeout = []string{"gw1"}, time.Nanosecond
	r.Gateways[0].ShutdownScheduled.Store(true)
	if result, err := r.run(); !strings.Contains(result.Failed["gw1"], "shutdown scheduled") || r.state("gw1") != "drained" {
		t.Errorf("it is %s, and the roll ended with %+v: %v", r.state("gw1"), result, err)
	}
}

func TestAResumedRollTakesHostsThatServeAgainWithinItsLimits(t *testing.T) {
	r := start(t, `until [ $(wc -l < hooks) -ge 2 ]; do sleep 0.01; done; [ -e mended ]`)
	r.Parallel = 2
	if _, err := r.run(); err == nil || len(r.hooks()) != 2 {
		t.Fatalf("it ran the hooks of %q, and ended with: %v", r.hooks(), err)
	}
	for _, name := range r.hooks() {
		r.check(r.Admin().Undrain(t.Context(), name))
	}
	r.touch("mended")
	r.Parallel, r.lines = 1, nil
	_, err := r.run()
	r.check(err)
	if before, _, _ := strings.Cut(r.said(), ": patched"); strings.Count(before, ": draining") != 1 {
		t.Errorf("it took out more than one at once:\n%s", before)
	}
	r.expectEveryConnection()
}

func TestTheSameCommandFinishesAStoppedRollThatTheStoreLost(t *testing.T) {
	r := start(t, `[ -e mended ]`)
	r.Reserve, r.LockTimeout = func(int) int { return 2 }, roll.DefaultLockTimeout
	if _, err := r.run(); err == nil {
		t.Fatal("its hook did not stop the roll")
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
	r.touch("mended")
	if result, err := roll.Run(t.Context(), client, r.Config); err != nil || len(result.Patched) != 3 || r.state(r.hooks()[0]) != "serving" {
		t.Errorf("it ended with %+v: %v", result, err)
	}
	r.expectEveryConnection()
}
