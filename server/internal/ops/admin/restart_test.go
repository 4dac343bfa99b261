package admin_test

import (
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/testkit/agenttest"
)

// drainUntil starts a drain of gw1 that has plenty of time, and returns once that has happened.
func drainUntil(t *testing.T, c *admin.Client, happened <-chan struct{}, watch func(admin.Progress)) <-chan error {
	t.Helper()
	done := make(chan error, 1)
	go func() {
		_, err := c.DrainToPowerOff(t.Context(), "gw1", admin.DrainOptions{Deadline: time.Now().Add(5 * time.Minute)}, watch)
		done <- err
	}()
	select {
	case <-happened:
	case err := <-done:
		t.Fatalf("the drain ended too soon: %v", err)
	}
	return done
}

func TestADrainOutlastsTheLossOfItsLastAnswer(t *testing.T) {
	f, c := startIdle(t)
	gw, asked, stopped := f.Gateways[0], make(chan struct{}), make(chan struct{})
	gw.StopAgent()
	gw.Describing = sync.OnceFunc(func() { close(asked); <-stopped })
	gw.StartAgent()
	gw.AwaitReady()

	done := drainUntil(t, c, asked, ignore)
	gw.StopAgent()
	close(stopped)
	gw.StartAgent()
	check(t, <-done)
}

func TestADeadlineOutwaitsAnAgentThatIsStoppedAndStarted(t *testing.T) {
	f, c := start(t)
	gw, waiting := f.Gateways[0], make(chan struct{})
	gw.Worker().Follow(agenttest.Policy{Keeps: "a payment is under way"})
	var last admin.Progress
	noteWaiting := sync.OnceFunc(func() { close(waiting) })
	done := drainUntil(t, c, waiting, func(p admin.Progress) {
		if p.ID != last.ID && p.Seconds < last.Seconds {
			t.Errorf("its time went back from %v s to %v", last.Seconds, p.Seconds)
		}
		if last = p; p.Phase == admin.WaitingForStragglers {
			noteWaiting()
		}
	})
	gw.StopAgent()
	gw.Worker().Follow(agenttest.Policy{})
	gw.StartAgent()
	if check(t, <-done); len(gw.Connections()) > 0 || last.Phase != admin.Done {
		t.Errorf("it ended with %+v", last)
	}
}
