package admin

import (
	"context"

	"github.com/tidewater/relay/server/internal/control/wire"
)

// A DryRunReport is what a drain would do, and what would hold it up.
type DryRunReport struct {
	Connections int       `json:"connections"`
	Buckets     int       `json:"buckets"`
	Targets     []string  `json:"targets"`
	Blockers    []Blocker `json:"blockers"`
	PassedOver  []string  `json:"passed_over,omitempty"` // why gateways that are serving would get nothing
}

// A Blocker is one reason why a drain would not finish.
type Blocker struct {
	What   string `json:"what"`
	Remedy string `json:"remedy"`
}

// DryRun asks a gateway what stands in the way of its drain.
func (c *Client) DryRun(ctx context.Context, name string, to []string) (DryRunReport, error) {
	var answer *wire.DryRunReport
	err := c.call(ctx, name, func(ctx context.Context, agent wire.AgentClient) (err error) {
		answer, err = agent.DryRun(ctx, &wire.DrainRequest{To: to})
		return err
	}, to...)
	f := DryRunReport{int(answer.GetConnections()), int(answer.GetBuckets()), append([]string{}, answer.GetTargets()...), []Blocker{}, answer.GetPassedOver()}
	for _, b := range answer.GetBlockers() {
		f.Blockers = append(f.Blockers, Blocker{b.What, b.Remedy})
	}
	return f, err
}
