package fanout

import (
	"bytes"
	"runtime"
	"testing"

	"pgregory.net/rapid"
)

// Topics begin and end at places in the past, while the subscriber moves and its hubs lag.
func TestTopicsBeginAndEndAtTheirPlaces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s stream
		var given uint64
		anyWorker := rapid.SampledFrom([]*worker{newWorker(&s, 0), newWorker(&s, 0)})
		anyTopic := rapid.SampledFrom([]string{"a", "b", "c"})
		r, starts := anyWorker.Draw(t, "first").join(), map[string]uint64{}
		take := func(limit int, through uint64) {
			got, last := r.TakeThrough(nil, limit, through)
			var want []byte
			for ; given < last; given++ {
				m := s.messages[given]
				if start, on := starts[m.Topic]; on && m.Seq > start {
					want = append(want, line(m)...)
				}
			}
			if !bytes.Equal(got, want) || last > through {
				t.Fatalf("took %.80q, want %.80q", got, want)
			}
		}
		takeAll := func(through uint64) {
			for r.on.sync(); r.Owed(through); r.on.sync() {
				take(MaxBacklog, through)
				runtime.Gosched() // for the archive
			}
			for _, m := range s.messages[given:through] {
				if start, on := starts[m.Topic]; on && m.Seq > start {
					t.Fatalf("message %d was skipped", m.Seq)
				}
			}
		}
		notYetGiven := func(t *rapid.T) uint64 { return rapid.Uint64Range(given, s.head()).Draw(t, "place") }
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "count") {
					s.publish(anyTopic.Draw(t, "topic"), rapid.SampledFrom([]int{1, 1, keptBytes / 2}).Draw(t, "size"))
				}
			},
			"sync": func(t *rapid.T) { anyWorker.Draw(t, "worker").sync() },
			"subscribe": func(t *rapid.T) {
				topic, place := anyTopic.Draw(t, "topic"), notYetGiven(t)
				r.on.sync()
				r.AddAt(Position{Topic: topic, After: place})
				if _, on := starts[topic]; !on {
					starts[topic] = place
				}
			},
			"unsubscribe": func(t *rapid.T) {
				topic := anyTopic.Draw(t, "topic")
				takeAll(notYetGiven(t))
				r.Drop(topic)
				delete(starts, topic)
			},
			"take": func(t *rapid.T) { take(rapid.IntRange(1, 40).Draw(t, "bytes"), notYetGiven(t)) },
			"restart": func(t *rapid.T) {
				anyWorker.Draw(t, "worker").useRouter(rapid.Uint64Range(0, s.head()).Draw(t, "start"))
			},
			"move": func(t *rapid.T) { r = anyWorker.Draw(t, "worker").join(r.Leave()...) },
		})
		takeAll(s.head())
	})
}

// A topic may begin before messages of others that have been taken.
func TestATopicThatBeginsLateSkipsAndRepeatsNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s stream
		anyWorker := rapid.SampledFrom([]*worker{newWorker(&s, 0), newWorker(&s, 0)})
		anyTopic := rapid.SampledFrom([]string{"a", "b", "c", "d"})
		r, reached := anyWorker.Draw(t, "first").join(), map[string]uint64{}
		next := func(topic string) uint64 {
			for _, m := range s.messages[reached[topic]:] {
				if m.Topic == topic {
					return m.Seq
				}
			}
			return 0
		}
		takeOne := func(*rapid.T) {
			if _, seq := r.TakeThrough(nil, 1, unknown); seq > 0 {
				topic := s.messages[seq-1].Topic
				if want := next(topic); seq != want {
					t.Fatalf("took message %d of %s, want %d", seq, topic, want)
				}
				reached[topic] = seq
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "count") {
					s.publish(anyTopic.Draw(t, "topic"), rapid.SampledFrom([]int{1, 1, keptBytes / 2}).Draw(t, "size"))
				}
			},
			"sync": func(t *rapid.T) { anyWorker.Draw(t, "worker").sync() },
			"subscribe": func(t *rapid.T) {
				topic, place := anyTopic.Draw(t, "topic"), rapid.Uint64Range(0, s.head()).Draw(t, "place")
				r.on.sync()
				r.AddAt(Position{Topic: topic, After: place})
				if _, on := reached[topic]; !on {
					reached[topic] = place
				}
			},
			"take": func(t *rapid.T) {
				for range rapid.IntRange(1, 10).Draw(t, "count") {
					takeOne(t)
				}
			},
			"restart": func(t *rapid.T) {
				anyWorker.Draw(t, "worker").useRouter(rapid.Uint64Range(0, s.head()).Draw(t, "start"))
			},
			"move": func(t *rapid.T) { r = anyWorker.Draw(t, "worker").join(r.Leave()...) },
		})
		for r.on.sync(); r.Owed(s.head()); r.on.sync() {
			takeOne(t)
			runtime.Gosched() // for the archive
		}
		for topic := range reached {
			if seq := next(topic); seq != 0 {
				t.Fatalf("message %d was skipped", seq)
			}
		}
	})
}
