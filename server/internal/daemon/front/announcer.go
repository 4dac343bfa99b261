package front

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	reviewEvery = 50 * time.Millisecond
	// repairEvery is how soon links or routes that somebody else removed are put back.
	repairEvery = time.Second
	// mastersRefresh outlasts vrrp_garp_master_refresh in keepalived.conf, by when every master has claimed the VIPs again.
	mastersRefresh = 6 * time.Second
)

// announcedPath is what an announcer needs of a [datapath.Front].
type announcedPath interface {
	Counters() (map[string]uint64, error)
	SetAnnouncement(routing.Announcement) error
	Abstain(bool) error
}

// An announcer keeps the front's routes and health check as package routing wants
// them. It leaves them as they are when it stops, for the datapath goes on.
type announcer struct {
	name     string
	boot     string
	setLinks func(routing.Announcement) error
	probe    func() // sends a packet to each VIP, by way of the routers
	holdsVIP func() bool
	path     announcedPath
	table    *table
	view     func() routing.View
	complete func() bool // its table has had a claim for every bucket
	log      *slog.Logger

	master      atomic.Bool            // it held a VIP when it last looked
	otherMaster atomic.Bool            // so does a front that is not leaving, while this one is
	yielding    atomic.Bool            // see [routing.Contest]
	needed      atomic.Pointer[string] // see [routing.Needed]

	mu        sync.Mutex
	announced routing.Announcement
	welcome   bool           // the gates accept its tunnel
	worse     string         // why it should make way for other fronts
	leaveAt   store.Revision // at which an operator marked it as draining, though the table may not have come so far
	packets   uint64
	idleSince time.Time
	idle      time.Duration
	probes    int       // since idleSince
	heldAt    time.Time // when it last asked the network, if it held a VIP then
	abstains  bool      // as it last told the datapath
}

func (a *announcer) run(ctx context.Context) {
	var repaired time.Time
	every(ctx, reviewEvery, func() {
		was, next := a.review()
		if was == routing.Leaving {
			a.askNetwork()
		}
		if next == was && time.Since(repaired) < repairEvery {
			return
		}
		repaired = time.Now()
		if err := a.set(was, next); err != nil {
			a.log.Error("could not announce the VIPs", "error", err)
		}
	})
}

func (a *announcer) review() (was, next routing.Announcement) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.reviewAbstaining()
	a.measureIdle()
	if next = a.stateLocked().Next(); next != a.announced {
		a.idle = 0 // so that no drain ends while the change is being made
	}
	return a.announced, next
}

// askNetwork finds out whether clients' packets would still come here, though they may be sending none.
func (a *announcer) askNetwork() {
	a.probe()
	holds := a.holdsVIP()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.heldAt = (time.Time{}); holds {
		a.heldAt = time.Now()
	}
	if holds && !a.otherMaster.Load() && !a.yielding.Load() {
		a.restartIdle()
	}
}

// probed returns an address for each route that a front announces. A router may drop what is sent to a prefix's first.
func probed(layout steering.Layout) (addrs []netip.Addr) {
	for _, prefix := range layout.Prefixes() {
		addrs = append(addrs, probedIn([]netip.Prefix{prefix}, prefix.Addr()))
	}
	return addrs
}

// reviewAbstaining starts the idle time again until it is done, since a drain counts the last lease from that.
func (a *announcer) reviewAbstaining() {
	abstains, known := a.stateLocked().Abstains()
	if !known {
		return
	}
	err := a.path.Abstain(abstains)
	if abstains && !a.abstains {
		a.restartIdle()
	}
	a.abstains = abstains && err == nil
}

func (a *announcer) measureIdle() {
	counters, err := a.path.Counters()
	if packets := counters["steered_to_owner"] + counters["drop_unsteered"] + counters["tcp_questions_heard"]; err != nil || packets != a.packets {
		a.packets = packets
		a.restartIdle()
	}
	if a.announced == routing.Withdrawn && time.Since(a.heldAt) < mastersRefresh {
		a.restartIdle() // it left as one of several masters, and the routers may have heard it last
	}
	a.idle = time.Since(a.idleSince)
	if a.announced == routing.Leaving { // a daemon that was short of CPU has not been probing
		a.idle = min(a.idle, time.Duration(a.probes)*reviewEvery)
		a.probes++
	}
}

func (a *announcer) restartIdle() { a.idleSince, a.idle, a.probes = time.Now(), 0, 0 }

// set holds no lock while it changes links. That can take seconds on a busy host, and heartbeats must go on.
func (a *announcer) set(was, next routing.Announcement) error {
	if err := a.setLinks(next); err != nil || next == was {
		return err
	}
	if err := a.path.SetAnnouncement(next); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.log.Info("changed its announcement", "from", a.announced, "to", next, "trouble", a.worse)
	a.announced = next
	a.restartIdle()
	return nil
}

func (a *announcer) state() routing.State {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stateLocked()
}

func (a *announcer) stateLocked() routing.State {
	at := a.table.position()
	self, _ := at.members.FrontNamed(a.name)
	caughtUp := at.Number >= a.leaveAt.Number
	if at.Generation != a.leaveAt.Generation {
		caughtUp = at.Number > 0 && a.view().HasStore // so it is the other generation that has ended
	}
	if caughtUp {
		a.leaveAt = store.Revision{}
	}
	if a.leaveAt.Number > 0 {
		self.Mode = fleet.Draining
	}
	// A store that is being restored may wait for minutes for one gateway. The others' clients need not.
	worse := a.worse != "" || at.stage != fleet.Whole && !a.complete()
	return routing.State{Announced: a.announced, Mode: self.Mode, Loaded: a.welcome && at.Number > 0, Worse: worse, Needed: a.whyNeeded() != "", Idle: a.idle}
}

// leave begins a drain that the store has at r. It is how a front that has lost the store can be drained.
func (a *announcer) leave(r store.Revision) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if r.Generation != a.leaveAt.Generation || r.Number > a.leaveAt.Number {
		a.leaveAt = r
	}
	a.reviewAbstaining()
}

func (a *announcer) setWelcome(welcome bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.welcome = welcome
}

func (a *announcer) setTrouble(why string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.worse = why
}

func (a *announcer) trouble() string {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.worse
}

func every(ctx context.Context, interval time.Duration, f func()) { everyOrWhen(ctx, interval, nil, f) }

func everyOrWhen(ctx context.Context, interval time.Duration, event <-chan struct{}, f func()) {
	tick := time.NewTicker(interval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			f()
		case <-event:
			f()
		}
	}
}
