package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/load/workload"
)

// Options describe a run.
type Options struct {
	Connections int           `json:"connections"`
	Churn       float64       `json:"churn_per_second"`
	Workload    workload.Spec `json:"workload"`
	Fleet       lab.Options   `json:"fleet"`
	Faults      int           `json:"faults"`
	Only        []string      `json:"only,omitempty"`    // kinds of fault; by default, all
	Without     []string      `json:"without,omitempty"` // kinds of fault
	Handoffs    int           `json:"min_handoffs"`
	Operators   int           `json:"operators"` // commands under way at once
	Patience    time.Duration `json:"patience_ns"`
	Keep        string        `json:"-"` // a directory for the logs of a run that fails
}

// Defaults are the options of a run of a few minutes. There are more fronts
// than faults at once, so that some front works unless one fault takes them all.
// TCP may back off for two minutes at a time, and the patience allows for several tries.
func Defaults() Options {
	return Options{
		Connections: 2000, Churn: 20, Faults: 100, Operators: 2, Patience: 6 * time.Minute,
		Workload: workload.Spec{Seed: 1, Rate: 2000, Size: 1000, Round: 5 * time.Second, Burst: true},
		Fleet:    lab.Options{Gateways: 4, Fronts: faultsAtOnce + 1, Stores: 3, Clients: 1, SteeringSkew: 100 * time.Millisecond, Grace: 20 * time.Second},
	}
}

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	switch {
	case o.Connections < 1 || o.Workload.Rate < 1 || o.Workload.Round < time.Second || o.Patience <= 0:
		return errors.New("there must be a connection, a positive rate and patience, and rounds of a second or more")
	case o.Workload.Size < 100 || o.Workload.Size > 8000:
		return errors.New("the mean size must be from 100 to 8000 bytes")
	case o.Fleet.Gateways < 3 || o.Operators < 0 || o.Operators >= o.Fleet.Gateways:
		return errors.New("there must be at least three gateways, and more gateways than operators")
	case o.Fleet.Grace < failover.LeastGrace:
		return fmt.Errorf("the grace period must be at least %v", failover.LeastGrace)
	case min(o.Faults, o.Handoffs) < 0 || o.Churn < 0 || o.Fleet.SteeringSkew < 0:
		return errors.New("no time, count or rate may be negative")
	}
	for _, name := range slices.Concat(o.Only, o.Without) {
		if known := namesOf(o.possible()); !slices.Contains(known, name) {
			return fmt.Errorf("unknown fault %q: choose from %s", name, strings.Join(known, ", "))
		}
	}
	if len(o.kinds()) == 0 {
		return errors.New("no kind of fault is left")
	}
	return nil
}

func (o Options) resolved() Options {
	o.Workload.Topics = min(max(o.Connections/60, 8), 1000)
	// One gateway may come to hold them all, and a killed worker must leave another.
	o.Fleet.Workers = max((o.Connections+7499)/7500, 2)
	// The judge must see where each packet was sent, and ARP would keep those for a dead gateway off the wire.
	o.Fleet.FixedARP = o.Fleet.Routers > 0
	o.Handoffs = cmp.Or(o.Handoffs, o.Connections)
	return o
}

func (o Options) possible() []kind {
	possible := slices.Clone(kinds)
	if o.Fleet.Routers > 0 {
		possible = append(possible, routerKinds...)
	}
	if o.Fleet.Zones > 0 {
		possible = append(possible, zoneKinds...)
	}
	return possible
}

func (o Options) kinds() []kind {
	return slices.DeleteFunc(o.possible(), func(k kind) bool {
		return slices.Contains(o.Without, k.name) || len(o.Only) > 0 && !slices.Contains(o.Only, k.name)
	})
}

// longest is when a run gives up on its faults.
const longest = client.MaxRun - 10*time.Minute
