package e2e

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// The workers run for a tenth of the time, as under a CPU quota that is used up.
func TestAGatewayWhoseWorkersAreThrottledEmpties(t *testing.T) {
	f := startOnOne(t)
	clients := crowd.Gather(t, f.Fleet, 200)

	ctx, release := context.WithCancel(t.Context())
	var throttles sync.WaitGroup
	defer throttles.Wait()
	defer release()
	for _, p := range f.MustStatus().Node("gw1").Processes {
		if p.Role == "echo" {
			throttles.Go(func() { throttle(ctx, p.PID) })
		}
	}
	f.MustRelay("drain", "gw1")
	release()
	throttles.Wait()
	f.powerOff("gw1")
	clients.Check()
}

func throttle(ctx context.Context, pid int) {
	for ctx.Err() == nil {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(90 * time.Millisecond)
		_ = syscall.Kill(pid, syscall.SIGCONT)
		time.Sleep(10 * time.Millisecond)
	}
}
