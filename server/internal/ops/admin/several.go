package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// mostCalls bounds the nodes that are dialled at once. With hundreds, the TLS handshakes alone would use up each one's time to answer.
const mostCalls = 64

// Each calls do for all the items, a bounded number at once, and joins their errors.
func Each[T any](items []T, do func(i int, item T) error) error { return each(items, mostCalls, do) }

func each[T any](items []T, atOnce int, do func(i int, item T) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	errs := make([]error, len(items))
	for i, item := range items {
		group.Go(func() error { errs[i] = do(i, item); return nil })
	}
	_ = group.Wait() // errs has them all
	return errors.Join(errs...)
}

// membersBy outwaits the store, if there is a deadline.
func (c *Client) membersBy(ctx context.Context, deadline time.Time) (fleet.Members, error) {
	ctx, cancel := DrainOptions{Deadline: deadline}.bound(ctx)
	defer cancel()
	m, err := c.Members(ctx)
	for errors.Is(err, store.ErrUnreachable) && !deadline.IsZero() && ctx.Err() == nil {
		m, err = c.Members(ctx)
	}
	return m, err
}

// Zone names the gateways and fronts of a zone.
func (c *Client) Zone(ctx context.Context, zone string, deadline time.Time) (names []string, err error) {
	m, err := c.membersBy(ctx, deadline)
	var zones []string
	note := func(name, in string) {
		if in == zone && !slices.Contains(names, name) {
			names = append(names, name)
		} else if in != "" && !slices.Contains(zones, in) {
			zones = append(zones, in)
		}
	}
	for _, g := range m.Gateways {
		note(g.Name, g.Zone)
	}
	for _, f := range m.Fronts {
		note(f.Name, f.Zone)
	}
	if err == nil && len(names) == 0 {
		err = fmt.Errorf("no gateway or front has the setting 'zone: %s'; the fleet's zones are %q", zone, zones)
	}
	return names, err
}

// A host is one of those in a drain.
type host struct {
	name string
	Roles
	Description
	mayBeOff bool // nobody named it, and the store says that no client needs it
	dead     bool // its gateway is, so any agent at its address is another's

	kept atomic.Bool // the store has had an operator's order since it stopped serving
}

// isSpare reports whether the store has a host as drained, or its gateway as dead.
func isSpare(m fleet.Members, r Roles) bool {
	g, isGateway := m.Named(r.GatewayName)
	f, isFront := m.FrontNamed(r.FrontName)
	return g.Life == fleet.Dead || (!isGateway || g.SurelyDrained()) && (!isFront || f.Mode == fleet.Drained)
}

// skipWhatIsOff leaves such a host only the roles whose daemons answer.
func (c *Client) skipWhatIsOff(ctx context.Context, h *host) {
	if h.Gateway = h.Gateway && !h.dead; h.Gateway {
		_, err := c.askOnce(ctx, fleet.Gateway{Peer: steering.Peer{Addr: h.Addr}})
		h.Gateway = err == nil
	}
	if h.Front {
		_, err := c.AskFront(ctx, fleet.Front{Addr: h.FrontAddr})
		h.Front = err == nil
	}
}

// lookUp finds each host once, though it may have two names, and notes in o that they are drained together.
func (c *Client) lookUp(ctx context.Context, names []string, o *DrainOptions) (hosts []*host, _ error) {
	m, err := c.membersBy(ctx, o.Deadline)
	for _, target := range o.To {
		if err == nil {
			_, err = Find(m, target)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		roles, err := RolesOf(m, name)
		if err != nil {
			return nil, err
		} else if slices.ContainsFunc(hosts, func(h *host) bool { return h.Roles == roles }) {
			continue
		}
		g, _ := m.Named(roles.GatewayName)
		hosts = append(hosts, &host{name: name, Roles: roles, mayBeOff: o.Zone != "" && isSpare(m, roles), dead: g.Life == fleet.Dead})
		o.with = append(o.with, roles.GatewayName)
	}
	return hosts, nil
}

// together runs a drain of every host at once, and shows them as one, in the phase of the first that is not done.
func (c *Client) together(ctx context.Context, hosts []*host, watch func(Progress), drainOne func(*host, func(Progress)) error) error {
	drain := func(h *host, watch func(Progress)) error {
		if h.mayBeOff {
			if err := c.leaveOrder(ctx, h); err != nil {
				return err
			}
			c.skipWhatIsOff(ctx, h)
		}
		if !h.Gateway && !h.Front {
			watch(Progress{Phase: Done})
			return nil
		}
		last := Progress{Phase: Planning, Uncounted: h.Gateway}
		err := drainOne(h, func(p Progress) { last = p; watch(p) })
		if err != nil && last.Uncounted { // it failed before its gateway's drain began
			if s, silent := c.askOnce(ctx, fleet.Gateway{Peer: steering.Peer{Addr: h.Addr}}); silent == nil {
				last.Remaining, last.Uncounted = int(max(s.Connections, s.Stragglers)), false
				watch(last)
			}
		}
		return err
	}
	if len(hosts) == 1 {
		return drain(hosts[0], watch)
	}
	var mu sync.Mutex
	begun, parts := time.Now(), make([]Progress, len(hosts))
	for i, h := range hosts {
		parts[i] = Progress{Phase: Planning, Uncounted: h.Gateway}
	}
	return each(hosts, len(hosts), func(i int, h *host) error {
		return drain(h, func(p Progress) {
			mu.Lock()
			defer mu.Unlock()
			parts[i] = p
			sum := Progress{Phase: Done, Seconds: time.Since(begun).Seconds()}
			for i, p := range parts {
				if sum = sum.plus(p); sum.Phase == Done {
					sum.Phase = p.Phase
				}
				for _, why := range p.WaitingFor {
					sum.WaitingFor = append(sum.WaitingFor, hosts[i].name+": "+why)
				}
				sum.PassedOver = append(sum.PassedOver, p.PassedOver...)
			}
			slices.Sort(sum.PassedOver)
			sum.PassedOver = slices.Compact(sum.PassedOver)
			watch(sum)
		})
	})
}

// checkStillDrained is for hosts that may have been done early. Orders do not tell: one may have served since, and be in another drain.
func (c *Client) checkStillDrained(ctx context.Context, hosts []*host) error {
	members := sync.OnceValues(func() (fleet.Members, error) { return c.Members(ctx) })
	return Each(hosts, func(_ int, h *host) (err error) {
		mode := fleet.Drained
		if h.Gateway {
			err = insist(ctx, reachTimeout, func(ctx context.Context) error {
				s, err := c.askOnce(ctx, fleet.Gateway{Peer: steering.Peer{Addr: h.Addr}})
				if mode = fleet.Mode(s.GetMode()); err == nil && mode == "" {
					return errors.New("its agent has yet to join the fleet")
				}
				return err
			})
		}
		if h.Front && err == nil && mode == fleet.Drained {
			m, failure := members()
			f, _ := m.FrontNamed(h.FrontName)
			mode, err = f.Mode, failure
		}
		if err != nil || mode != fleet.Drained {
			return fmt.Errorf("%s is not safe to power off: %w", h.name, cmp.Or(err, errUndrained))
		}
		return nil
	})
}
