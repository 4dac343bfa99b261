package agent_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

// That it still ends in time is tested in package drain, on a fake clock.
func TestADrainGivesWayToABurstAndSaysSo(t *testing.T) {
	f, conns := start(t, 2)
	f.Gateways[0].SwellTraffic()
	said, ended := make(chan struct{}), make(chan error, 1)
	say := sync.OnceFunc(func() { close(said) })
	go func() { // with a deadline, so that it has time to learn what is usual
		ended <- f.Admin().Drain(t.Context(), "gw1", 30*time.Second, func(p admin.Progress) {
			if strings.Contains(strings.Join(p.WaitingFor, ";"), "busy with a burst") {
				say()
			}
		})
	}()
	select {
	case <-said:
	case err := <-ended:
		t.Fatalf("it never said why it waited, and ended with %v", err)
	}
	awaitLog(f, f.Gateways[0], `the drain is waiting.* reason=overload`)
	check(t, <-ended)
	expectOn(f, f.Gateways[1], conns)
}
