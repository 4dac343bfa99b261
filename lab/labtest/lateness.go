package labtest

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab/lateness"
)

// worthTelling is the shortest time that a handoff allows any step.
const worthTelling = 20 * time.Millisecond

// A lateWake is a time for which a core kept this process waiting.
type lateWake struct {
	ended  time.Time
	length time.Duration
}

var host struct {
	watch  sync.Once
	mu     sync.Mutex
	delays []lateWake
}

// reportLateness has a test that fails say how late the host itself ran. It excuses nothing.
func reportLateness(t testing.TB) {
	host.watch.Do(func() { go lateness.Watch(context.Background(), noteDelay) })
	began := time.Now()
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		host.mu.Lock()
		defer host.mu.Unlock()
		var worst lateWake
		for _, d := range host.delays {
			if d.ended.After(began) && d.length > worst.length {
				worst = d
			}
		}
		if worst.length == 0 {
			t.Logf("the host never ran %v late", worthTelling)
		} else {
			t.Logf("the host ran up to %v late, until %s", worst.length.Round(time.Millisecond), worst.ended.Format("15:04:05.000"))
		}
	})
}

func noteDelay(due, now time.Time) {
	if late := now.Sub(due); late >= worthTelling {
		host.mu.Lock()
		defer host.mu.Unlock()
		host.delays = append(host.delays, lateWake{now, late})
	}
}
