package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/routing"
)

// routersTimeout is how long routers have to follow an announcement. It outlasts BGP's usual 30 s between updates.
const routersTimeout = 45 * time.Second

// errLastFront says that no other front would carry the traffic.
var errLastFront = errors.New("no other front is announced and preferred; see 'relay status', and start or undrain one")

// DrainFront withdraws a front. It returns nil once clients' packets have stopped
// arriving there and another front is announced, so that it can be powered off.
func (c *Client) DrainFront(ctx context.Context, name string, by fleet.Party) error {
	err := c.changeFront(ctx, name, reachTimeout, func(ctx context.Context, f fleet.Front, all store.Fronts) error {
		return c.beginFrontDrain(ctx, f, all, by)
	})
	if err == nil {
		err = c.changeFront(ctx, name, routersTimeout, c.finishFrontDrain)
	}
	return err
}

func (c *Client) beginFrontDrain(ctx context.Context, f fleet.Front, all store.Fronts, by fleet.Party) error {
	if f.Mode == fleet.Serving {
		if err := c.checkFrontCanGo(ctx, all.Members, f); err != nil {
			return err
		}
	}
	if _, err := c.order(ctx, Roles{FrontName: f.Name, FrontAddr: f.Addr}, true, by); err != nil || f.Mode != fleet.Serving {
		return err
	}
	f.Mode = fleet.Draining
	return all.Put(ctx, f)
}

func (c *Client) finishFrontDrain(ctx context.Context, f fleet.Front, all store.Fronts) error {
	if f.Mode == fleet.Serving {
		return refusal{reason.Cancelled.Because("the drain was cancelled by an undrain")}
	}
	s, err := c.tellToLeave(ctx, f, all.Revision)
	if err != nil {
		return err
	}
	announced := routing.Announcement(s.Announcement)
	if announced == routing.Leaving && time.Duration(s.IdleNs) >= routing.Quiet && s.Needed != "" {
		return fmt.Errorf("it gets no packets, but %s", s.Needed)
	} else if announced != routing.Withdrawn || time.Duration(s.IdleNs) < routing.Quiet {
		return fmt.Errorf("clients' packets still arrive, though it is %v; check that the routers have the other fronts' routes, and prefer them", announced)
	}
	if err := c.checkFrontCanGo(ctx, all.Members, f); err != nil || f.Mode == fleet.Drained {
		return err
	}
	m, err := c.Members(ctx)
	if err != nil {
		return err
	}
	// A death waits for no drained front, so the last lease that this one gave must be over.
	if slices.ContainsFunc(m.Gateways, func(g fleet.Gateway) bool { return g.Life == fleet.Dying }) && time.Duration(s.IdleNs) < failover.LeaseOver {
		return errors.New("a dying gateway may still have a lease from it")
	}
	f.Mode = fleet.Drained
	return all.Put(ctx, f)
}

// checkFrontCanGo asks the daemons, since a front that the store has as serving may be off.
func (c *Client) checkFrontCanGo(ctx context.Context, m fleet.Members, f fleet.Front) error {
	if _, err := c.AskFront(ctx, f); err != nil {
		return fmt.Errorf("%w, and only that can withdraw it; start 'relay front' there, or if the host is off for good, run 'relay remove %s'", err, f.Name)
	}
	others := slices.DeleteFunc(slices.Clone(m.Fronts), func(o fleet.Front) bool { return o.Name == f.Name || o.Mode != fleet.Serving })
	if len(others) == 0 {
		return refusal{errLastFront}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(others))
	for _, other := range others {
		go func() { answers <- c.checkFrontCanStay(ctx, other) }()
	}
	trouble := errLastFront
	for range others {
		if err := <-answers; err == nil {
			return nil
		} else if !errors.Is(err, errLastFront) {
			trouble = err
		}
	}
	return trouble
}

