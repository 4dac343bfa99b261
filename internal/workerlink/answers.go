package workerlink

import "time"

// maxGathering is how long the answers to a batch wait for the slowest. A handoff waits longer for that one in any case.
const maxGathering = 2 * time.Millisecond

// gathering lets the answers to a batch leave together. The link's mu guards it.
type gathering struct {
	owed  map[uint64]int // by handoff
	timer *time.Timer    // runs while any are
}

// expectAnswers is called for a batch that has come.
func (l *Link) expectAnswers(b *Batch) {
	if len(b.Entries) < 2 || b.Step != StepYield && b.Step != StepAdopt && b.Step != StepLend {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	g := &l.gathering
	if g.timer == nil {
		g.owed, g.timer = map[uint64]int{}, time.AfterFunc(l.maxGathering, l.stopGathering)
	} else if len(g.owed) == 0 {
		g.timer.Reset(l.maxGathering)
	}
	g.owed[b.Handoff] += len(b.Entries)
}

func (l *Link) stopGathering() {
	l.mu.Lock()
	defer l.mu.Unlock()
	clear(l.gathering.owed)
	l.wakeWriter()
}

// holds counts a batch that is being sent, and reports whether it is to wait for more answers.
func (g *gathering) holds(b *Batch) bool {
	owed, ok := g.owed[b.Handoff]
	if !ok || b.Step != StepAnswer && b.Step != StepLent {
		return false
	}
	if owed > len(b.Entries) {
		g.owed[b.Handoff] = owed - len(b.Entries)
		return true
	}
	if delete(g.owed, b.Handoff); len(g.owed) == 0 {
		g.timer.Stop()
	}
	return false
}
