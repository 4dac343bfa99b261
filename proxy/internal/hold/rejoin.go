package hold

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// Any answer may rejoin a channel: subscribe to one that its client has, with a message that may be a snapshot. No newer update may
// come before that. So what is published is held back once the backend has the events, unless the answer is slow, or much is waiting.

// holdTime outlasts a backend that is catching up after a restart, or waiting for the log.
const holdTime = 20 * time.Second

var errOvertaken = errLate.because(errors.New("it subscribes again to a channel, and the client has been sent an update that may be newer than the answer"))

// A wait is the handler's, for one answer. The outbox's lock guards it.
type wait struct {
	asked fanout.Position // the backend knew nothing of the events when this was published
	hold  *awake.Timer    // opens the gate
}

// beginWait returns a function for the moment before the events leave.
func (o *outbox) beginWait() (holdBack func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := &wait{hold: awake.NewTimer(nil)}
	o.wait = w
	return func() {
		o.during(w, func() {
			w.asked = o.proxy.hub.Latest()
			o.gate = gate{through: w.asked.After, yields: true}
			w.hold.Stop() // of an earlier try
			w.hold = awake.AfterFunc(holdTime, func() {
				o.during(w, func() { o.gate = openGate })
				o.deliver()
			})
		})
	}
}

func (o *outbox) during(w *wait, f func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.wait == w {
		f()
	}
}

// endWait stops deliveries until the next obey, so that none passes the place of an order.
func (o *outbox) endWait() (asked fanout.Position) {
	o.mu.Lock()
	defer o.mu.Unlock()
	w := o.wait
	w.hold.Stop()
	o.wait, o.gate = nil, gate{}
	return w.asked
}

// rejoins returns those of topics that the plan rejoins.
func (s *socket) rejoins(topics []string) (rejoined []string) {
	if s.sequel == nil && !slices.ContainsFunc(s.orders, order.speaks) {
		return nil
	}
	for _, o := range s.orders {
		if topic := grip.Topic(s.format, o.control.Channel); o.subscribes() && slices.Contains(topics, topic) {
			rejoined = append(rejoined, topic)
		}
	}
	return rejoined
}

// releaseHeld goes before a failure, or an answer that has no place in the log. Its handler may have published those messages first.
func (o *outbox) releaseHeld() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.gate = gate{through: o.proxy.hub.Latest().After}
	if o.conn.Backlog() == 0 { // or they were waiting for the client anyway
		o.fill(fanout.MaxBacklog / 2) // which is more than is ever held
	}
}

// placeRejoins follows place, while the gate is shut. It fails if an update has overtaken the answer, or may be older than it.
func (s *socket) placeRejoins(before sighting, topics []string) error {
	rejoined := s.rejoins(topics)
	if len(rejoined) == 0 {
		return nil
	} else if _, err := s.proxy.placeOf(before, rejoined); err != nil {
		return err
	}
	if s.Behind = before.head.After; s.Through > 0 { // or the wait for the other channels would bring these forward
		s.Again = map[string]uint64{}
		for _, topic := range rejoined {
			s.Again[topic] = max(before.head.After, s.lastSent())
		}
	}
	if s.lastSent() <= before.asked.After {
		return nil
	}
	found, err := s.proxy.hasMessage(rejoined, before.asked, s.lastSent())
	if found {
		err = errOvertaken
	}
	return err
}

func (o *outbox) lastSent() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sent
}
