package fanout

import (
	"strconv"
	"testing"
)

// asks reports whether the hub wants its requests carried now.
func (w *worker) asks() bool {
	select {
	case <-w.Asking():
		return true
	default:
		return false
	}
}

func settledWorker(log *stream) *worker {
	w := newWorker(log, 0)
	w.sync()
	w.asks()
	return w
}

// A request for each arrival would queue at the router, until every session timed out.
func TestArrivalsShareARequestWhileTheRouterIsBusy(t *testing.T) {
	log := new(stream)
	w := settledWorker(log)
	w.join(Position{Topic: "first"})
	if !w.asks() {
		t.Fatal("the first arrival waits for nothing")
	}
	w.ask()
	var last reader
	for i := range 100 {
		if last = w.join(Position{Topic: strconv.Itoa(i)}); w.asks() {
			t.Fatal("the hub asks again before it has an answer")
		}
	}
	m := log.publish("99", 1)
	w.feed(m.Seq)
	if w.hear(len(w.batches)); !w.asks() {
		t.Fatal("the answer has come, and the later arrivals still wait")
	}
	w.ask()
	if w.hear(1); string(last.Take(nil, MaxBacklog)) != string(line(m)) {
		t.Error("one more round trip did not serve them all")
	}
}

func TestANewRouterIsAskedThoughTheLastNeverAnswered(t *testing.T) {
	w := settledWorker(new(stream))
	w.join(Position{Topic: "a"})
	w.asks()
	w.Requests() // and they are lost
	if w.reconnect(); !w.asks() {
		t.Error("the hub still waits")
	}
}

func TestADepartureCostsNoRequestUntilItsTopicHasNews(t *testing.T) {
	log := new(stream)
	w := settledWorker(log)
	r := w.join(Position{Topic: "a"})
	w.sync()
	w.asks()
	if r.Leave(); w.asks() {
		t.Error("the hub asks at once")
	}
	w.feed(log.publish("a", 1).Seq)
	if w.hear(len(w.batches)); !w.asks() {
		t.Error("the hub lets unwanted messages keep coming")
	}
}
