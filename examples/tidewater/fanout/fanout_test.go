package fanout

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"github.com/tidewater/relay/examples/tidewater/backbone"
)

// A stream is the backbone, in memory.
type stream struct {
	mu        sync.Mutex
	messages  []backbone.Message
	discarded uint64
	fetches   int
}

func (s *stream) publish(topic string, size int) backbone.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := backbone.Message{Seq: uint64(len(s.messages) + 1), Topic: topic, Payload: make([]byte, size)}
	s.messages = append(s.messages, m)
	return m
}

func (s *stream) Fetch(_ context.Context, after uint64) ([]backbone.Message, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fetches++
	rest := s.messages[max(after, s.discarded):]
	return rest[:min(len(rest), 7)], nil
}

// feed brings hub up to message head.
func (s *stream) feed(hub *Hub, head uint64) {
	for hub.history.head < head {
		hub.Deliver(s.messages[hub.history.head])
	}
}

// A reader is a subscriber that can wait for news.
type reader struct {
	*Subscriber
	news chan struct{}
}

func join(hub *Hub, positions ...Position) reader {
	r := reader{news: make(chan struct{}, 1)}
	r.Subscriber = hub.NewSubscriber(func() {
		select {
		case r.news <- struct{}{}:
		default:
		}
	})
	r.Join(positions)
	return r
}

func (r reader) takeThrough(seq uint64) (lines []byte) {
	for {
		if lines = r.Take(lines, MaxBacklog*2); !r.Owed(seq) || r.Slow() {
			return lines
		}
		<-r.news
	}
}

// The subscriber moves among hubs that lag, lead, or started too late to have
// its messages, while it takes a little at a time.
func TestMovesNeverLoseOrRepeat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s stream
		var got, want []byte
		hubs := []*Hub{NewHub(0, &s), NewHub(0, &s), NewHub(0, &s)}
		anyHub := rapid.IntRange(0, len(hubs)-1)
		anyTopic := rapid.SampledFrom([]string{"a", "b", "c", "d"})
		head := func() uint64 { return uint64(len(s.messages)) }
		r := join(hubs[0])

		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "count") {
					if m := s.publish(anyTopic.Draw(t, "topic"), 1); slices.Contains(r.Topics(), m.Topic) {
						want = append(want, newMessage(m).line...)
					}
				}
			},
			"feed": func(t *rapid.T) {
				s.feed(hubs[anyHub.Draw(t, "hub")], rapid.Uint64Range(0, head()).Draw(t, "head"))
			},
			"subscribe": func(t *rapid.T) {
				s.feed(r.hub, head())
				r.Add(anyTopic.Draw(t, "topic"))
			},
			"unsubscribe": func(t *rapid.T) {
				topic := anyTopic.Draw(t, "topic")
				s.feed(r.hub, head())
				got = append(got, r.takeThrough(r.End(topic))...)
				r.Remove(topic)
			},
			"take":    func(t *rapid.T) { got = r.Take(got, len(got)+rapid.IntRange(1, 40).Draw(t, "bytes")) },
			"restart": func(t *rapid.T) { hubs[anyHub.Draw(t, "hub")] = NewHub(head(), &s) },
			"move":    func(t *rapid.T) { r = join(hubs[anyHub.Draw(t, "hub")], r.Leave()...) },
		})

		s.feed(r.hub, head())
		if got = append(got, r.takeThrough(head())...); !bytes.Equal(got, want) {
			t.Fatalf("got\n%q\nwant\n%q", got, want)
		}
	})
}

func TestHistorySparesTheArchive(t *testing.T) {
	var s stream
	hub := NewHub(0, &s)
	for range 3 * replayPage {
		hub.Deliver(s.publish("t", 1))
	}
	lines := join(hub, Position{"t", 0}).takeThrough(3 * replayPage)
	if n := bytes.Count(lines, []byte("\n")); n != 3*replayPage || s.fetches != 0 {
		t.Errorf("replayed %d messages, with %d fetches", n, s.fetches)
	}
}

func TestArchiveHasWhatHistoryDropped(t *testing.T) {
	var s stream
	hub := NewHub(0, &s)
	first := s.publish("quiet", 1)
	for range historyBytes >> 20 {
		s.publish("busy", 1<<20)
	}
	last := s.publish("quiet", 1)
	s.feed(hub, last.Seq)

	got := join(hub, Position{"quiet", 0}).takeThrough(last.Seq)
	if want := slices.Concat(newMessage(first).line, newMessage(last).line); !bytes.Equal(got, want) || s.fetches == 0 {
		t.Errorf("got %q with %d fetches, want %q", got, s.fetches, want)
	}
}

func TestLostMessagesMakeASubscriberSlow(t *testing.T) {
	s := stream{discarded: 1}
	s.publish("t", 1)
	second := s.publish("t", 1)

	replaying := join(NewHub(2, &s), Position{"t", 0})
	if lines := replaying.takeThrough(2); len(lines) > 0 || !replaying.Slow() {
		t.Errorf("a replay across a gap gave %q", lines)
	}

	hub := NewHub(0, &s)
	behind, ahead := join(hub, Position{"t", 0}), join(hub, Position{"t", 1})
	hub.Deliver(second)
	if lines := behind.takeThrough(2); len(lines) > 0 || !behind.Slow() {
		t.Errorf("a feed with a gap gave %q", lines)
	}
	if lines := ahead.takeThrough(2); !bytes.Equal(lines, newMessage(second).line) {
		t.Errorf("a subscriber past the gap got %q", lines)
	}
}

func TestBacklogLimitIsExact(t *testing.T) {
	var s stream
	hub := NewHub(0, &s)
	r := join(hub, Position{"t", 0})
	hub.Deliver(s.publish("t", MaxBacklog-len("MSG t 1 \n")))
	if r.Slow() {
		t.Fatal("slow at the limit")
	}
	if hub.Deliver(s.publish("t", 0)); !r.Slow() {
		t.Fatal("not slow past the limit")
	}
}

func TestLeavingKeepsOthersSubscribed(t *testing.T) {
	var s stream
	hub := NewHub(0, &s)
	var readers []reader
	for range 4 {
		readers = append(readers, join(hub, Position{"t", 0}))
	}
	for _, i := range []int{0, 3, 1} {
		readers[i].Leave()
	}
	hub.Deliver(s.publish("t", 1))
	for i, r := range readers {
		if got := len(r.Take(nil, 1)) > 0; got != (i == 2) {
			t.Errorf("reader %d has a message: %v", i, got)
		}
	}
	if readers[2].Leave(); len(hub.topics) != 0 {
		t.Errorf("topics left: %v", hub.topics)
	}
}
