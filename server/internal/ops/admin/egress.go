package admin

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/core/version"
)

// AddEgress gives the fleet those of the egress addresses that it lacks, and returns its layout.
func (c *Client) AddEgress(ctx context.Context, egress []netip.Prefix) (layout steering.Layout, err error) {
	m, err := c.Members(ctx)
	if err != nil {
		return layout, err
	}
	if layout, err = c.store.Layout(ctx); err != nil {
		return layout, err
	}
	added := slices.DeleteFunc(slices.Clone(egress), func(p netip.Prefix) bool { return slices.Contains(layout.Egress, p) })
	if len(added) == 0 {
		return layout, nil
	}
	layout.Egress = append(layout.Egress, added...)
	stores, err := c.store.Hosts(ctx)
	if err := errors.Join(err, layout.CheckEgress(append(m.AddrsBeyond(fleet.Members{}), stores...))); err != nil {
		return layout, err
	}
	if m.Versions.Wire < version.WireWithEgress {
		return layout, errors.New("an older build could still join, and would not steer them: run 'relay raise-version' first")
	} else if m.Patching() {
		return layout, errors.New("every daemon starts afresh for this, so wait for the drain or roll to end")
	} else if behind := c.daemonsBehind(ctx, m, lacking(m.Versions, (*wire.Build).GetNewest)); len(behind) > 0 {
		return layout, fmt.Errorf("every daemon must hear of them, but %s: start it, or 'relay remove' one that is gone for good", Abridge(behind))
	}
	if err := c.store.AddEgress(ctx, added); err != nil {
		return layout, err
	}
	return c.AddEgress(ctx, egress) // somebody may have been first, with others
}
