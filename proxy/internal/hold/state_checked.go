package hold

import (
	"sync"
	"time"
)

// keepChecked is longer than a usual handoff. It is short since a state's moments run from its parsing, and since an abort leaves it behind.
const keepChecked = 100 * time.Millisecond

// checkedStates has what the check before a vote has parsed, which is most of an arrival's work, so that it need not be parsed again.
type checkedStates struct {
	mu     sync.Mutex
	states map[string]*state // by their text
}

func (c *checkedStates) keep(saved []byte, s *state) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.states == nil {
		c.states = map[string]*state{}
		time.AfterFunc(keepChecked, c.forget)
	}
	c.states[string(saved)] = s
}

func (c *checkedStates) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.states = nil
}

// take gives each to one connection, or returns nil.
func (c *checkedStates) take(saved []byte) *state {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.states[string(saved)]
	delete(c.states, string(saved))
	return s
}

func (p *Proxy) checkState(saved []byte) error {
	s, err := p.parseState(saved)
	if err == nil {
		p.checked.keep(saved, &s)
	}
	return err
}

// stateOf is parseState for a connection that has arrived.
func (p *Proxy) stateOf(saved []byte) (state, error) {
	if s := p.checked.take(saved); s != nil && s.Log == p.log.Load() {
		return *s, nil
	}
	return p.parseState(saved)
}
