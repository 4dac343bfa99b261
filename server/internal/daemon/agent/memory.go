package agent

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/join"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// pinInterval is how far the pinned memo may be behind in routine changes.
const pinInterval = 2 * time.Second

// A memo is pinned with the gate. With it an agent can start while the store
// is down, and put back what the store has lost.
type memo struct {
	store.Memory
	Joined   steering.Peer // the last incarnation that did
	Mode     fleet.Mode
	Loss     loss              `json:",omitzero"`
	SeenAt   time.Duration     `json:",omitempty"` // by [sinceBoot], when the gateways last changed
	Lent     []steering.Bucket `json:",omitempty"` // given away while it had no worker
	StandIns handoff.StandIns  `json:",omitempty"`
	Owed     handoff.Owed      `json:",omitempty"`

	Beaconless []beaconless `json:",omitempty"`
}

// age spares an agent that keeps restarting from beginning a successor's wait again each time.
func (m memo) age() time.Duration {
	if m.SeenAt == 0 {
		return 0
	}
	return max(0, sinceBoot()-m.SeenAt)
}

// sinceBoot is a clock that lasts as long as the memo.
func sinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // it cannot fail
	return time.Duration(now.Nano())
}

// memory holds the memo, for any goroutine.
type memory struct {
	pins     Pins
	file     *memofile.File
	log      *slog.Logger
	outdated chan struct{} // the pinned layout is newer than the gate's, which happens at most once for each IP family

	mu       sync.Mutex
	memo     memo
	unpinned bool // it has routine changes that the pinned one lacks
}

// recall reads the memo. After a boot there is none, and the store has to answer.
func recall(ctx context.Context, c Config, machine Machine) (m memo, err error) {
	if err = machine.ReadMemo(&m); err == nil && m.Layout.Buckets == 0 {
		m.Layout, err = join.Await(ctx, c.Store, c.Identity, c.Addr, c.Log)
	}
	if was := m.Joined.Addr; err == nil && was.IsValid() && was != c.Addr {
		err = fmt.Errorf("%w: the gate here is that of %v, not %v: set addr back, or drain this gateway with that setting and reboot it, and then 'relay remove' it", datapath.ErrWrongSetting, was, c.Addr)
	}
	return m, cmp.Or(err, m.Members.Versions.Check())
}

// NameInService returns the name of the gateway whose gate is pinned here, unless there is none or it is drained.
func NameInService(pinDir string, addr netip.Addr) string {
	var m memo
	if datapath.ReadGateMemo(pinDir, &m) != nil || m.Mode == fleet.Drained {
		return ""
	}
	g, _ := m.Members.At(addr)
	if g.Peer != m.Joined {
		return ""
	}
	return g.Name
}

func (m *memory) read() memo {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.memo
}

func (m *memory) change(edit func(*memo)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(&m.memo)
	return m.pin()
}

func (m *memory) pin() error {
	m.file.Save(m.memo.Memory)
	err := m.pins.WriteMemo(m.memo)
	m.unpinned = err != nil
	return err
}

// setMembers leaves routine changes to keepPinned. A roll makes five for each
// gateway, every agent hears them all, and the memo is as long as the fleet.
func (m *memory) setMembers(u store.Update, self string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	routine := m.memo.Generation == u.Generation && u.Members.RoutineSince(m.memo.Members, self)
	if m.memo.Generation != u.Generation || !slices.Equal(m.memo.Members.Gateways, u.Members.Gateways) {
		m.memo.SeenAt = sinceBoot()
	}
	m.memo.Take(u)
	m.unpinned = true
	if m.memo.TakeEgress() {
		defer func() { m.outdated <- struct{}{} }()
	} else if routine {
		return nil
	}
	return m.pin()
}

// awaitEgress ends the agent's run once the fleet has gained egress addresses, since the gate has them as constants.
func (m *memory) awaitEgress(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.outdated:
		m.log.Info("starting afresh", "because", store.ErrNewEgress)
		return store.ErrNewEgress
	}
}

func (m *memory) keepPinned(ctx context.Context) {
	for tick.Wait(ctx, pinInterval) {
		m.mu.Lock()
		if m.unpinned {
			if err := m.pin(); err != nil {
				m.log.Error("could not pin the members", "error", err)
			}
		}
		m.mu.Unlock()
	}
}

// Lent and SetLent make it a [drain.Notebook].
func (m *memory) Lent() []steering.Bucket { return slices.Clone(m.read().Lent) }

func (m *memory) SetLent(buckets []steering.Bucket) {
	if slices.Equal(m.read().Lent, buckets) {
		return
	}
	if err := m.change(func(m *memo) { m.Lent = slices.Clone(buckets) }); err != nil {
		m.log.Error("could not pin which buckets are lent", "error", err)
	}
}

// setStandIns only logs a failure. Without them, some connections may move that need not.
func (m *memory) setStandIns(all handoff.StandIns) {
	if err := m.change(func(m *memo) { m.StandIns = all }); err != nil {
		m.log.Error("could not pin whose buckets it had been keeping", "error", err)
	}
}

// setOwed only logs a failure. Without it, the next agent moves no quiet bucket until those targets have answered.
func (m *memory) setOwed(owed handoff.Owed) {
	if err := m.change(func(m *memo) { m.Owed = owed }); err != nil {
		m.log.Error("could not pin which buckets went with unacknowledged commits", "error", err)
	}
}
