package fanout

import (
	"bytes"
	"testing"
)

func TestWhatPiledUpInAShortPauseMakesNobodySlow(t *testing.T) {
	w := newWorker(new(stream), 0)
	r := w.join(Position{Topic: "a"}, Position{Topic: "b"})
	w.sync()
	want := publishMiB(w.log, 10)
	w.Late()
	var got []byte
	for w.settle(); r.Owed(w.log.head()) && !r.Slow(); w.settle() {
		got = r.Take(got, len(want))
	}
	if !bytes.Equal(got, want) {
		t.Fatalf("it got %d bytes of %d", len(got), len(want))
	}
	if err := w.Receive(appendEntry(nil, kindSynced, Message{Seq: w.questions})); err != nil {
		t.Fatal(err)
	}
	w.settle()
	publishMiB(w.log, 5)
	if w.settle(); !r.Slow() {
		t.Error("it may now fall behind for ever")
	}
}
