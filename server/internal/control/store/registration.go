package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// Reasons why a gateway cannot join.
var (
	ErrDead      = errors.New("the fleet has declared this gateway dead")
	ErrNameTaken = errors.New("another gateway has this name or address")
)

// A Registration is one incarnation's right to write its own records. Every write is
// conditional on the one before, so none lands late, and none lands after the
// fleet has found the gateway unheard or dead. After any error, Join again.
type Registration struct {
	store *Store
	// Gateway and Holdings are as stored.
	Gateway  fleet.Gateway
	Holdings steering.Holdings

	gatewayRevision int64
	log             holdingsLog
}

// A JoinRequest is a gateway that wants its Registration.
type JoinRequest struct {
	Generation Generation // if set, no other will do
	Name       string
	Zone       string
	Self       steering.Peer
	Buckets    uint32
	// Remembered is nil for an incarnation that has never joined. Otherwise it is
	// what its records should be, if the store has lost them.
	Remembered *Records
	// Unleased says that no front vouches for it just now, as none does for the dead.
	Unleased bool
}

// Records are what a gateway stores of itself.
type Records struct {
	Mode     fleet.Mode
	Holdings steering.Holdings
}

// Join finds a gateway in the fleet, or adds it. A new incarnation at a known
// address proves that the last one is gone, and so replaces it.
func (s *Store) Join(ctx context.Context, a JoinRequest) (*Registration, error) {
	if s = s.In(cmp.Or(a.Generation, s.generation)); a.Remembered == nil || a.Unleased {
		var err error
		if s, err = s.awaitFrontsMemories(ctx); err != nil {
			return nil, err
		}
	}
	name, self, buckets := a.Name, a.Self, a.Buckets
	reads := []clientv3.Op{clientv3.OpGet(gatewaysPrefix + name), clientv3.OpGet(deadKey(self))}
	l, resp, err := s.list(ctx, append(reads, getHoldings(self)...)...)
	if err != nil {
		return nil, err
	}
	members := l.members
	t := &Registration{store: s.In(resp.generation)}
	for _, kv := range results(resp, 0) {
		t.gatewayRevision = kv.ModRevision
	}
	if t.Holdings, t.log, err = logIn(self, results(resp, 2), results(resp, 3), buckets); err != nil {
		return nil, err
	}
	named, known := members.Named(name)
	for _, here := range members.Gateways {
		if here.Addr != self.Addr || here.Name == name {
			continue
		} else if here.Incarnation != fleet.Missing || named.Addr != self.Addr {
			return nil, fmt.Errorf("%w: %v is %s", ErrNameTaken, self.Addr, here.Name)
		}
		// Memories have two names for this address, and the agent there knows which is right.
		if err := t.store.ForgetMissing(ctx, here); err != nil {
			return nil, err
		}
	}
	front, isFront := members.FrontNamed(name)
	switch {
	case members.WasRemoved(self.Addr) && a.Remembered != nil, len(results(resp, 1)) > 0:
		return nil, ErrDead
	case !known && a.Remembered == nil && l.stage == fleet.Restoring:
		return nil, ErrRestoring // it may not be new: somebody may yet remember it as drained
	case !known && a.Remembered == nil && isFront && front.Addr != self.Addr:
		return nil, fmt.Errorf("%w: %s is a front at %v", ErrNameTaken, name, front.Addr)
	case !known:
		named.Mode = fleet.Serving
	case named.Addr != self.Addr && named.Incarnation == fleet.Missing && a.Remembered != nil:
		// A stale memory has the gateway that had this name before.
	case named.Addr != self.Addr:
		return nil, fmt.Errorf("%w: %s is at %v; if that was this host's address, run 'relay remove %[2]s'", ErrNameTaken, name, named.Addr)
	case (slices.Contains(named.Incarnations(), self) || a.Remembered != nil) && named.Life != fleet.Alive:
		return nil, ErrDead
	case named.Peer == self:
		if t.Gateway = named; named.Zone == a.Zone {
			return t, nil
		}
		named.Zone = a.Zone
		return t, t.putGateway(ctx, named, t.conditions())
	}
	t.Gateway = fleet.Gateway{Name: name, Peer: self, Mode: named.Mode, Life: fleet.Alive, Zone: a.Zone}
	if a.Remembered != nil {
		// The claims come in the same write, so a census has those of every gateway that is not missing.
		t.Gateway.Mode, t.Gateway.Returning = a.Remembered.Mode, true
		return t, t.enroll(ctx, a.Remembered.Holdings)
	}
	if named.Incarnation == fleet.NeverBooted {
		return t, t.firstBoot(ctx, named.Peer, buckets)
	}
	ops := []clientv3.Op{clientv3.OpDelete(removedKey(t.Gateway))}
	if named.Mode == fleet.Drained && known {
		if ops, err = t.forgetIfEmpty(ctx, named.Peer, buckets, ops); err != nil {
			return nil, err
		}
	}
	return t, t.putGateway(ctx, t.Gateway, t.conditions(), ops...)
}

