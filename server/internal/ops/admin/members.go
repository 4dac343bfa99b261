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
func (c *Client) Members(ctx context.Context) (m fleet.Members, err error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	err = store.Retry(ctx, func() error {
		var failure error
		if m, failure = c.store.Members(ctx); failure == nil && len(m.Gateways) == 0 {
			failure = store.ErrNoFleet // it was wiped, and is only half restored
		}
		if failure == nil || err == nil || ctx.Err() == nil {
			err = failure // and not that of a try which the deadline cut short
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

func (c *Client) find(ctx context.Context, name string) (fleet.Gateway, error) {
	m, err := c.Members(ctx)
	if err != nil {
		return fleet.Gateway{}, err
	}
	return Find(m, name)
}

func (c *Client) findAll(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	m, err := c.Members(ctx)
	for _, name := range names {
		if err == nil {
			_, err = Find(m, name)
		}
	}
	return err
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

// shorterFirst is for a stable sort of names that are already in order, so that gw2 comes before gw10.
func shorterFirst(a, b string) int { return cmp.Compare(len(a), len(b)) }
