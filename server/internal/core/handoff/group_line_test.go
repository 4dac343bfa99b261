package handoff

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/reason"
)

func TestAStragglersDialWaitsLongerForAMoveThatIsOnlySlow(t *testing.T) {
	for owner, want := range map[string]time.Duration{"slow": time.Minute, "silent": time.Minute, "refusing": 10 * time.Second} {
		n, b := dialer(3)
		leave(t, n, b)
		const began = time.Hour
		waited := time.Duration(0)
		for ; waited < 2*want; waited += 100 * time.Millisecond {
			now := began + waited
			if owner != "silent" {
				b.hearFromOwner(now)
			}
			if owner == "refusing" {
				b.entry(theFlow).stays, b.refusals.last = reason.NoWorker.Because("it has none"), now
			}
			if only[Dialed](t, n.Step(now, aDial)).Refused.Code == reason.NoAddress {
				break
			}
		}
		if waited != want {
			t.Errorf("with a %s owner it dials from the host after %v, and should after %v", owner, waited, want)
		}
	}
}
