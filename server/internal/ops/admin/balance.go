package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/balance"
	"github.com/tidewater/relay/server/internal/core/fleet"
)

// surveyTimeout is how long a gateway has to say what it carries, before it is taken to be down.
const surveyTimeout = 3 * time.Second

// Balance is how evenly a fleet is loaded, and whether it sees to that by itself.
type Balance struct {
	Automatic bool `json:"automatic"`
	// Patching says that a drain or a roll is under way, so only hot gateways shed.
	Patching bool          `json:"patching"`
	Gateways []GatewayLoad `json:"gateways"`
}

// GatewayLoad is what a serving gateway carries.
type GatewayLoad struct {
	Name        string `json:"name"`
	Connections int    `json:"connections"`
	Traffic     int    `json:"traffic"` // as in balance.Load
	Settled     bool   `json:"settled"` // if not, buckets have only just moved, and the traffic lags
}

// SetBalancing switches automatic balancing on or off.
func (c *Client) SetBalancing(ctx context.Context, on bool) error {
	if _, err := c.Members(ctx); err != nil {
		return err
	}
	return insist(ctx, reachTimeout, func(ctx context.Context) error { return c.store.SetBalancing(ctx, on) })
}

// Balance asks every serving gateway.
func (c *Client) Balance(ctx context.Context) (Balance, error) {
	s, err := c.survey(ctx, &wire.SurveyRequest{})
	b := Balance{Automatic: s.members.Balancing, Patching: s.members.Patching(), Gateways: []GatewayLoad{}}
	for i, g := range s.loads {
		b.Gateways = append(b.Gateways, GatewayLoad{s.gateways[i].Name, g.Conns, g.Traffic, g.Settled})
	}
	slices.SortStableFunc(b.Gateways, func(a, b GatewayLoad) int { return shorterFirst(a.Name, b.Name) })
	return b, err
}

// A survey is what each serving gateway that answered said of its load.
type survey struct {
	members  fleet.Members
	gateways []fleet.Gateway
	loads    []balance.Gateway
	buckets  [][]balance.Bucket
	reports  []*wire.LoadReport
	// Why each of the others did not: its agent is unreachable, so it is down, or it could not count.
	unreached []string
	uncounted error
}

func (c *Client) survey(ctx context.Context, r *wire.SurveyRequest) (s survey, err error) {
	if s.members, err = c.Members(ctx); err != nil {
		return s, err
	}
	reports, failures := make([]*wire.LoadReport, len(s.members.Gateways)), make([]error, len(s.members.Gateways))
	var asking sync.WaitGroup
	for i, g := range s.members.Gateways {
		if !g.Down() && g.Mode == fleet.Serving {
			asking.Go(func() { reports[i], failures[i] = c.askLoad(ctx, g, r) })
		}
	}
	asking.Wait()
	for i, g := range s.members.Gateways {
		if failure := status.Convert(failures[i]); failure.Code() == codes.FailedPrecondition {
			s.uncounted = errors.Join(s.uncounted, fmt.Errorf("it left out %s: %s", g.Name, failure.Message()))
		} else if failures[i] != nil {
			s.unreached = append(s.unreached, g.Name+": its agent does not answer")
		} else if load, buckets, err := wire.DecodeLoadReport(reports[i]); err == nil {
			load.Open = true // an operator would sooner hear why it refuses, than have it passed over
			s.gateways, s.loads, s.buckets = append(s.gateways, g), append(s.loads, load), append(s.buckets, buckets)
			s.reports = append(s.reports, reports[i])
		}
	}
	return s, ctx.Err()
}

func (c *Client) askLoad(ctx context.Context, g fleet.Gateway, r *wire.SurveyRequest) (*wire.LoadReport, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	return wire.CallBalancer(ctx, c.agents, g.Addr, func(ctx context.Context, c wire.BalancerClient) (*wire.LoadReport, error) {
		return c.Survey(ctx, r)
	})
}

func (s survey) settled() bool {
	return !slices.ContainsFunc(s.loads, func(g balance.Gateway) bool { return !g.Settled })
}

func (s survey) forgetTraffic() {
	for i, buckets := range s.buckets {
		s.loads[i].Traffic, s.loads[i].Swing = 0, 0
		for j := range buckets {
			buckets[j].Traffic = 0
		}
	}
}
