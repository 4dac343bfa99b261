package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/version"
)

// askBuildTimeout is how long a daemon has to say which build it is.
const askBuildTimeout = 5 * time.Second

// A Raise is a change of the fleet's versions.
type Raise struct {
	From version.Fleet `json:"from"`
	To   version.Fleet `json:"to"`
}

// PlanRaise says how this build would raise the fleet's versions. It fails, and
// names them, while any daemons are too old or do not answer.
func (c *Client) PlanRaise(ctx context.Context) (Raise, error) {
	m, err := c.Members(ctx)
	if err != nil {
		return Raise{}, err
	}
	r := Raise{From: m.Versions, To: version.Newest()}
	if r.From == r.To {
		return r, nil
	}
	if behind := append(c.daemonsBehind(ctx, m, lacking(r.To, (*wire.Build).GetNewest)), c.membersBehind(ctx, r.To)...); len(behind) > 0 {
		return r, fmt.Errorf("the fleet stays at %v, since not every daemon is known to speak %v: %s; "+
			"upgrade and start each, or 'relay remove' one that is gone for good", r.From, r.To, Abridge(behind))
	}
	return r, c.checkRoles(ctx, m)
}

// Raise returns once every daemon has pinned the new versions. From then on no
// older build can start, even without the store, and a store that is lost gets them back.
func (c *Client) Raise(ctx context.Context, r Raise) error {
	if err := c.raise(ctx, r); err != nil {
		return err
	}
	return c.sealTunnel(ctx, r)
}

func (c *Client) raise(ctx context.Context, r Raise) error {
	return insist(ctx, reachTimeout, func(ctx context.Context) error {
		m, err := c.Members(ctx)
		if err == nil && !m.Versions.Reaches(r.To) {
			err = c.store.RaiseVersions(ctx, r.To)
		}
		if err != nil {
			return err
		}
		if behind := c.daemonsBehind(ctx, m, lacking(r.To, (*wire.Build).GetPinned)); len(behind) > 0 {
			return fmt.Errorf("the fleet is at %v, but these have not confirmed it: %s; see their logs, then run this again", r.To, Abridge(behind))
		}
		return nil
	})
}

// lacking finds fault with a build whose versions do not reach goal.
func lacking(goal version.Fleet, versions func(*wire.Build) *wire.Versions) func(*wire.Build) string {
	return func(b *wire.Build) string {
		if !wire.DecodeVersions(versions(b)).Reaches(goal) {
			return "runs relay " + b.GetName()
		}
		return ""
	}
}

// membersBehind describes those of "relay store" that are not known to speak goal. The door of each enforces only its own build's rules.
func (c *Client) membersBehind(ctx context.Context, goal version.Fleet) []string {
	voters, err := c.listVoters(ctx)
	if err != nil {
		return []string{fmt.Sprint("the store does not list its members: ", err)}
	}
	behind := make([]string, len(voters))
	_ = each(voters, len(voters)+1, func(i int, v store.Voter) error {
		if !v.Relays {
			return nil
		}
		if speaks, err := c.store.VersionsOf(ctx, v); err != nil {
			behind[i] = fmt.Sprintf("the store's member at %v does not answer", v.Addrs[0])
		} else if !speaks.Reaches(goal) {
			behind[i] = fmt.Sprintf("the store's member at %v runs an older build", v.Addrs[0])
		}
		return nil
	})
	return slices.DeleteFunc(behind, func(why string) bool { return why == "" })
}

// daemonsBehind describes those that do not answer, or whose answer has a fault. A dead gateway is
// left out: it has no connections, and a build that is too old cannot join again.
func (c *Client) daemonsBehind(ctx context.Context, m fleet.Members, fault func(*wire.Build) string) (behind []string) {
	ctx, cancel := context.WithTimeout(ctx, askBuildTimeout)
	defer cancel()
	var mu sync.Mutex
	judge := func(daemon string, b *wire.Build, err error) {
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			behind = append(behind, daemon+" does not answer")
		} else if why := fault(b); why != "" {
			behind = append(behind, daemon+" "+why)
		}
	}
	var asking sync.WaitGroup
	for _, g := range m.Gateways {
		if g.Life != fleet.Dead {
			asking.Go(func() { s, err := c.Ask(ctx, g); judge("the agent of "+g.Name, s.GetBuild(), err) })
		}
	}
	for _, f := range m.Fronts {
		asking.Go(func() { s, err := c.fronts.FrontStatus(ctx, f.Addr); judge("the front "+f.Name, s.GetBuild(), err) })
	}
	asking.Wait()
	slices.Sort(behind)
	return behind
}
