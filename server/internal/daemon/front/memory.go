package front

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// A memo is pinned with the table. With it a daemon can start while the store
// is down, and put back what the store has lost.
type memo struct {
	store.Memory
	Loaded bool // the table has had a claim for every bucket
}

// recall reads the memo. After a boot there is none, and the store has to answer.
func (f *front) recall(ctx context.Context) (err error) {
	var m memo
	if err := datapath.ReadFrontMemo(f.PinDir, &m); err != nil {
		return err
	}
	if m.Layout.Buckets == 0 {
		m.Layout, err = f.Store.AwaitLayout(ctx, f.Log)
	}
	f.memo.Store(&m)
	return cmp.Or(err, m.Members.Versions.Check())
}

func (f *front) remember(change func(*memo)) error {
	f.remembering.Lock()
	defer f.remembering.Unlock()
	m := *f.memo.Load()
	change(&m)
	if err := f.path.WriteMemo(m); err != nil {
		return err
	}
	f.memo.Store(&m)
	return nil
}

func (f *front) members() fleet.Members { return f.memo.Load().Members }

// register comes before the front reads any claim, and so before it passes any barrier.
func (f *front) register(ctx context.Context) (store.Generation, error) {
	m := f.memo.Load()
	generation, err := f.Store.Remind(ctx, m.Memory, f.path.HighestEpoch)
	if err != nil {
		return generation, err
	}
	if self, known := m.Members.FrontNamed(f.Name); known && generation != m.Generation {
		self.Addr = f.Addr
		return generation, f.Store.In(generation).RestoreFront(ctx, self)
	}
	return generation, f.Store.In(generation).AddFront(ctx, f.newRecord())
}

func (f *front) newRecord() fleet.Front {
	return fleet.Front{Name: f.Name, Addr: f.Addr, Mode: fleet.Serving}
}

// helpRestore does the fronts' part after the store has lost its contents.
// Whatever fails is tried again in the next round.
func (f *front) helpRestore(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(200 * time.Millisecond):
		}
		at := f.table.position()
		s := f.Store.In(at.Generation)
		for _, g := range f.members().Gateways {
			if g.Life == fleet.Alive && g.Incarnation != fleet.Missing && f.refused(g.Peer) {
				_ = s.MarkDyingAgain(ctx, g)
			}
		}
		for _, g := range f.members().Displaced() {
			_ = s.ForgetMissing(ctx, g)
		}
		if _, known := f.members().FrontNamed(f.Name); at.Number > 0 && !known {
			_ = s.AddFront(ctx, f.newRecord()) // it was removed while it was away
		}
		if at.stage == fleet.Restoring && len(f.members().Missing()) == 0 {
			_ = s.BeginAdoption(ctx)
		}
	}
}
