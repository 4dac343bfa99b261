package fanout

import (
	"bytes"
	"runtime"
	"testing"
)

func publishMiB(log *stream, mib int) (lines []byte) {
	for range 16 * mib {
		lines = append(lines, line(log.publish("a", 32<<10))...)
		lines = append(lines, line(log.publish("b", 32<<10))...)
	}
	return lines
}

// settle returns once the hub has queued all that it will until something is taken.
func (w *worker) settle() {
	for busy := true; busy; runtime.Gosched() {
		w.sync()
		w.mu.Lock()
		busy = w.behind.running || len(w.requests) > 0
		w.mu.Unlock()
	}
}

// cutOff returns a subscriber whose hub has just come back, and what it has missed.
func cutOff(mib int) (reader, []byte) {
	w := newWorker(new(stream), 0)
	r := w.join(Position{Topic: "a"}, Position{Topic: "b"})
	w.sync()
	missed := publishMiB(w.log, mib)
	w.feed(w.log.head())
	w.reconnect()
	w.settle()
	return r, missed
}

func TestWhatItsHubMissedDoesNotMakeASubscriberSlow(t *testing.T) {
	for _, moves := range []bool{false, true} {
		r, want := cutOff(20)
		var got []byte
		for round := 1; len(got) < len(want); round++ { // it takes two MiB for each that is published
			for goal := min(len(got)+2<<20, len(want)); len(got) < goal; r.on.settle() {
				if got = r.Take(got, goal); r.Slow() {
					t.Fatalf("it is slow after %d bytes of %d", len(got), len(want))
				}
			}
			if round < 25 {
				want = append(want, publishMiB(r.on.log, 1)...)
			}
			if moves && round%4 == 0 {
				r = newWorker(r.on.log, r.on.log.head()).join(r.Leave()...)
			}
			r.on.settle()
		}
		if !bytes.Equal(got, want) {
			t.Fatal("it got other messages than were published")
		}
	}
}

func TestASubscriberThatLosesGroundWhileCatchingUpIsSlow(t *testing.T) {
	r, _ := cutOff(8)
	publishMiB(r.on.log, 3)
	if r.on.settle(); r.Slow() {
		t.Fatal("it is slow already")
	}
	publishMiB(r.on.log, 2)
	if r.on.settle(); !r.Slow() || r.Lost() {
		t.Fatalf("slow: %v, lost: %v", r.Slow(), r.Lost())
	}
}
