package front

import (
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A table applies updates to the front's steering, in any order, and says when
// all up to a barrier are in. Claims never wait for the members to be remembered, but barriers do.
type table struct {
	delay func() time.Duration // nil but in the lab
	// reached is told each revision that is worth reporting: the first, and each barrier's.
	reached func(store.Revision)
	started chan struct{} // closed once the first update is in
	start   func()

	mu       sync.Mutex
	steering steering.Table // nil once closed
	pending  []*update      // in order of revision
	received bool
	at       position
	lag      *lagMeter
}

// A position is how far the table has come, and what the store said then.
type position struct {
	store.Revision
	stage   fleet.Stage
	members fleet.Members
}

// A latest holds the last revision that its one writer has set, until that is read.
type latest chan store.Revision

func (l latest) set(r store.Revision) {
	select {
	case <-l:
	default:
	}
	l <- r
}

type update struct {
	store.Update
	commits []commit
	applied bool
	held    bool // until its members are remembered
}

func newTable(t steering.Table, delay func() time.Duration, reached func(store.Revision), lag *lagMeter) *table {
	started := make(chan struct{})
	return &table{steering: t, delay: delay, lag: lag, reached: reached, started: started, start: sync.OnceFunc(func() { close(started) })}
}

func (t *table) receive(in store.Update) {
	u := &update{Update: in, held: in.MembersChanged}
	t.mu.Lock()
	defer t.mu.Unlock()
	u.commits = t.lag.news(u.Holdings)
	t.pending = append(t.pending, u)
	if !t.received {
		t.received, u.Barrier = true, true
	} else if t.delay != nil && len(u.Holdings) > 0 {
		time.AfterFunc(t.delay(), func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.apply(u)
		})
		return
	}
	t.apply(u)
}

func (t *table) apply(u *update) {
	if t.steering == nil {
		return
	}
	for _, h := range u.Holdings {
		merge(t.steering, h)
	}
	t.lag.applied(u.commits)
	u.applied, u.Holdings = true, nil
	t.advance()
}

// release says that the front has remembered the members of an update, and so those of all before it.
func (t *table) release(in store.Update) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, u := range t.pending {
		u.held = u.held && (u.Generation != in.Generation || u.Revision > in.Revision)
	}
	t.advance()
}

func (t *table) advance() {
	for t.steering != nil && len(t.pending) > 0 && t.pending[0].applied && !t.pending[0].held {
		first := t.pending[0]
		t.start()
		revision := store.Revision{Generation: first.Generation, Number: first.Revision}
		t.at = position{revision, first.Stage, first.Members}
		if first.Barrier {
			t.reached(revision)
		}
		t.pending = t.pending[1:]
	}
}

// position waits for any update that is being applied, and so shows a table that is stuck.
func (t *table) position() position {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.at
}

func (t *table) close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.steering = nil
}