// forgetIfEmpty adds to ops the deletion of an earlier incarnation's holdings. A planner would else read a census at each reboot of a roll.
func (t *Registration) forgetIfEmpty(ctx context.Context, earlier steering.Peer, buckets uint32, ops []clientv3.Op) ([]clientv3.Op, error) {
	resp, err := t.store.txn(ctx, nil, getHoldings(earlier)...)
	if err != nil {
		return nil, err
	}
	h, log, err := logIn(earlier, results(resp, 0), results(resp, 1), buckets)
	if len(h.Claims)+len(h.Inherited)+len(h.Intents)+len(h.Commits) == 0 {
		ops = append(ops, clientv3.OpTxn(log.unchanged(), deleteHoldings(earlier), nil))
	}
	return ops, err
}

// TakeShares spares a Join if nothing has changed but that planners have added inherited claims.
func (t *Registration) TakeShares(ctx context.Context, buckets uint32) (taken bool, _ error) {
	resp, err := t.store.txn(ctx, []clientv3.Cmp{unchanged(gatewaysPrefix+t.Gateway.Name, t.gatewayRevision)}, getHoldings(t.log.owner)...)
	if err != nil {
		return false, err
	}
	h, log, err := logIn(t.log.owner, results(resp, 0), results(resp, 1), buckets)
	if c := h.Since(t.Holdings); err != nil || c.Removed.Len() > 0 || len(c.Added.Inherited) == 0 || c.Added.Len() > len(c.Added.Inherited) {
		return false, err
	}
	t.Holdings, t.log = h, log
	return true, nil
}

func (t *Registration) enroll(ctx context.Context, h steering.Holdings, more ...clientv3.Op) error {
	return t.publish(ctx, &t.Gateway, h, append(t.conditions(), unchanged(deadKey(t.Gateway.Peer), 0)), more...)
}

// Acknowledge takes the commits that are for this gateway out of a dead owner's holdings.
func (t *Registration) Acknowledge(ctx context.Context, owner steering.Peer, buckets uint32) error {
	return t.store.Acknowledge(ctx, owner, t.Gateway.Peer, buckets)
}

// DropCommits deletes commits that this gateway has read.
func (t *Registration) DropCommits(ctx context.Context, commits []steering.Commit) error {
	return t.store.DropCommits(ctx, commits)
}

// firstBoot joins and takes over the buckets that Init dealt, in one write.
// Nobody else ever has a right to them, so a whole fleet can boot at once.
func (t *Registration) firstBoot(ctx context.Context, neverBooted steering.Peer, buckets uint32) error {
	h, err := t.store.Holdings(ctx, neverBooted, buckets)
	if err != nil {
		return err
	}
	h.Owner = t.Gateway.Peer
	return t.enroll(ctx, h, deleteHoldings(neverBooted)...)
}

// Write stores the gateway's holdings, and perhaps its record. A roll may have locked it out of a new mode.
func (t *Registration) Write(ctx context.Context, w failover.Write) error {
	conditions := t.conditions()
	if w.Census != 0 {
		conditions = append(conditions, noInheritanceSince(w.Census))
	}
	if w.Gateway != nil && t.Gateway.Mode == fleet.Drained && w.Gateway.Mode != fleet.Drained {
		free, err := t.store.checkLockout(ctx, t.Gateway.Name)
		if err != nil {
			return err
		}
		conditions = append(conditions, free)
	}
	return t.publish(ctx, w.Gateway, w.Holdings, conditions)
}

// Check returns ErrConflict if anybody else has changed the gateway's record or holdings.
func (t *Registration) Check(ctx context.Context) error {
	_, err := t.store.txn(ctx, t.conditions())
	return err
}

func (t *Registration) putGateway(ctx context.Context, g fleet.Gateway, conditions []clientv3.Cmp, more ...clientv3.Op) error {
	resp, err := t.store.txn(ctx, conditions, append(more, putJSON(gatewaysPrefix+g.Name, g))...)
	if err == nil {
		t.Gateway, t.gatewayRevision = g, resp.Header.Revision
	}
	return err
}

// publish stores h, and g unless that is nil.
func (t *Registration) publish(ctx context.Context, g *fleet.Gateway, h steering.Holdings, conditions []clientv3.Cmp, more ...clientv3.Op) error {
	ops, rebases := t.log.write(t.Holdings, h)
	if g != nil {
		ops = append(ops, putJSON(gatewaysPrefix+g.Name, g))
	}
	resp, err := t.store.txn(ctx, conditions, append(ops, more...)...)
	if err != nil {
		return err
	}
	t.Holdings = h
	if t.log.changes++; rebases {
		t.log = holdingsLog{owner: h.Owner, baseRevision: resp.Header.Revision}
	}
	if g != nil {
		t.Gateway, t.gatewayRevision = *g, resp.Header.Revision
	}
	return nil
}

func (t *Registration) conditions() []clientv3.Cmp {
	return append(t.log.unchanged(), unchanged(gatewaysPrefix+t.Gateway.Name, t.gatewayRevision))
}
