package backbone_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/fanout/backbone/backbonetest"
)

func TestTheLogSaysWhatItsHeadWasAtAnEarlierTime(t *testing.T) {
	t.Parallel()
	log := backbone.NewClient(t.Context(), backbonetest.Start(t, 1<<26))
	var seqs []uint64
	var times []time.Time
	for i := range 10 {
		seq, err := log.Publish(t.Context(), backbone.Publication{ID: fmt.Sprint(i), Topic: "a"})
		if err != nil {
			t.Fatal(err)
		}
		seqs, times = append(seqs, seq[0]), append(times, time.Now())
		time.Sleep(10 * time.Millisecond)
	}
	for i, at := range times {
		least, most, err := log.HeadAt(t.Context(), at, seqs[0], seqs[9])
		if err != nil || least > seqs[i] || most < seqs[i] {
			t.Errorf("the head was %d, not from %d to %d: %v", seqs[i], least, most, err)
		}
	}
	if _, most, _ := log.HeadAt(t.Context(), times[0].Add(-time.Hour), seqs[0], seqs[9]); most != seqs[0] {
		t.Errorf("an hour before it was %d", most)
	}
}
