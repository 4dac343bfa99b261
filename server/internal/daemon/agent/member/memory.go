package member

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/memofile"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

// pinInterval is how far the pinned memo may be behind in routine changes.
const pinInterval = 2 * time.Second

// A Memo is pinned with the gate. With it an agent can start while the store
// is down, and put back what the store has lost.
type Memo struct {
	store.Memory
	Joined   steering.Peer // the last incarnation that did
	Mode     fleet.Mode
	Loss     Loss              `json:",omitzero"`
	SeenAt   time.Duration     `json:",omitempty"` // by [host.SinceBoot], when the gateways last changed
	Lent     []steering.Bucket `json:",omitempty"` // given away while it had no worker
	StandIns handoff.StandIns  `json:",omitempty"`
	Owed     handoff.Owed      `json:",omitempty"`

	Beaconless []Beaconless `json:",omitempty"`
}

// age spares an agent that keeps restarting from beginning a successor's wait again each time.
func (m Memo) age() time.Duration {
	if m.SeenAt == 0 {
		return 0
	}
	return max(0, host.SinceBoot()-m.SeenAt)
}

// Memory holds the memo, for any goroutine.
type Memory struct {
	pins     host.Pins
	file     *memofile.File
	log      *slog.Logger
	outdated chan struct{} // the pinned layout is newer than the gate's, which happens at most once for each IP family

	mu       sync.Mutex
	memo     Memo
	unpinned bool // it has routine changes that the pinned one lacks
}

// OpenMemory begins with what [Recall] returned.
func OpenMemory(c Config, h *host.Host, m Memo) *Memory {
	file := memofile.At(filepath.Join(c.StateDir, "agent-memo.json"), c.Log)
	return &Memory{pins: copyPins(h), file: file, log: c.Log, memo: m, outdated: make(chan struct{}, 2)}
}

// Remembering returns a Memory that can only be read.
func Remembering(m Memo) *Memory { return &Memory{memo: m} }

// Flush waits until the host's disk has what is known of the fleet, or ctx ends.
func (m *Memory) Flush(ctx context.Context) { m.file.Flush(ctx) }

func (m *Memory) Close() { m.file.Close() }

// Recall reads the memo. After a boot there is none, and the store has to answer.
func Recall(ctx context.Context, c Config, machine host.Machine) (m Memo, err error) {
	if err = machine.ReadMemo(&m); err == nil && m.Layout.Buckets == 0 {
		m.Layout, err = c.Store.AwaitLayout(ctx, c.Log)
	}
	if was := m.Joined.Addr; err == nil && was.IsValid() && was != c.Addr {
		err = fmt.Errorf("%w: the gate here is that of %v, not %v: set addr back, or drain this gateway with that setting and reboot it, and then 'relay remove' it", datapath.ErrWrongSetting, was, c.Addr)
	}
	c.Store.Heed(m.Members)
	return m, cmp.Or(err, m.Members.Versions.Check())
}

// NameInService returns the name of the gateway whose gate is pinned here, unless there is none or it is drained.
func NameInService(pinDir string, addr netip.Addr) string {
	var m Memo
	if datapath.ReadGateMemo(pinDir, &m) != nil || m.Mode == fleet.Drained {
		return ""
	}
	g, _ := m.Members.At(addr)
	if g.Peer != m.Joined {
		return ""
	}
	return g.Name
}

func (m *Memory) Read() Memo {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.memo
}

func (m *Memory) Change(edit func(*Memo)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(&m.memo)
	return m.pin()
}

func (m *Memory) pin() error {
	m.file.Save(m.memo.Memory)
	err := m.pins.WriteMemo(m.memo)
	m.unpinned = err != nil
	return err
}

// setMembers leaves routine changes to keepPinned. A roll makes five for each
// gateway, every agent hears them all, and the memo is as long as the fleet.
func (m *Memory) setMembers(u store.Update, self string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.pins.SetKeys(u.Members.Keys); err != nil { // first, since the memo says that the kernel has them
		return err
	}
	routine := m.memo.Generation == u.Generation && u.Members.RoutineSince(m.memo.Members, self)
	if m.memo.Generation != u.Generation || !slices.Equal(m.memo.Members.Gateways, u.Members.Gateways) {
		m.memo.SeenAt = host.SinceBoot()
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

// AwaitEgress ends the agent's run once the fleet has gained egress addresses, since the gate has them as constants.
func (m *Memory) AwaitEgress(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-m.outdated:
		m.log.Info("starting afresh", "because", store.ErrNewEgress)
		return store.ErrNewEgress
	}
}

func (m *Memory) keepPinned(ctx context.Context) {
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
func (m *Memory) Lent() []steering.Bucket { return slices.Clone(m.Read().Lent) }

func (m *Memory) SetLent(buckets []steering.Bucket) {
	if slices.Equal(m.Read().Lent, buckets) {
		return
	}
	if err := m.Change(func(m *Memo) { m.Lent = slices.Clone(buckets) }); err != nil {
		m.log.Error("could not pin which buckets are lent", "error", err)
	}
}

// SetStandIns only logs a failure. Without them, some connections may move that need not.
func (m *Memory) SetStandIns(all handoff.StandIns) {
	if err := m.Change(func(m *Memo) { m.StandIns = all }); err != nil {
		m.log.Error("could not pin whose buckets it had been keeping", "error", err)
	}
}

// SetOwed only logs a failure. Without it, the next agent moves no quiet bucket until those targets have answered.
func (m *Memory) SetOwed(owed handoff.Owed) {
	if err := m.Change(func(m *Memo) { m.Owed = owed }); err != nil {
		m.log.Error("could not pin which buckets went with unacknowledged commits", "error", err)
	}
}

// A Loss is a [drain.Loss] as it is pinned.
type Loss struct {
	Why      reason.Reason
	At       time.Duration // by [host.SinceBoot]
	Forgiven bool
}

// A Beaconless is a worker that names no beacon, so that its process stands in for one.
type Beaconless struct {
	Port uint16
	PID  int
}

func (b Beaconless) Name() string { return fmt.Sprintf("%d/pid-%d", b.Port, b.PID) }
