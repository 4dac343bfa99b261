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
	members *member.Membership
	lease   host.Lease
	store   interface{ Reachable() bool }
	terms   func() handoff.Admission // those of the drain that is under way
}

func (a admission) current() handoff.Admission {
	current, mode := a.terms(), a.members.Mode()
	current.Closed, current.Draining = a.closed(mode), mode == fleet.Draining
	return current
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
	for wasLeased, hadStore, hadTerms := false, false, (handoff.Admission{}); ; {
		leased, hasStore, terms := a.lease.Leased(), a.store.Reachable(), a.terms()
		if leased && !wasLeased {
			log.Info("the gate has a lease")
		} else if wasLeased && !leased {
			log.Warn("the gate's lease has lapsed, so it sends nothing until a front renews it")
		}
		if leased != wasLeased || hasStore != hadStore || terms != hadTerms {
			wasLeased, hadStore, hadTerms = leased, hasStore, terms
			mail.reviewAdmission()
			a.members.Wake()
		}
		if !tick.Wait(ctx, member.LookEvery(leased && hasStore)) {
			return
		}
	}
}
