package backbone

import (
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/internal/testkit"
)

// findsHead has message n published at second n, and asks for the head at 3.5 s. The clock is out while it stamps 3 and 4.
// A router reads it at the given seconds.
func findsHead(step time.Duration, watched ...time.Duration) bool {
	start := time.Now()
	at := func(d time.Duration) *reading { return &reading{said: start.Add(d), sent: start.Add(d)} }
	var watch stepWatch
	for _, second := range watched {
		r := at(second * time.Second)
		if second == 3 || second == 4 {
			r.said = r.said.Add(step)
		}
		watch.note(r)
	}
	var stepped time.Duration
	for _, s := range watch.steps {
		stepped += s.Size
	}
	least, most, _ := Moment{start.Add(3500 * time.Millisecond), at(0)}.head(at(7*time.Second), stepped, 1, 6, func(seq uint64) (time.Time, error) {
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
	for _, step := range []time.Duration{0, 700 * time.Millisecond, -700 * time.Millisecond, 2 * time.Second, -2 * time.Second} {
		if !findsHead(step, 2, 3, 4, 5) || !findsHead(step, 2, 3) {
			t.Errorf("after a step of %v, the head is wrong", step)
		}
	}
}

func TestASmallStepThatNoRouterSawIsNoticedToo(t *testing.T) {
	shows := testkit.KnownBug(t, "V54b")
	shows(!findsHead(700*time.Millisecond, 2, 5))
}

func TestASlowReadingIsNoStep(t *testing.T) {
	var watch stepWatch
	start := time.Now()
	for _, late := range []time.Duration{0, time.Second, 0} {
		watch.note(&reading{said: start.Add(late), sent: start, trip: time.Second})
		watch.note(&reading{said: start, sent: start})
	}
	if len(watch.steps) > 0 {
		t.Error(watch.report())
	}
}

// SupposeUndoneStep makes it seem to c's router that the log's clock was out by d just now.
func (c *Client) SupposeUndoneStep(d time.Duration) {
	for _, out := range []time.Duration{0, d, 0} {
		c.steps.note(&reading{said: time.Now().Add(out), sent: time.Now()})
	}
}
