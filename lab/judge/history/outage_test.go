package history

import "testing"

func TestAnOutageExcusesOnlyWhatWasDueDuringIt(t *testing.T) {
	h, s := subscriber()
	feed := h.feed.stream
	h.Ping(0)
	h.HangUp()
	*s = server{gateway: "gw2"}
	since, back := feed.At(0).Due, feed.At(2).Due
	for _, line := range [][]byte{h.Login(Untimed), h.Follow(), h.Ping(Untimed)} {
		h.Receive([]byte(s.answer(line)[0]), back)
	}
	if delay := h.Back(since, back); delay != back-since-path || h.Gap != back-since {
		t.Errorf("got a gap of %v and a delay of %v for an outage of %v", h.Gap, delay, back-since)
	}
	h.Receive([]byte(s.update(h, 3)), feed.At(3).Due)
	if h.Lost != 3 || h.Missing != 1 || h.Wrong != 0 {
		t.Errorf("got %+v; want a PONG and two updates lost, and the third update missing", h.Record)
	}
}

// The old gateway may sequence a PUB after the new one has answered SUB, and its MSG is then owed to the new connection.
func TestAPubThatOutlivesItsConnectionMayComeOnce(t *testing.T) {
	for name, c := range map[string]struct {
		order    []int
		repeated int
	}{"in order": {[]int{0, 1}, 0}, "only the last": {[]int{1}, 0}, "twice": {[]int{0, 0}, 1}, "out of order": {[]int{1, 0}, 1}} {
		h, s := subscriber()
		var pubs [][]byte
		for i := 0; len(pubs) < 2; i++ {
			if h.Requests().At(i).Size > 0 {
				pubs = append(pubs, h.Event(h.Requests(), i, 0))
			}
		}
		h.HangUp()
		*s = server{gateway: "gw2"}
		for _, line := range [][]byte{h.Login(Untimed), h.SubscribeOwn(Untimed)} {
			h.Receive([]byte(s.answer(line)[0]), 0)
		}
		for _, i := range c.order {
			h.Receive([]byte(s.answer(pubs[i])[1]), 0)
		}
		if h.Repeated != c.repeated || h.Wrong+h.Missing != 0 {
			t.Errorf("%s: got %+v", name, h.Record)
		}
	}
}

func TestAPubThatWasConfirmedDoesNotOutliveItsConnection(t *testing.T) {
	h, s := subscriber()
	i := 0
	for h.Requests().At(i).Size == 0 {
		i++
	}
	answers := s.answer(h.Event(h.Requests(), i, 0))
	h.Receive([]byte(answers[0]), 0)
	h.HangUp()
	*s = server{gateway: "gw2"}
	for _, line := range [][]byte{h.Login(Untimed), h.SubscribeOwn(Untimed)} {
		h.Receive([]byte(s.answer(line)[0]), 0)
	}
	if h.Receive([]byte(answers[1]), 0); h.Repeated != 1 || h.Wrong != 0 {
		t.Errorf("got %+v", h.Record)
	}
}
