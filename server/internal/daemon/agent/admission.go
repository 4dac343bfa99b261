package agent

import (
	"context"
	"log/slog"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
	"github.com/tidewater/relay/server/internal/daemon/agent/member"
	"github.com/tidewater/relay/server/internal/kernel/tick"
)

var (
	notJoined = reason.Starting.Because("it has not reached the store yet")
	noLease   = reason.NoLease.Because("it has no lease, since no front answers it")
	noStore   = reason.NoStore.Because("it cannot reach the store")
)

// admission decides whether this gateway takes buckets from others.
type admission struct {
	members  *member.Membership
	lease    host.Lease
	store    interface{ Reachable() bool }
	hurried  func() bool
	evicting func() bool
}

func (a admission) current() handoff.Admission {
	mode := a.members.Mode()
	return handoff.Admission{Closed: a.closed(mode), Draining: mode == fleet.Draining, Hurried: a.hurried(), Evicting: a.evicting()}
}

func (a admission) closed(mode fleet.Mode) reason.Reason {
	switch {
	case mode == "":
		return notJoined
	case mode != fleet.Serving:
		return reason.NotServing.Because("it is " + string(mode))
	case !a.lease.Leased():
		return noLease
	case !a.store.Reachable():
		return noStore // no front would hear of its claims, so their source could never be powered off
	}
	return reason.Reason{}
}

// reviewAdmission has the loop itself look, so that no stale answer can overtake a newer one.
func (m mailbox) reviewAdmission() { m.do(func(l *loop) { l.step(l.admission()) }) }

// watch reviews the admission whenever the lease or the store is lost or found, or a drain's terms change. The gate renews its lease by itself.
func (a admission) watch(ctx context.Context, mail mailbox, log *slog.Logger) {
	for wasLeased, hadStore, wasHurried, wasEvicting := false, false, false, false; ; {
		leased, hasStore, hurried, evicting := a.lease.Leased(), a.store.Reachable(), a.hurried(), a.evicting()
		if leased && !wasLeased {
			log.Info("the gate has a lease")
		} else if wasLeased && !leased {
			log.Warn("the gate's lease has lapsed, so it sends nothing until a front renews it")
		}
		if leased != wasLeased || hasStore != hadStore || hurried != wasHurried || evicting != wasEvicting {
			wasLeased, hadStore, wasHurried, wasEvicting = leased, hasStore, hurried, evicting
			mail.reviewAdmission()
			a.members.Wake()
		}
		if !tick.Wait(ctx, member.LookEvery(leased && hasStore)) {
			return
		}
	}
}
