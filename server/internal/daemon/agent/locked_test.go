package agent_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

// trapOne is a trap for the first caller alone, as one socket's lock is. The rest call others.
func trapOne(t *testing.T, others func()) (wait func(), release func()) {
	stick, _, release := trap(t)
	var sprung atomic.Bool
	return func() {
		if !sprung.Swap(true) {
			stick()
		} else {
			others()
		}
	}, release
}

func TestALockedSocketKeepsNoOtherConnectionFromMoving(t *testing.T) {
	f, _ := startUnhurried(t, 2)
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	gw1.Connect(400) // so that its bucket has others
	conns := f.Connections()
	slow, _, hurry := trap(t)
	wait, release := trapOne(t, slow)
	gw1.BeforeDumping(wait)
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	awaitLog(f, gw1, `committed a handoff.* moved=0`) // so they all stay behind with it
	hurry()
	f.Eventually(func() error {
		if left := len(conns) - len(gw2.Connections()); left != 1 {
			return fmt.Errorf("%d connections have not moved", left)
		}
		return nil
	})
	release()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, gw2, conns)
}

func TestALockedSocketIsNotWokenEarlyForAWorkerThatLinksAgain(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	gw1 := f.Gateways[0]
	wait, _, release := trap(t)
	gw1.BeforeDumping(wait)
	check(t, f.Admin().StartDrain(t.Context(), "gw1", admin.DrainOptions{}, ignore))
	awaitLog(f, gw1, `a handoff ends before some of its sockets`)
	reported := make(chan struct{})
	report := sync.OnceFunc(func() { close(reported) })
	gw1.OnEndangered(func() bool { report(); return false })
	gw1.Worker().Relink()
	<-reported
	time.Sleep(300 * time.Millisecond) // the twin fails a verdict that comes meanwhile
	release()
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	expectOn(f, f.Gateways[1], conns)
}

func TestAHandoffEndsThoughASocketThatHasMovedCannotBeDiscarded(t *testing.T) {
	f, conns := startUnhurried(t, 2)
	gw1, gw2 := f.Gateways[0], f.Gateways[1]
	wait, release := trapOne(t, func() {})
	gw1.BeforeDiscarding(wait)
	check(t, f.Admin().Drain(t.Context(), "gw1", 0, ignore))
	if frozen, _ := gw1.Frozen(); frozen == 0 || gw1.Unfenced() > 0 {
		t.Errorf("of %d descriptors that are still frozen, %d could send if their bucket came back", frozen, gw1.Unfenced())
	}
	release()
	expectOn(f, gw2, conns)
}
