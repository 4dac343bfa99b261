package backbone

import (
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/internal/testkit"
)

// findsHead has message n published at second n, and asks for the head at 3.5 s. The clock is out while it stamps 3 and 4.
func findsHead(step time.Duration) bool {
	start := time.Now()
	at := func(d time.Duration) *reading { return &reading{said: start.Add(d), sent: start.Add(d)} }
	least, most, _ := Moment{start.Add(3500 * time.Millisecond), at(0)}.head(at(7*time.Second), 1, 6, func(seq uint64) (time.Time, error) {
		stamp := start.Add(time.Duration(seq) * time.Second)
		if seq == 3 || seq == 4 {
			stamp = stamp.Add(step)
		}
		return stamp, nil
	})
	return least <= 3 && 3 <= most && (step != 0 || least == most)
}

func TestAStepOfTheLogsClockThatIsUndoneLeavesMessagesInDoubt(t *testing.T) {
	for _, step := range []time.Duration{0, 5 * time.Second, -5 * time.Second, time.Hour, -time.Hour} {
		if !findsHead(step) {
			t.Errorf("after a step of %v, the head is wrong", step)
		}
	}
}

func TestASmallStepOfTheLogsClockThatIsUndoneIsNoticedToo(t *testing.T) {
	shows := testkit.KnownBug(t, "V54b")
	shows(!findsHead(700 * time.Millisecond))
}
