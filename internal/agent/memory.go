package agent

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/datapath"
	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/placement"
	"github.com/tidewater/relay/internal/steering"
	"github.com/tidewater/relay/internal/store"
)

// strandedAfter is how long a gateway holds up a roll call for want of a lease.
// By then it must assume that a record which the store has lost said it was dead.
const strandedAfter = 10 * time.Second

// pinInterval is how far the pinned memo may be behind in routine changes.
const pinInterval = 2 * time.Second

// A memo is pinned with the gate. With it an agent can start while the store
// is down, and put back what the store has lost.
type memo struct {
	store.Memory
	Joined steering.Peer // the last incarnation that did
	Mode   fleet.Mode
}

type memory struct {
	mu       sync.Mutex
	memo     memo
	unpinned bool // it has routine changes that the pinned one lacks
}

// recall reads the memo. After a boot there is none, and the store has to answer.
func (a *agent) recall(ctx context.Context) (err error) {
	m := &a.memory.memo
	if err := datapath.ReadGateMemo(a.PinDir, m); err != nil {
		return err
	}
	if m.Layout.Buckets == 0 {
		m.Layout, err = a.Store.AwaitLayout(ctx, a.Log)
	}
	a.layout = m.Layout
	return err
}

func (a *agent) memo() memo {
	a.memory.mu.Lock()
	defer a.memory.mu.Unlock()
	return a.memory.memo
}

func (a *agent) remember(change func(*memo)) error {
	a.memory.mu.Lock()
	defer a.memory.mu.Unlock()
	change(&a.memory.memo)
	return a.pin()
}

func (a *agent) pin() error {
	err := a.gate.WriteMemo(a.memory.memo)
	a.memory.unpinned = err != nil
	return err
}

// rememberMembers leaves routine changes to keepPinned. A roll makes six for each
// gateway, every agent hears them all, and the memo is as long as the fleet.
func (a *agent) rememberMembers(u store.Update) error {
	a.memory.mu.Lock()
	defer a.memory.mu.Unlock()
	m := &a.memory.memo
	routine := m.Generation == u.Generation && u.Members.RoutineSince(m.Members, a.Name)
	m.Generation, m.Members, a.memory.unpinned = u.Generation, u.Members, true
	if routine {
		return nil
	}
	return a.pin()
}

func (a *agent) keepPinned(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(pinInterval):
		}
		a.memory.mu.Lock()
		if a.memory.unpinned {
			if err := a.pin(); err != nil {
				a.Log.Error("could not pin the members", "error", err)
			}
		}
		a.memory.mu.Unlock()
	}
}

func (a *agent) remind(ctx context.Context) (store.Generation, error) {
	return a.Store.Remind(ctx, a.memo().Memory, a.gate.HighestEpoch)
}

// apply asks the store for this gateway's tenure.
func (k *keeper) apply(ctx context.Context) (*store.Tenure, error) {
	generation, err := k.remind(ctx)
	if err != nil {
		return nil, err
	}
	applicant := store.Applicant{Name: k.Name, Self: k.self, Buckets: k.layout.Buckets}
	if m := k.memo(); m.Joined == k.self {
		applicant.Recall = func() (fleet.Mode, steering.Holdings, error) {
			if !k.gate.Leased() {
				return "", steering.Holdings{}, store.ErrNoLease
			}
			// It must know who is missing, and so admit nothing more from them, before it says what it expects.
			if k.memo().Generation != generation {
				return "", steering.Holdings{}, store.ErrRestoring
			}
			k.loop.do(k.loop.reviewAdmission)
			k.Log.Warn("the store has lost this gateway's records, so putting them back")
			h, _, err := k.holdings(ctx)
			return m.Mode, h, err
		}
	}

	tenure, err := k.Store.In(generation).Join(ctx, applicant)
	switch {
	case !errors.Is(err, store.ErrNoLease):
		k.stranded = 0
	case k.stranded == 0:
		k.stranded = now()
	case now()-k.stranded > strandedAfter:
		return nil, store.ErrCondemned
	}
	return tenure, err
}

// planAdoption has the likely adopters, who come first by name, look first.
func (k *keeper) planAdoption(u store.Update) {
	if u.Stage != store.Adoption || len(u.Members.Gateways) == 0 {
		k.adoptAt.Store(int64(never))
		return
	}
	turn := placement.Turn(u.Members, steering.Holdings{Owner: u.Members.Gateways[0].Peer}, k.self)
	k.adoptAt.CompareAndSwap(int64(never), int64(now()+time.Duration(turn)*betweenTurns))
}
