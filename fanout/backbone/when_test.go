package backbone_test

import (
	"context"
	"errors"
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

// The log's answer is held up, as by a cut. Its clock would then seem to be that much behind.
func TestOneSlowAnswerDoesNotBlurTheLogsClock(t *testing.T) {
	t.Parallel()
	const gap = time.Second
	path := backbonetest.NewPath(t, backbonetest.Start(t, 1<<26))
	log := backbone.NewClient(t.Context(), path.Addr())
	publish(t, log, numbered(1, 3)...)
	time.Sleep(gap)
	at := time.Now()
	path.Hold()
	time.AfterFunc(gap*3/2, path.Release)
	if least, most, err := log.HeadAt(t.Context(), at, 0, 3); err != nil || least != 3 || most != 3 {
		t.Errorf("the head was 3, not from %d to %d: %v", least, most, err)
	}
}

// The search then takes longer than any one question may.
func TestTheLogsClockIsFoundOverASlowLink(t *testing.T) {
	t.Parallel()
	const messages = 256
	path := backbonetest.NewPath(t, backbonetest.Start(t, 1<<26))
	log := backbone.NewClient(t.Context(), path.Addr())
	publish(t, log, numbered(1, messages)...)
	path.Delay(150 * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, most, err := log.HeadAt(ctx, time.Now(), 0, messages); err != nil || most != messages {
		t.Errorf("the head was %d, not %d: %v", messages, most, err)
	}
}

func TestASearchOfTheLogsClockEndsWithItsContext(t *testing.T) {
	t.Parallel()
	const messages = 256
	path := backbonetest.NewPath(t, backbonetest.Start(t, 1<<26))
	log := backbone.NewClient(t.Context(), path.Addr())
	publish(t, log, numbered(1, messages)...)
	path.Delay(400 * time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	began := time.Now()
	_, _, err := log.HeadAt(ctx, began, 0, messages)
	if took := time.Since(began); !errors.Is(err, context.DeadlineExceeded) || took > 5*time.Second { // the whole search takes 7 s
		t.Errorf("got %v after %v", err, took)
	}
}
