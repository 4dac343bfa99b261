package pass

import (
	"testing"
	"time"
)

func TestAHeadThatBeginsAtTheEndOfTheIdleTimeHasItsOwnTimeOnce(t *testing.T) {
	for quiet, want := range map[time.Duration]time.Duration{time.Second: idleTimeout + headTimeout, idleTimeout: idleTimeout} {
		var got time.Duration
		for s := laterHead; s != tooLate; s = s.next(0, quiet) {
			got += stageTimes[s]
		}
		if got != want {
			t.Errorf("a client that has been quiet for %v has %v, not %v", quiet, got, want)
		}
	}
}
