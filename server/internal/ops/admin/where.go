package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A Location is where the packets of one flow end up, as the gateways there say.
type Location struct {
	Client  netip.AddrPort  `json:"client"`
	Service netip.AddrPort  `json:"service"`
	Bucket  steering.Bucket `json:"bucket"`
	Owner   string          `json:"owner"` // of the bucket
	Epoch   steering.Epoch  `json:"epoch"`

	Holder       string `json:"holder,omitempty"` // if it is a straggler
	StaysBecause string `json:"stays_because,omitempty"`

	Exists bool   `json:"exists"` // the connection is open, or opening
	Socket string `json:"socket"` // "none", "syn-recv", "connected" or "time-wait"
	Worker int    `json:"worker_pid,omitempty"`

	Backends []string `json:"backends,omitempty"` // to which a proxy has connected it
}

// settlePatience is how long Where waits out handoffs.
const settlePatience = 5 * time.Second

// Where locates a client's flow to service. If that is zero, it locates one
// for each VIP and port that the client could have connected to. A client's port of zero stands for all.
func (c *Client) Where(ctx context.Context, client, service netip.AddrPort) (found []Location, err error) {
	m, err := c.Members(ctx)
	if err != nil {
		return nil, err
	}
	layout, err := c.store.Layout(ctx)
	if err != nil {
		return nil, err
	}
	flows := []steering.Flow{steering.NewFlow(client, service)}
	var unasked error
	if service.IsValid() && !layout.Steers(flows[0]) {
		err = fmt.Errorf("%v is not one of the fleet's VIPs, which are %v", service.Addr(), layout.VIPs)
	} else if client.Port() == 0 {
		// Twice, since one that moves can be missed at both ends.
		first, _ := c.flowsOf(ctx, m, client.Addr().Unmap())
		flows, unasked = c.flowsOf(ctx, m, client.Addr().Unmap())
		flows = slices.DeleteFunc(append(flows, first...), func(f steering.Flow) bool { return service.IsValid() && f != steering.NewFlow(f.Client, service) })
	} else if !service.IsValid() {
		flows, err = c.possibleFlows(ctx, m, layout, flows[0].Client)
	}
	if err != nil {
		return nil, err
	}
	patience, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	located := map[steering.Flow]Location{}
	err = store.Retry(patience, func() error { return c.locateAll(ctx, layout, flows, located) })
	for _, f := range slices.SortedFunc(maps.Keys(located), steering.Flow.Compare) {
		found = append(found, located[f])
	}
	return found, errors.Join(err, unasked)
}

// flowsOf asks every gateway that may have clients, since each port of an address has a bucket of its own.
func (c *Client) flowsOf(ctx context.Context, m fleet.Members, client netip.Addr) ([]steering.Flow, error) {
	flows := make([][]steering.Flow, len(m.Gateways))
	err := Each(m.Gateways, func(i int, g fleet.Gateway) error {
		if g.Life == fleet.Dead || g.SurelyDrained() || g.Incarnation == fleet.NeverBooted {
			return nil
		}
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		err := c.agents.Call(g.Addr, func(conn grpc.ClientConnInterface) error {
			found, err := wire.NewAgentClient(conn).Find(ctx, &wire.WhereRequest{Client: client.String()})
			for _, f := range found.GetFlows() {
				from, badClient := netip.ParseAddrPort(f.Client)
				to, badService := netip.ParseAddrPort(f.Service)
				if err = errors.Join(err, badClient, badService); err == nil {
					flows[i] = append(flows[i], steering.NewFlow(from, to))
				}
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("the agent of %s could not be asked (%s)", g.Name, status.Convert(err).Message())
		}
		return nil
	})
	return slices.Concat(flows...), err
}

// possibleFlows takes the ports from a few gateways, since all run the same application.
func (c *Client) possibleFlows(ctx context.Context, m fleet.Members, layout steering.Layout, client netip.AddrPort) (flows []steering.Flow, _ error) {
	ports, answers := map[uint32]uint32{}, 0
	for _, g := range m.Gateways {
		if g.Down() || answers == 3 {
			continue
		}
		if s, _ := c.askOnce(ctx, g); len(s.GetRoom()) > 0 {
			maps.Copy(ports, s.Room)
			answers++
		}
	}
	for _, vip := range layout.VIPs {
		for port := range ports {
			if vip.Is4() == client.Addr().Is4() {
				flows = append(flows, steering.NewFlow(client, netip.AddrPortFrom(vip, uint16(port))))
			}
		}
	}
	if len(flows) == 0 {
		return nil, errors.New("found no service that it could have connected to; name one, as VIP:PORT")
	}
	return flows, nil
}

// locateAll adds to located the flows that it lacks.
func (c *Client) locateAll(ctx context.Context, layout steering.Layout, flows []steering.Flow, located map[steering.Flow]Location) error {
	census, _, errs := c.store.Census(ctx, layout.Buckets)
	if errs != nil {
		return errs
	} else if len(census.Members.Missing()) > 0 {
		return store.ErrRestoring
	}
	for _, f := range flows {
		if _, done := located[f]; done {
			continue
		}
		if l, err := c.locate(ctx, census, f, layout.Bucket(f)); err != nil {
			errs = errors.Join(errs, fmt.Errorf("%v is in bucket %d: %w", f, l.Bucket, err))
		} else {
			located[f] = l
		}
	}
	return errs
}

var errMoving = errors.New("it is in a handoff")

func (c *Client) locate(ctx context.Context, census placement.Census, f steering.Flow, b steering.Bucket) (Location, error) {
	l := Location{Client: f.Client, Service: f.Service, Bucket: b}
	owner, w, err := c.askWhere(ctx, census.Members, claimant(census, b), f)
	if err != nil {
		return l, err
	} else if !w.OwnsBucket {
		return l, errMoving
	}
	l.Owner, l.Epoch = owner, steering.Epoch(w.Epoch)
	if holder, away := netip.AddrFromSlice(w.ForwardsTo); away {
		if l.Holder, w, err = c.askWhere(ctx, census.Members, holder, f); err != nil {
			return l, err
		} else if w.OwnsBucket || len(w.ForwardsTo) > 0 {
			return l, errMoving
		}
	}
	l.Socket, l.Worker, l.StaysBecause = w.Socket, int(w.WorkerPid), w.StaysBecause.GetText()
	l.Exists, l.Backends = w.Exists, w.Backends
	return l, nil
}

func claimant(census placement.Census, b steering.Bucket) (owner netip.Addr) {
	var highest steering.Epoch
	for _, h := range census.Holdings {
		for _, claim := range h.Claims {
			if claim.Bucket == b && claim.Epoch > highest {
				owner, highest = h.Owner.Addr, claim.Epoch
			}
		}
	}
	return owner
}

func (c *Client) askWhere(ctx context.Context, m fleet.Members, addr netip.Addr, f steering.Flow) (name string, w *wire.FlowState, err error) {
	g, known := m.At(addr)
	if !known {
		return "", nil, errors.New("no gateway of the fleet has it")
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	err = c.agents.Call(addr, func(conn grpc.ClientConnInterface) (err error) {
		w, err = wire.NewAgentClient(conn).Where(ctx, &wire.WhereRequest{Client: f.Client.String(), Service: f.Service.String()})
		return err
	})
	if err != nil {
		return "", nil, fmt.Errorf("it should be on %s, whose agent does not answer (%s)", g.Name, status.Convert(err).Message())
	} else if w.Moving {
		return "", nil, errMoving
	}
	return g.Name, w, nil
}
