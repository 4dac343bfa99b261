package fanout

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"
)

// A stream is the log, in memory.
type stream struct {
	mu        sync.Mutex
	messages  []Message
	discarded uint64
	fetches   int
}

func (s *stream) head() uint64 { return uint64(len(s.messages)) }

func (s *stream) publish(topic string, size int) Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := Message{Seq: s.head() + 1, Topic: topic, Payload: make([]byte, size)}
	s.messages = append(s.messages, m)
	return m
}

func (s *stream) Fetch(_ context.Context, after uint64) ([]Message, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.fetches++
	if after >= uint64(len(s.messages)) {
		return nil, fmt.Errorf("no message follows %d", after)
	}
	rest := s.messages[max(after, s.discarded):]
	return rest[:min(len(rest), 7)], nil
}

func line(m Message) []byte { return fmt.Appendf(nil, "MSG %s %d %s\n", m.Topic, m.Seq, m.Payload) }

// A worker is a hub with a router of its own. Nothing passes between them until the test says so.
type worker struct {
	*Hub
	log      *stream
	router   *Router
	session  *Session
	batches  [][]byte // on their way to the hub
	received int      // bytes
}

func newWorker(log *stream, routerStart uint64) *worker {
	w := &worker{Hub: NewHub(log, line), log: log}
	w.useRouter(routerStart)
	return w
}

// useRouter changes to a new router, which has nothing up to start.
func (w *worker) useRouter(start uint64) {
	w.router = NewRouter(start, func() <-chan struct{} { runtime.Goexit(); return nil }) // package backbone tests Sync
	w.reconnect()
}

func (w *worker) reconnect() {
	if w.session != nil {
		w.session.Close()
	}
	w.batches = nil
	w.session = w.router.Open(func(batch []byte) { w.batches = append(w.batches, bytes.Clone(batch)) })
	w.Reset()
}

func (w *worker) feed(head uint64) {
	for w.router.head < head {
		w.router.Add(w.log.messages[w.router.head])
	}
	w.router.Flush()
}

func (w *worker) ask() {
	for _, batch := range w.Requests() {
		w.session.Receive(batch)
	}
}

func (w *worker) hear(batches int) {
	for ; batches > 0 && len(w.batches) > 0; batches-- {
		batch := w.batches[0]
		w.batches, w.received = w.batches[1:], w.received+len(batch)
		if len(batch) == 0 {
			w.reconnect()
		} else if err := w.Receive(batch); err != nil {
			panic(err)
		}
	}
}

// sync brings the hub up to the end of the log.
func (w *worker) sync() {
	w.feed(w.log.head())
	w.Sync()
	for w.ask(); len(w.batches) > 0; w.ask() {
		w.hear(len(w.batches))
	}
}

type reader struct {
	*Subscriber
	on *worker
}

func (w *worker) join(positions ...Position) reader {
	return reader{w.NewSubscriber(positions, func() {}), w}
}

func (r reader) takeThrough(seq uint64) (lines []byte) {
	for {
		r.on.sync()
		if lines = r.Take(lines, MaxBacklog*2); !r.Owed(seq) || r.Slow() {
			return lines
		}
		runtime.Gosched() // for the archive
	}
}
