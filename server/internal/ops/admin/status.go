package admin

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/reason"
)

// Status is the state of a fleet.
type Status struct {
	Gateways []GatewayStatus `json:"gateways"`
}

// GatewayStatus is what a gateway's agent says of it, just now.
type GatewayStatus struct {
	Name        string            `json:"name"`
	Addr        netip.Addr        `json:"addr"`
	Zone        string            `json:"zone,omitempty"`
	State       string            `json:"state"`          // a fleet.Mode, or "down" if no front hears it or its agent does not answer
	Dead        bool              `json:"dead,omitempty"` // it was declared so, which is no trouble if it was drained
	Trouble     string            `json:"trouble,omitempty"`
	Connections int               `json:"connections"`
	Unattended  int               `json:"unattended"` // those of the connections that no worker answers for
	Buckets     int               `json:"buckets"`
	Stragglers  int               `json:"stragglers"`
	Handoffs    int               `json:"handoffs"`
	Listeners   int               `json:"listeners"`
	Counters    map[string]uint64 `json:"counters,omitempty"`

	cannotReach string              // another gateway
	said        *wire.GatewayStatus // nil if its agent did not answer
}

func (c *Client) statusOf(ctx context.Context, m fleet.Members) Status {
	all := make([]GatewayStatus, len(m.Gateways))
	_ = Each(m.Gateways, func(i int, g fleet.Gateway) error { all[i] = c.gatewayStatus(ctx, g); return nil })
	noteUnserved(all)
	noteNeighbours(all)
	noteNoSuccessor(all, m)
	slices.SortStableFunc(all, func(a, b GatewayStatus) int { return shorterFirst(a.Name, b.Name) })
	return Status{all}
}

// Gateway asks one gateway.
func (c *Client) Gateway(ctx context.Context, name string) (GatewayStatus, error) {
	g, err := c.find(ctx, name)
	if err != nil {
		return GatewayStatus{}, err
	}
	return c.gatewayStatus(ctx, g), nil
}

func (c *Client) gatewayStatus(ctx context.Context, g fleet.Gateway) GatewayStatus {
	out := GatewayStatus{Name: g.Name, Addr: g.Addr, Zone: g.Zone, State: "down"}
	if g.Down() {
		out.Dead, out.Trouble = g.Life == fleet.Dead, whyDown(g)
		return out
	}
	asked := time.Now()
	s, err := c.askOnce(ctx, g)
	if err != nil {
		if g.Mode != fleet.Drained {
			out.Trouble = agentTrouble(err)
		}
		return out
	}
	out.State, out.cannotReach, out.said = cmp.Or(s.Mode, out.State), s.UnreachableNeighbour, s
	out.Connections, out.Buckets, out.Stragglers = int(s.Connections+s.Unattended), int(s.Buckets), int(s.Stragglers)
	out.Unattended = int(s.Unattended)
	out.Handoffs, out.Listeners, out.Counters = int(s.Handoffs), int(s.Listeners), s.Counters
	if why := wire.DecodeReason(s.Closed); why.Given() && why.Code != reason.NotServing {
		out.Trouble = why.Text + ", so it is given no connections to take over"
	}
	if s.Listeners == 0 && s.Buckets > 0 {
		out.Trouble = troubles(out.Trouble, "no worker is linked to its agent, so new clients may be refused; start the application, or drain it")
	} else if s.Listeners == 0 && s.Mode == string(fleet.Serving) {
		out.Trouble = troubles(out.Trouble, "no worker is linked to its agent, so it is given no clients; start the application, or drain it")
	}
	out.Trouble = troubles(out.Trouble, s.KeptOut, s.DrainTrouble, clockTrouble(s.ClockNs, asked))
	return out
}