// checkFrontCanStay returns nil if f could carry all the traffic. A gate drops the packets of a front that its agent has not read of.
func (c *Client) checkFrontCanStay(ctx context.Context, f fleet.Front) error {
	s, _ := c.AskFront(ctx, f)
	switch {
	case routing.Announcement(s.GetAnnouncement()) != routing.Preferred:
		return errLastFront
	case len(s.Unconfirmed) > 0:
		return fmt.Errorf("%s would have to take its traffic, and is not known to be accepted by %s; "+
			"give each such gateway its network, its agent and the store, or if its host is off, run 'relay dead'", f.Name, Abridge(s.Unconfirmed))
	case !s.Loaded: // a daemon that has just started has asked no gate
		return errLastFront
	}
	return nil
}

func (c *Client) tellToLeave(ctx context.Context, f fleet.Front, r store.Revision) (s *wire.FrontStatus, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	err = c.fronts.Call(f.Addr, func(conn grpc.ClientConnInterface) (err error) {
		s, err = wire.NewFrontClient(conn).Leave(ctx, &wire.LeaveRequest{Generation: string(r.Generation), Revision: r.Number})
		return err
	})
	return s, silentDaemon(err)
}

// UndrainFront returns once a front is announced again.
func (c *Client) UndrainFront(ctx context.Context, name string) error {
	return c.undrainFront(ctx, name, time.Time{})
}

// undrainFront does not wait for the announcement past due, if that is set. It always waits for the store.
func (c *Client) undrainFront(ctx context.Context, name string, due time.Time) error {
	return c.changeFront(ctx, name, reachTimeout, func(ctx context.Context, f fleet.Front, all store.Fronts) error {
		if err := all.Undrain(ctx, name); err != nil || !due.IsZero() && time.Now().After(due) {
			return err
		}
		return c.checkAnnounced(ctx, f, all)
	})
}

func (c *Client) checkAnnounced(ctx context.Context, f fleet.Front, _ store.Fronts) error {
	s, err := c.AskFront(ctx, f)
	if err == nil && routing.Announcement(s.Announcement) < routing.Standby {
		err = errors.New("it will be announced once it has its table from the store, and every gate accepts it")
	}
	return err
}

// changeFront calls change with the fronts as they are now, until it succeeds or is refused.
func (c *Client) changeFront(ctx context.Context, name string, patience time.Duration, change func(context.Context, fleet.Front, store.Fronts) error) error {
	try := func(ctx context.Context) error {
		all, err := c.store.Fronts(ctx)
		if err != nil {
			return err
		}
		f, known := all.FrontNamed(name)
		if !known {
			return refusal{errors.New("the fleet has no such front; see 'relay status'")}
		}
		return change(ctx, f, all)
	}
	// A conflict means that another front's change went first. That is a queue, and nothing is stuck.
	err := store.ErrConflict
	for errors.Is(err, store.ErrConflict) {
		if err = insist(ctx, patience, try); ctx.Err() != nil {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the front %s: %w", name, err)
	}
	return nil
}

// insist tries until it succeeds or is refused, or has tried for that long.
func insist(ctx context.Context, patience time.Duration, try func(context.Context) error) (trouble error) {
	again, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = store.Retry(again, func() error {
		err := try(ctx)
		if err == nil || trouble == nil || ctx.Err() == nil {
			trouble = err // and not that of a try which the deadline cut short
		}
		if errors.As(err, new(refusal)) || errors.Is(err, store.ErrLockedOut) || errors.Is(err, store.ErrFull) || errors.Is(err, store.ErrRefused) || status.Code(err) == codes.PermissionDenied {
			return nil
		}
		return err
	})
	return trouble
}

// AskFront gives a front's daemon a second to answer.
func (c *Client) AskFront(ctx context.Context, f fleet.Front) (*wire.FrontStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	s, err := c.fronts.FrontStatus(ctx, f.Addr)
	return s, silentDaemon(err)
}

func silentDaemon(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("its daemon does not answer (%s)", status.Convert(err).Message())
}
