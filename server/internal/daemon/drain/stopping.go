package drain

import (
	"context"
	"errors"
	"sync/atomic"
)

// ErrStopping ends an operation whose agent is stopping. The next agent may be asked again.
var ErrStopping = errors.New("the agent is stopping")

// A stoppable keeps its Gateway's last State. An agent that is stopping answers
// every question with zero, which would read as an empty gateway.
type stoppable struct {
	Gateway
	agent context.Context
	last  atomic.Pointer[State]
}

func (g *stoppable) State() State {
	s := g.Gateway.State()
	if g.agent.Err() == nil {
		kept := s
		g.last.Store(&kept)
	} else if last := g.last.Load(); last != nil {
		return *last
	}
	return s
}
