package backbone_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestAStepOfTheLogsClockLeavesMessagesInDoubt(t *testing.T) {
	t.Parallel()
	client := backbone.NewClient(t.Context(), backbonetest.Start(t, 1<<28))
	clock, err := client.NewClock(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	publish := func(id string) {
		if _, err := client.Publish(t.Context(), backbone.Publication{ID: id, Topic: "news"}); err != nil {
			t.Fatal(err)
		}
	}
	publish("before")
	now := clock.Now()
	time.Sleep(2 * time.Second) // no question takes longer
	publish("after")
	for step, want := range map[time.Duration][2]uint64{0: {1, 1}, time.Hour: {0, 1}, -time.Hour: {1, 2}} {
		m := now
		m.SupposeStep(step)
		if least, most, err := clock.HeadAt(t.Context(), m, 0, 2); err != nil || [2]uint64{least, most} != want {
			t.Errorf("after a step of %v, the head was from %d to %d (%v), want %v", step, least, most, err, want)
		}
	}
}
