package fanout

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The subscriber moves among hubs that lag, lead, lose their routers, or have
// routers that started too late to have its messages, while it takes a little at a time.
func TestMovesNeverLoseOrRepeat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s stream
		var got, want []byte
		anyWorker := rapid.SampledFrom([]*worker{newWorker(&s, 0), newWorker(&s, 0), newWorker(&s, 0)})
		anyTopic := rapid.SampledFrom([]string{"a", "b", "c", "d"})
		anyPlace := func(t *rapid.T) uint64 { return rapid.Uint64Range(0, s.head()).Draw(t, "place") }
		r := anyWorker.Draw(t, "first").join()

		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "count") {
					size := rapid.SampledFrom([]int{1, 1, 1, keptBytes / 2}).Draw(t, "size")
					if m := s.publish(anyTopic.Draw(t, "topic"), size); slices.Contains(r.Topics(), m.Topic) {
						want = append(want, line(m)...)
					}
				}
			},
			"feed": func(t *rapid.T) { anyWorker.Draw(t, "worker").feed(anyPlace(t)) },
			"ask":  func(t *rapid.T) { anyWorker.Draw(t, "worker").ask() },
			"hear": func(t *rapid.T) { anyWorker.Draw(t, "worker").hear(rapid.IntRange(1, 3).Draw(t, "batches")) },
			"subscribe": func(t *rapid.T) {
				r.on.sync()
				r.Add(anyTopic.Draw(t, "topic"))
			},
			"unsubscribe": func(t *rapid.T) {
				topic := anyTopic.Draw(t, "topic")
				r.on.sync()
				got = append(got, r.takeThrough(r.End(topic))...)
				r.Remove(topic)
			},
			"neighbour": func(t *rapid.T) {
				anyWorker.Draw(t, "worker").join(Position{Topic: anyTopic.Draw(t, "topic"), After: anyPlace(t)})
			},
			"take":      func(t *rapid.T) { got = r.Take(got, len(got)+rapid.IntRange(1, 40).Draw(t, "bytes")) },
			"reconnect": func(t *rapid.T) { anyWorker.Draw(t, "worker").reconnect() },
			"restart":   func(t *rapid.T) { anyWorker.Draw(t, "worker").useRouter(anyPlace(t)) },
			"move":      func(t *rapid.T) { r = anyWorker.Draw(t, "worker").join(r.Leave()...) },
		})

		if got = append(got, r.takeThrough(s.head())...); !bytes.Equal(got, want) {
			t.Fatalf("got\n%q\nwant\n%q", bytes.ReplaceAll(got, []byte{0}, nil), bytes.ReplaceAll(want, []byte{0}, nil))
		}
	})
}

func TestAHubGetsOnlyItsTopics(t *testing.T) {
	var s stream
	w := newWorker(&s, 0)
	r := w.join(Position{Topic: "mine", After: 0}, Position{Topic: "dropped", After: 0})
	w.sync()
	r.Remove("dropped")
	w.sync()
	s.publish("dropped", 10_000)
	s.publish("another's", 10_000)
	mine := s.publish("mine", 1)
	if got := r.takeThrough(mine.Seq); !bytes.Equal(got, line(mine)) || w.received > 1000 {
		t.Errorf("got %q, out of %d bytes from the router", got, w.received)
	}
}

func TestHistorySparesTheArchive(t *testing.T) {
	var s stream
	const count = 3000
	for range count {
		s.publish("t", 1)
	}
	w := newWorker(&s, 0)
	w.sync()
	lines := w.join(Position{Topic: "t", After: 0}).takeThrough(count)
	if n := bytes.Count(lines, []byte("\n")); n != count || s.fetches != 0 {
		t.Errorf("replayed %d messages, with %d fetches", n, s.fetches)
	}
}

