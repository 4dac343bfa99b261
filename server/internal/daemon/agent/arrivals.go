package agent

import (
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// checkFence comes before each step that relies on the fence: a source's freeze and its commit, and a target's restore.
// It can take long, so it is not the loop's job. Where the gate can be bypassed, the handoff goes no further.
func (s *server) checkFence(m *handoff.Message) error {
	switch m.Body.(type) {
	case handoff.Prepare:
		if err := s.gate.CheckFence(); err != nil {
			return reason.Other.Becausef("its gate cannot fence: %v", err)
		}
	case handoff.Admit, handoff.Vote:
		if err := s.gate.CheckFence(); err != nil {
			m.Body = handoff.Refuse{Reason: reason.Other.Becausef("the source's gate cannot fence: %v", err)}
		}
	}
	return nil
}
