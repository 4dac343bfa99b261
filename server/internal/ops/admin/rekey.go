package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// ErrTooOldToRekey says that some daemon may be of a build whose key is fixed.
var ErrTooOldToRekey = errors.New("the fleet's version has one key for good; 'relay raise-version' ends that, and changes the key")

// Rekey returns once every node signs its signals with a key that was made after the call, and believes no other.
// No step is taken until each node has confirmed the one before, so it is safe to stop at any point, and to run again.
func (c *Client) Rekey(ctx context.Context) error {
	var first *steering.Keys // whoever could read the store until now may know both of these
	for done := false; !done; {
		err := insist(ctx, reachTimeout, func(ctx context.Context) error {
			return c.store.StepKeys(ctx, func(m fleet.Members) (steering.Keys, error) {
				if first == nil {
					first = &m.Keys
				}
				if err := c.confirmKeys(ctx, m); err != nil {
					return m.Keys, err
				}
				k := m.Keys
				if done = k.Settled() && k.Serial > first.Serial && k.Send != first.Send && k.Send != first.Other; done {
					return k, nil
				}
				var fresh [16]byte
				rand.Read(fresh[:])
				return k.Next(fresh, m.Versions.Wire >= version.WireWithSeals, time.Now().UnixNano()), nil
			})
		})
		if err != nil {
			return fmt.Errorf("the old key still counts: %w", err)
		}
	}
	return nil
}

// confirmKeys leaves out the nodes on which no client can depend until their daemons have read the store again.
func (c *Client) confirmKeys(ctx context.Context, m fleet.Members) error {
	if m.Versions.Wire < version.WireWithRoles {
		return refusal{ErrTooOldToRekey}
	}
	m.Gateways = without(m.Gateways, func(g fleet.Gateway) bool {
		if g.Mode != fleet.Drained || g.Life != fleet.Alive {
			return g.Life != fleet.Alive || g.Incarnation == fleet.NeverBooted
		}
		_, err := c.askOnce(ctx, g)
		return err != nil && c.store.IsVacant(ctx, g.Name)
	})
	m.Fronts = without(m.Fronts, func(f fleet.Front) bool {
		if f.Mode != fleet.Drained {
			return false
		}
		_, err := c.AskFront(ctx, f)
		return err != nil
	})
	behind := c.daemonsBehind(ctx, m, func(b *wire.Build) string {
		if b.GetKeySerial() != m.Keys.Serial {
			return "has yet to read it from the store"
		}
		return ""
	})
	if len(behind) > 0 {
		return fmt.Errorf("not every daemon has confirmed the latest step: %s; start each, or 'relay remove' one that is gone for good, and then run 'relay rekey'", Abridge(behind))
	}
	return nil
}

// without asks about all the nodes at once.
func without[T any](nodes []T, drop func(T) bool) (kept []T) {
	dropped := make([]bool, len(nodes))
	_ = each(nodes, len(nodes)+1, func(i int, node T) error { dropped[i] = drop(node); return nil })
	for i, node := range nodes {
		if !dropped[i] {
			kept = append(kept, node)
		}
	}
	return kept
}
