package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
)

// A host may be a gateway, a front and a member of the store, in any mix. This is what a turn does about the last two.

// majorityPatience outlasts an election.
const majorityPatience = 15 * time.Second

func addrOf(m *fleet.Members, name string) netip.Addr {
	g, _ := m.Named(name)
	f, _ := m.FrontNamed(name)
	return cmp.Or(g.Addr, f.Addr)
}

// onlyFronts returns the fronts that are not gateways too.
func onlyFronts(m *fleet.Members) []fleet.Front {
	return slices.DeleteFunc(slices.Clone(m.Fronts), func(f fleet.Front) bool { _, isGateway := m.Named(f.Name); return isGateway })
}

func (r *roll) askFront(ctx context.Context, name string) (s *wire.FrontStatus, err error) {
	f, _ := r.members.Load().FrontNamed(name)
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	err = store.Retry(ctx, func() error { s, err = r.fleet.AskFront(ctx, f); return err })
	return s, err
}

func (r *roll) readVoters(ctx context.Context) (v store.Voters, err error) {
	err = persist(ctx, func() (err error) { v, err = r.fleet.Store().Voters(ctx); return err })
	return v, err
}

// learnAddrs asks a host once, since its member of the store may be at any of its addresses.
func (r *roll) learnAddrs(ctx context.Context, name string) error {
	if _, known := r.addrs.Load(name); known {
		return nil
	}
	roles, _ := admin.RolesOf(*r.members.Load(), name)
	roles.Front = roles.Front && !roles.Gateway // one daemon is enough
	host, err := r.fleet.Describe(ctx, roles)
	if err == nil {
		r.addrs.Store(name, host.Addrs)
	}
	return err
}

func (r *roll) addrsOf(name string) []netip.Addr {
	if addrs, known := r.addrs.Load(name); known {
		return addrs.([]netip.Addr)
	}
	return []netip.Addr{addrOf(r.members.Load(), name)}
}

func (r *roll) hasStore(name string) bool {
	_, has := r.voters.At(r.addrsOf(name)...)
	return has
}

func (r *roll) mayHaveStore(name string) bool { return r.voters.MayBeAt(r.addrsOf(name)...) }

// checkMajority fails if the store needs this host. The plan takes out one member's at a time, but another may have failed.
func (t *turn) checkMajority(ctx context.Context) error {
	if !t.mayHaveStore(t.name) {
		return nil
	}
	for begun := time.Now(); ; {
		voters, err := t.readVoters(ctx)
		if host := t.addrsOf(t.name); err != nil || !voters.MayBeAt(host...) && !t.hasStore(t.name) || t.fleet.Locate(ctx, voters, host).CanSpare(host) {
			return err
		} else if time.Since(begun) > majorityPatience {
			return fmt.Errorf("without its member, fewer than a majority of the store's %d would be up; start the others, or add members%s", len(voters), voters.Doubt())
		}
		if err := sleep(ctx, healthInterval); err != nil {
			return err
		}
	}
}

// checkOtherParts returns the front's status, if the host has one, and why the front or the store is not back.
func (t *turn) checkOtherParts(ctx context.Context) (s *wire.FrontStatus, err error) {
	if t.hasStore(t.name) {
		voters, _ := t.fleet.Store().Voters(ctx)
		if member, _ := voters.At(t.addrsOf(t.name)...); !member.Healthy {
			return nil, errors.New("its member of the store is not back")
		}
	}
	if !t.Front {
		return nil, nil //nolint:nilnil // a status's getters take nil
	}
	if s, err = t.askFront(ctx, t.name); err == nil && !s.Loaded {
		err = errors.New("its front has not loaded its table, or some gate does not accept it")
	}
	return s, err
}
