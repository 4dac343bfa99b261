package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// Members reads who is in the fleet. If it cannot, it says what to do.
func (c *Client) Members(ctx context.Context) (fleet.Members, error) { return c.membersFor(ctx, "") }

// membersFor leaves the other gateways out if name is a gateway's, since a roll or a large drain looks each one up.
func (c *Client) membersFor(ctx context.Context, name string) (m fleet.Members, err error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	err = insist(ctx, reachTimeout, func(ctx context.Context) (err error) {
		if name != "" {
			if m, err = c.store.Named(ctx, name); err != nil || len(m.Gateways) > 0 {
				return err
			}
		}
		if m, err = c.store.Members(ctx); err == nil && len(m.Gateways) == 0 {
			return store.ErrNoFleet // it was wiped, and is only half restored
		}
		return err
	})
	if errors.Is(err, store.ErrNoFleet) {
		return m, fmt.Errorf("%w; a running fleet puts itself back, and a new one needs 'relay init'", err)
	} else if err != nil {
		return m, fmt.Errorf("%w; connections do not depend on it, but commands do: "+
			"check that a majority of the stores is up and not behind a firewall, that the certificates are this fleet's, and that the clocks are right; "+
			"a member that has restarted may be waiting for all the others, and then its log says how to go on", err)
	}
	return m, nil
}

// find returns the named gateway, if the fleet has the others too.
func (c *Client) find(ctx context.Context, name string, others ...string) (fleet.Gateway, error) {
	for _, other := range others {
		if g, err := c.find(ctx, other); err != nil {
			return g, err
		}
	}
	m, err := c.membersFor(ctx, name)
	if err != nil {
		return fleet.Gateway{}, err
	}
	return Find(m, name)
}

// Find returns the named gateway, or an error that names others.
func Find(m fleet.Members, name string) (fleet.Gateway, error) {
	g, known := m.Named(name)
	if known {
		return g, nil
	}
	var names []string
	for _, g := range m.Gateways {
		names = append(names, g.Name)
	}
	return g, fmt.Errorf("unknown gateway %q; the fleet has: %s", name, Abridge(names))
}

// Abridge lists the first few names.
func Abridge(names []string) string {
	const few = 8
	if len(names) > few {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
	}
	return strings.Join(names, ", ")
}

// Subject names one host or several, for a verb in the singular.
func Subject(names []string) string {
	if len(names) == 1 {
		return names[0]
	}
	return "each of " + Abridge(names)
}

// shorterFirst is for a stable sort of names that are already in order, so that gw2 comes before gw10.
func shorterFirst(a, b string) int { return cmp.Compare(len(a), len(b)) }
