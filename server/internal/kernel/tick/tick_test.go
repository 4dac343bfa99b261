package tick

import (
	"testing"
	"time"
)

func TestJobsMeetAndNeverFollowClosely(t *testing.T) {
	const period = 250 * time.Millisecond
	for now := time.Duration(0); now < time.Second; now += 7 * time.Millisecond {
		if wait := until(now, period); (now+wait)%period != 0 || wait < period/2 || wait > 3*period/2 {
			t.Errorf("at %v it waits for %v", now, wait)
		}
	}
}
