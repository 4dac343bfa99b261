package handoff_test

import (
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// rehearse plays the first steps of a handoff that leaves a straggler, and of its follow-up.
func rehearse(steps int) *stage {
	s := newStage()
	source := s.gateways[0]
	source.open(1)
	source.open(2)
	source.stubborn[flow(2)] = true
	source.move(s.gateways[1])
	for range steps {
		s.proceed()
		if source.node.Status().Stragglers > 0 {
			clear(source.stubborn)
		}
	}
	return s
}

func (s *stage) proceed() {
	if len(s.inFlight) > 0 {
		s.deliver(s.next())
		return
	}
	s.now += 60 * time.Millisecond
	for _, g := range s.gateways {
		g.publish()
		g.step(handoff.Tick{})
	}
}

// Whatever a peer says, at whatever step, a Node does not panic then or later.
func FuzzMessages(f *testing.F) {
	const steps = 24
	var flat [][]byte
	for _, m := range rehearse(steps).sent {
		flat = append(flat, wire.AppendMessage(nil, m))
	}
	for step := range uint8(steps) {
		for i := range flat[1:] {
			f.Add(step, step%2 == 0, flat[i], flat[i+1])
		}
	}

	f.Fuzz(func(_ *testing.T, step uint8, restart bool, first, second []byte) {
		s := rehearse(int(step % steps))
		for _, encoded := range [][]byte{first, second} {
			if m, err := wire.ParseMessage(encoded, layout.Buckets); err == nil {
				s.deliver(m)
			}
		}
		for _, g := range s.gateways {
			if restart {
				g.restart()
			}
		}
		for range steps {
			s.proceed()
		}
	})
}
