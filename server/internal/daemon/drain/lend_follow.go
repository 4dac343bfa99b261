package drain

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

const (
	// loanPatience is how long a move may give nothing away, and still hold up a loan. It outlasts the usual trial.
	loanPatience = 2 * time.Second
	// ownersInterval is the least time between two readings of who has every bucket.
	ownersInterval = 5 * time.Second
)

// A loan follows the buckets that are lent, until they are back.
type loan struct {
	*Drainer
	self steering.Peer

	search *Operation // for other borrowers, while stragglers are refused
	detour *detour

	owners   []placement.Ownership // once a borrower has passed some on
	ownersAt time.Time
}

func (d *Drainer) isDraining() bool {
	last := d.lastDrain.Load()
	return last != nil && !last.finished()
}

// keepsFromLending reports whether an operation is running that a loan must wait for. A move that is only waiting is none.
func (d *Drainer) keepsFromLending() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	op := d.current
	return d.busyLocked() && (op.isDrain || time.Since(op.begun)-time.Duration(op.gaveAt.Load()) < loanPatience)
}

// makeWayForLoan stops such a move, since a port's clients cannot wait for it.
func (d *Drainer) makeWayForLoan(c handoff.Condition) {
	d.mu.Lock()
	op := d.current
	d.mu.Unlock()
	if op != nil && !op.isDrain {
		op.cancel(fmt.Errorf("it gave way to a loan, since the gateway %s", describe(c)))
		<-op.Done()
	}
}

// reroute finds other borrowers for the buckets whose connections are refused, as a drain does.
func (l *loan) reroute(ctx context.Context) {
	unwelcome := l.gateway.State().Unwelcome
	if len(unwelcome) == 0 || l.isDraining() {
		return
	}
	if l.search == nil {
		l.search, l.detour = &Operation{gateway: l.gateway, automatic: true, begun: time.Now(), record: placement.Record{}}, newDetour()
		l.search.log, l.search.logged = l.log.With(slog.String("for", "a loan")), map[reason.Reason]bool{}
	}
	ctx, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
	defer cancel()
	l.search.reroute(ctx, l.detour, unwelcome, 0)
}

// reclaim returns the buckets that are still away, and whether some are because this gateway lacks a port of their owner's, or has cut its clients off.
func (l *loan) reclaim(ctx context.Context, lent []steering.Bucket) (away []steering.Bucket, refused bool) {
	astray := false
	for owner, buckets := range l.byOwner(lent) {
		if l.isDraining() {
			break
		}
		wait, cancel := context.WithTimeout(ctx, balance.MoveTimeout)
		err := l.gateway.PassOn(wait, owner, []balance.Share{{To: l.self, Buckets: buckets}})
		cancel()
		l.log.Info("it can serve again, and asked for its buckets back", "owner", owner, "buckets", len(buckets), "error", err)
		if reason.NoWorker.In(err) || reason.CutOff.In(err) {
			refused = true
		} else if len(l.stillAway(buckets)) == len(buckets) {
			astray = true
		}
	}
	if away = l.stillAway(lent); len(away) == 0 {
		l.owners = nil
	} else if astray && time.Since(l.ownersAt) >= ownersInterval {
		l.ownersAt = time.Now()
		if owners, err := l.gateway.Ownerships(ctx); err == nil { // or it asks the same gateways again
			l.owners = owners
		}
	}
	return away, refused
}

func (l *loan) stillAway(buckets []steering.Bucket) (away []steering.Bucket) {
	for _, some := range l.gateway.Away(buckets) {
		away = append(away, some...)
	}
	return away
}

// byOwner prefers the store's word, since nothing tells the gate that a borrower has passed a bucket on.
func (l *loan) byOwner(lent []steering.Bucket) map[netip.Addr][]steering.Bucket {
	all := map[netip.Addr][]steering.Bucket{}
	for borrower, buckets := range l.gateway.Away(lent) {
		for _, b := range buckets {
			owner := borrower
			if int(b) < len(l.owners) && l.owners[b].Owner.Addr.IsValid() && l.owners[b].Owner.Addr != l.self.Addr {
				owner = l.owners[b].Owner.Addr
			}
			all[owner] = append(all[owner], b)
		}
	}
	return all
}
