package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Fronts is the fleet's fronts at one revision. A change to one of them is made
// only if all are still as they were read, so two drains cannot each rely on the other's front.
type Fronts struct {
	fleet.Members
	Revision Revision
	store    *Store
}

// Fronts reads them.
func (s *Store) Fronts(ctx context.Context) (Fronts, error) {
	resp, err := s.txn(ctx, nil, getPrefix(frontsPrefix))
	if err != nil {
		return Fronts{}, err
	}
	members, err := withMembers(fleet.Members{}, results(resp, 0))
	return Fronts{members, resp.revision(), s.In(resp.generation)}, err
}

// Put writes a front's record, or returns ErrConflict. A front that a roll has locked out cannot be made to serve.
func (all Fronts) Put(ctx context.Context, f fleet.Front) error {
	conditions := []clientv3.Cmp{unchangedSince(frontsPrefix, all.Revision.Number)}
	if was, known := all.FrontNamed(f.Name); known && was.Mode != fleet.Serving && f.Mode == fleet.Serving {
		free, err := all.store.checkLockout(ctx, f.Name)
		if err != nil {
			return err
		}
		conditions = append(conditions, free)
	}
	f.WasDrained = f.WasDrained && f.Mode == fleet.Draining
	_, err := all.store.txn(ctx, conditions, putFront(f)...)
	return err
}

// Undrain has a front serve, or returns ErrConflict or ErrLockedOut.
func (all Fronts) Undrain(ctx context.Context, name string) error {
	f, known := all.FrontNamed(name)
	if !known {
		return ErrConflict
	} else if f.Mode == fleet.Serving {
		return nil
	}
	f.Mode = fleet.Serving
	return all.Put(ctx, f)
}

// Reasons why a front cannot register.
var (
	ErrFrontTaken = errors.New("another front has this name or address")
	// ErrFrontReplaced is an ErrFrontTaken for a host that is no front under any name.
	ErrFrontReplaced = fmt.Errorf("%w", ErrFrontTaken)
)

// AddFront registers a front, which keeps its mode if it is known. It must do so before
// it reads any claim, so that a barrier either waits for it or was written before it read.
//
// It takes no other's name or address. That one might go on carrying packets, with nobody waiting for it.
func (s *Store) AddFront(ctx context.Context, f fleet.Front) error {
	for {
		all, err := s.Fronts(ctx)
		if err != nil {
			return err
		}
		stored, known := all.FrontNamed(f.Name)
		here := slices.IndexFunc(all.Fronts, func(o fleet.Front) bool { return o.Addr == f.Addr })
		switch {
		case known && stored.Addr == f.Addr && stored.Zone == f.Zone:
			return nil
		case known && stored.Addr == f.Addr:
			stored.Zone = f.Zone
			if err := all.Put(ctx, stored); !errors.Is(err, ErrConflict) {
				return err
			}
			continue
		case here >= 0:
			return fmt.Errorf("%w: %v is %s; to rename it, start it as %[3]s and drain it, and then stop it and run 'relay remove %[3]s'", ErrFrontTaken, f.Addr, all.Fronts[here].Name)
		case known:
			return fmt.Errorf("%w: %s is at %v; give this one another name, or if that host is gone, run 'relay remove %[2]s'", ErrFrontReplaced, f.Name, stored.Addr)
		}
		members, err := s.Members(ctx)
		if g, known := members.Named(f.Name); err != nil {
			return err
		} else if known && g.Addr != f.Addr && g.Incarnation != fleet.Missing {
			return fmt.Errorf("%w: %s is a gateway at %v; give this front another name, or that address", ErrFrontReplaced, f.Name, g.Addr)
		}
		if err := all.Put(ctx, returned(f, members)); !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// SetClaimKey stores f's key, and nothing else of f. It returns ErrConflict if f is not a member, or the fronts have just changed.
func (s *Store) SetClaimKey(ctx context.Context, f fleet.Front) error {
	all, err := s.Fronts(ctx)
	stored, _ := all.FrontNamed(f.Name)
	switch {
	case err != nil:
		return err
	case stored.Addr != f.Addr:
		return ErrConflict
	case stored.ClaimKey == f.ClaimKey:
		return nil
	}
	// The time keeps it rising though the record has been lost, or put back from a stale memory.
	stored.ClaimKey, stored.KeySerial = f.ClaimKey, max(stored.KeySerial+1, time.Now().Unix())
	return all.Put(ctx, stored)
}

// keepNewerKeys mends what a staler memory has put back. A front's own daemon would, but the key is for when that is stopped.
func (s *Store) keepNewerKeys(ctx context.Context, remembered []fleet.Front) error {
	for {
		all, err := s.Fronts(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(remembered, func(f fleet.Front) bool {
			stored, _ := all.FrontNamed(f.Name)
			return stored.Addr == f.Addr && stored.KeySerial < f.KeySerial
		})
		if i < 0 {
			return nil
		}
		stored, _ := all.FrontNamed(remembered[i].Name)
		stored.ClaimKey, stored.KeySerial = remembered[i].ClaimKey, remembered[i].KeySerial
		if err := all.Put(ctx, stored); err != nil && !errors.Is(err, ErrConflict) {
			return err
		}
	}
}

// RestoreFront puts back a front's own memory of itself, after the store has lost that.
// It outranks the others' memories of who had its name or its address.
func (s *Store) RestoreFront(ctx context.Context, f fleet.Front) error {
	members, err := s.Members(ctx)
	if err != nil {
		return err
	}
	if _, err := s.txn(ctx, nil, putFront(returned(f, members))...); err != nil {
		return err
	}
	return s.ForgetOtherNames(ctx, f)
}

// ForgetOtherNames removes the records that have f's address under another name. Only f itself can know that they are stale.
func (s *Store) ForgetOtherNames(ctx context.Context, f fleet.Front) error {
	all, err := s.Fronts(ctx)
	for _, other := range all.Fronts {
		if other.Addr == f.Addr && other.Name != f.Name {
			err = errors.Join(err, all.Remove(ctx, other.Name))
		}
	}
	return err
}

// putRememberedFront puts back another node's memory of a front. It may have been
// undrained since, so barriers must wait for it until it has spoken for itself.
func putRememberedFront(f fleet.Front) clientv3.Op {
	if f.Mode == fleet.Drained {
		f.Mode, f.WasDrained = fleet.Draining, true
	}
	return clientv3.OpTxn([]clientv3.Cmp{unchanged(frontsPrefix+f.Name, 0), unchanged(formerPrefix+formerName(f), 0)}, putFront(f), nil)
}

func forgetFront(f fleet.Front) []clientv3.Op {
	ops := []clientv3.Op{clientv3.OpDelete(frontsPrefix + f.Name), clientv3.OpDelete(progressPrefix + f.Name), clientv3.OpDelete(reportsPrefix + f.Name)}
	if f.KeySerial > 0 {
		ops = append(ops, putFormer(f)...)
	}
	return ops
}

// Remove forgets a front, or returns ErrConflict. No barrier waits for it until it registers again. The revocations come in the same write.
func (all Fronts) Remove(ctx context.Context, name string, revoked ...fleet.Revocation) error {
	f, _ := all.FrontNamed(name)
	f.Name = name
	_, err := all.store.txn(ctx, []clientv3.Cmp{unchangedSince(frontsPrefix, all.Revision.Number)}, append(revoke(revoked...), forgetFront(f)...)...)
	if err == nil {
		_ = all.store.expireFormerFronts(ctx) // or the next removal will
	}
	return err
}
