package front

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/announce"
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
	f.Store.Heed(m.Members)
	return cmp.Or(err, m.Members.Versions.Check())
}

// NameInService returns the name of the front whose table is pinned here, unless there is none or it is drained.
func NameInService(pinDir string, addr netip.Addr) string {
	var m memo
	if datapath.ReadFrontMemo(pinDir, &m) != nil {
		return ""
	}
	for _, f := range m.Members.Fronts {
		if f.Addr == addr && f.Mode != fleet.Drained {
			return f.Name
		}
	}
	return ""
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
	f.file.Save(m.Memory)
	return nil
}

// rememberMembers ends the run if the fleet has gained egress addresses, since the datapath has them as constants.
func (f *front) rememberMembers(u store.Update) error {
	var outdated error
	err := f.remember(func(m *memo) {
		if m.Take(u); m.TakeEgress() {
			outdated = store.ErrNewEgress
		}
	})
	return cmp.Or(err, outdated)
}

func (f *front) members() fleet.Members { return f.memo.Load().Members }

// register comes before the front reads any claim, and so before it passes any barrier.
func (f *front) register(ctx context.Context) (store.Generation, error) {
	f.takingMembers.Wait()
	m := f.memo.Load()
	if last, found := f.file.LastBoot(m.Memory); found && !f.hasRegistered() { // or its own new key would show its disk to be old
		self, _ := last.Members.FrontNamed(f.Name)
		if err := f.Store.RemindAfterBoot(ctx, last, fleet.Members{Fronts: []fleet.Front{self}}, f.orders.Doubt); err != nil {
			return "", err
		}
	}
	generation, err := f.Store.Remind(ctx, m.Memory, f.path.HighestEpoch)
	if err != nil {
		return generation, err
	}
	if self, _ := m.Members.FrontNamed(f.Name); self.Addr == f.Addr && generation != m.Generation {
		self.Zone = f.Zone
		err = f.Store.In(generation).RestoreFront(ctx, self)
	} else {
		err = f.join(ctx, f.Store.In(generation))
	}
	if err == nil {
		f.noteRegistered()
		f.tendKey(ctx, f.Store.In(generation), fleet.Front{Name: f.Name, Addr: f.Addr}) // before it can be announced
	}
	return generation, err
}

func (f *front) hasRegistered() bool {
	select {
	case <-f.registered:
		return true
	default:
		return false
	}
}

// join ends the daemon if it has another front's name or address.
func (f *front) join(ctx context.Context, s *store.Store) error {
	err := s.AddFront(ctx, fleet.Front{Name: f.Name, Addr: f.Addr, Mode: fleet.Serving, Zone: f.Zone})
	if errors.Is(err, store.ErrFrontTaken) {
		f.fail(err)
	}
	return err
}

// withdrawIfReplaced is for a front that was removed while it was away, and finds its name in use.
// It is no member, so the gates drop all that the routers send it. The announcer must have stopped.
func (f *front) withdrawIfReplaced(ctx context.Context) {
	if !errors.Is(context.Cause(ctx), store.ErrFrontReplaced) || f.path.Announcement() == routing.Withdrawn {
		return
	}
	if err := errors.Join(announce.Set(routing.Withdrawn, f.memo.Load().Layout.Prefixes()), f.path.SetAnnouncement(routing.Withdrawn)); err != nil {
		f.Log.Error("could not withdraw the VIPs", "error", err)
	}
}

// helpRestore does the fronts' part after the store has lost its contents.
// Whatever fails is tried again in the next round.
func (f *front) helpRestore(ctx context.Context) {
	var seen *memo
	var revived []fleet.Gateway
	every(ctx, 200*time.Millisecond, func() {
		at := f.table.position()
		s := f.Store.In(at.Generation)
		if m := f.memo.Load(); m != seen { // it takes a system call for each gateway
			seen, revived = m, slices.DeleteFunc(slices.Clone(m.Members.Gateways), func(g fleet.Gateway) bool {
				return g.Life != fleet.Alive || g.Incarnation == fleet.Missing || !f.refused(g.Peer)
			})
		}
		for _, g := range revived {
			_ = s.MarkDyingAgain(ctx, g)
		}
		if at.stage == fleet.Whole && len(f.members().LiftedSinceMissed()) > 0 {
			_ = s.DropLiftedOrders(ctx)
		}
		for _, g := range f.members().Displaced() {
			_ = s.ForgetMissing(ctx, g)
		}
		if self, _ := f.members().FrontNamed(f.Name); at.Number > 0 && self.Addr != f.Addr {
			_ = f.join(ctx, s) // it was removed while it was away
		} else if at.Number > 0 && slices.ContainsFunc(f.members().Fronts, func(o fleet.Front) bool { return o.Addr == f.Addr && o != self }) {
			_ = s.ForgetOtherNames(ctx, self)
		}
		if self, _ := f.members().FrontNamed(f.Name); at.Number > 0 && self.Addr == f.Addr {
			f.tendKey(ctx, s, self)
			f.confirmDrained(ctx, s, self)
		}
		if at.stage == fleet.Restoring && len(f.members().Missing()) == 0 {
			_ = s.BeginAdoption(ctx)
		} else if m := f.members(); at.stage == fleet.Restoring && len(m.Skippable()) > len(m.Skipped()) {
			_ = s.Skip(ctx, f.steered())
		}
	})
}

// confirmDrained speaks for a front that others remember as drained, and that has booted since. A death waits for no drained front, so its last lease must be over.
func (f *front) confirmDrained(ctx context.Context, s *store.Store, self fleet.Front) {
	if !self.WasDrained {
		return
	}
	all, err := s.Fronts(ctx)
	stored, _ := all.FrontNamed(f.Name)
	if a := f.announcer.state(); err == nil && stored == self && a.Announced == routing.Withdrawn && a.Idle >= failover.LeaseOver {
		stored.Mode = fleet.Drained
		_ = all.Put(ctx, stored)
	}
}

// steered returns each gateway's buckets by this front's table, or nil if that has never been complete.
func (f *front) steered() map[netip.Addr][]steering.Bucket {
	m := f.memo.Load()
	if !m.Loaded {
		return nil
	}
	steered := map[netip.Addr][]steering.Bucket{}
	for b := range steering.Bucket(m.Layout.Buckets) {
		owner, _ := f.path.Steering(b)
		steered[owner] = append(steered[owner], b)
	}
	return steered
}