func TestArchiveHasWhatHistoryDropped(t *testing.T) {
	var s stream
	first := s.publish("quiet", 1)
	for range historyBytes >> 20 {
		s.publish("busy", 1<<20)
	}
	last := s.publish("quiet", 1)

	got := newWorker(&s, 0).join(Position{Topic: "quiet", After: 0}).takeThrough(last.Seq)
	if want := slices.Concat(line(first), line(last)); !bytes.Equal(got, want) || s.fetches == 0 {
		t.Errorf("got %q with %d fetches, want %q", got, s.fetches, want)
	}
}

func TestLostMessagesMakeASubscriberSlow(t *testing.T) {
	s := stream{discarded: 1}
	w := newWorker(&s, 0)
	behind, ahead := w.join(Position{Topic: "t", After: 0}), w.join(Position{Topic: "t", After: 1})
	w.sync()
	s.publish("t", 1)
	second := s.publish("t", 1)

	replaying := newWorker(&s, 2).join(Position{Topic: "t", After: 0})
	if lines := replaying.takeThrough(2); len(lines) > 0 || !replaying.Slow() {
		t.Errorf("a replay across a gap gave %q", lines)
	}

	w.router.Add(second)
	if lines := behind.takeThrough(2); len(lines) > 0 || !behind.Slow() {
		t.Errorf("a feed with a gap gave %q", lines)
	}
	if lines := ahead.takeThrough(2); !bytes.Equal(lines, line(second)) {
		t.Errorf("a subscriber past the gap got %q", lines)
	}
}

func TestATopicThatHasEndedDoesNotResumeAfterAGap(t *testing.T) {
	var s stream
	w := newWorker(&s, 0)
	r := w.join(Position{Topic: "t", After: 0})
	w.sync()
	r.End("t")
	s.publish("t", 1)
	w.sync()
	if positions := r.Leave(); len(positions) > 0 {
		t.Errorf("it would carry on from %v, without message 1", positions)
	}
}

func TestBacklogLimitIsExact(t *testing.T) {
	var s stream
	w := newWorker(&s, 0)
	r := w.join(Position{Topic: "t", After: 0})
	w.sync()
	s.publish("t", MaxBacklog-len("MSG t 1 \n"))
	if w.sync(); r.Slow() {
		t.Fatal("slow at the limit")
	}
	s.publish("t", 0)
	if w.sync(); !r.Slow() {
		t.Fatal("not slow past the limit")
	}
}

func TestLeavingKeepsOthersSubscribed(t *testing.T) {
	var s stream
	w := newWorker(&s, 0)
	var readers []reader
	for range 4 {
		readers = append(readers, w.join(Position{Topic: "t", After: 0}))
	}
	for _, i := range []int{0, 3, 1} {
		readers[i].Leave()
	}
	s.publish("t", 1)
	w.sync()
	for i, r := range readers {
		if got := len(r.Take(nil, 1)) > 0; got != (i == 2) {
			t.Errorf("reader %d has a message: %v", i, got)
		}
	}
	readers[2].Leave()
	if w.sync(); len(w.topics) != 0 || len(w.session.routes) != 0 {
		t.Errorf("topics left: %v, and at the router %v", w.topics, w.session.routes)
	}
}

func FuzzABatchNeverPanics(f *testing.F) {
	f.Add(appendEntry(appendEntry(nil, kindOlder, Message{Seq: 1, Topic: "t", Payload: []byte("x")}), kindAnswer, Message{Topic: "t"}))
	f.Add(appendEntry(nil, kindWant, Message{Topic: "t"}))
	f.Fuzz(func(_ *testing.T, batch []byte) {
		var s stream
		s.publish("t", 1)
		w := newWorker(&s, 0)
		w.join(Position{Topic: "t", After: 1})
		w.session.Receive(batch)
		_ = w.Receive(batch)
	})
}

// It takes the race detector to fail.
func TestTopicsMayBeListedWhileTheHubIsReset(t *testing.T) {
	hub := NewHub(nil, nil)
	s := hub.NewSubscriber(nil, func() {})
	s.Add("news")
	done := make(chan struct{})
	go func() { hub.Reset(); close(done) }()
	if got := s.Topics(); !slices.Equal(got, []string{"news"}) {
		t.Errorf("it has %q", got)
	}
	<-done
}
