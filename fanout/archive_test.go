package fanout

import (
	"bytes"
	"slices"
	"testing"
)

func TestSubscribersShareOneReadingOfTheArchive(t *testing.T) {
	var s stream
	const count, readers = 700, 50
	var lines [][]byte
	for range count {
		lines = append(lines, line(s.publish("t", 1)))
	}
	w := newWorker(&s, count)
	var behind []reader
	for i := range readers {
		behind = append(behind, w.join(Position{Topic: "t", After: uint64(i * 3)}))
	}
	for i, r := range behind {
		if got := r.takeThrough(count); !bytes.Equal(got, slices.Concat(lines[i*3:]...)) {
			t.Fatalf("reader %d got %q", i, got)
		}
	}
	if pages := count / 7; s.fetches > 3*pages {
		t.Errorf("%d fetches for %d pages", s.fetches, pages)
	}
}

func TestAHoleInAPageIsNotCrossed(t *testing.T) {
	var s stream
	for range 5 {
		s.publish("t", 1)
	}
	s.messages[2] = s.messages[3]
	r := newWorker(&s, 5).join(Position{Topic: "t"})
	if got := r.takeThrough(5); !r.Slow() || bytes.Contains(got, line(s.messages[3])) {
		t.Errorf("got %q; slow: %v", got, r.Slow())
	}
}

func TestASlowSubscriberStaysOwedAndSlow(t *testing.T) {
	var s stream
	w := newWorker(&s, 0)
	r := w.join(Position{Topic: "t"})
	w.sync()
	s.publish("t", MaxBacklog)
	if w.sync(); !r.Owed(r.End("t")) {
		t.Error("it is owed nothing, and never had the message")
	}
	if !w.join(r.Leave()...).Slow() {
		t.Error("a move has hidden the gap")
	}
}
