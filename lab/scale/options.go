package scale

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
)

// bucketsPerGateway gives 500 gateways 2^20, and a smaller fleet drains of about the same size.
const bucketsPerGateway = 2048

// connsPerClient keeps a client node far from the end of its ports, where connecting is slow.
const connsPerClient = 200_000

// Options describe a run.
type Options struct {
	Fleet      lab.Options   `json:"fleet"`
	Trials     []string      `json:"trials"`
	Warned     int           `json:"warned"`    // gateways, in the trials that warn some; zero for a sixth
	Notice     time.Duration `json:"notice_ns"` // that they get
	Parallel   int           `json:"parallel"`
	Within     time.Duration `json:"within_ns"` // each drain's pace
	PerGateway int           `json:"connections_per_gateway"`
	Every      time.Duration `json:"echo_every_ns"`
	Off        time.Duration `json:"off_ns"`      // how long each gateway is without power
	Rest       time.Duration `json:"rest_ns"`     // how long the fleet is measured before the roll
	Reserve    int           `json:"reserve"`     // cores that only the store and the fronts run on
	RollFronts bool          `json:"roll_fronts"` // after the gateways
	Control    bool          `json:"control"`     // reboot empty gateways, and move nothing
	Keep       string        `json:"-"`           // where to copy the logs of a run that fails
}

// Defaults is Tidewater's fleet. Its gateways are off for long enough to be missed by the fronts, as in a real reboot.
func Defaults() Options {
	return Options{
		Fleet:  lab.Options{Gateways: 500, Fronts: 40, Stores: 1, Workers: 1, EchoOnly: true},
		Trials: []string{Roll}, Notice: 15 * time.Second,
		Parallel: 25, PerGateway: 1000, Every: 20 * time.Second, Off: 10 * time.Second, Rest: 5 * time.Second,
	}
}

// Validate says what is wrong with the options, apart from what the lab would refuse.
func (o Options) Validate() error {
	switch {
	case len(o.Trials) == 0 || slices.ContainsFunc(o.trials(), func(t string) bool { return !slices.Contains(AllTrials, t) }):
		return errors.New("--trials takes all, or some of " + strings.Join(AllTrials, ","))
	case o.Fleet.Gateways < 2 || o.Warned < 0 || o.Warned >= o.Fleet.Gateways || o.Notice <= 0:
		return errors.New("--warned must leave a gateway, and --notice must be positive")
	case o.Fleet.Fronts < 2 && (o.has(Faults) || o.has(Zone)):
		return errors.New("the trials faults and zone need two fronts or more")
	case o.Control && !o.onlyRolls():
		return errors.New("--control stands in for the roll: leave out --trials")
	case o.has(Roll) && (o.Parallel < 1 || o.Parallel > o.Fleet.Gateways/2):
		return errors.New("--parallel must be from 1 to half of the gateways")
	case o.PerGateway < 1 || o.PerGateway > 10_000:
		return errors.New("--per-gateway must be from 1 to 10,000")
	case o.Control && o.RollFronts:
		return errors.New("--control reboots only gateways: leave out --roll-fronts")
	case o.Every <= 0 || o.Rest <= 0 || o.Off < 0 || o.Within < 0:
		return errors.New("--every and --rest must be positive, and --off and --within cannot be negative")
	}
	return nil
}

func (o Options) trials() []string {
	if slices.Equal(o.Trials, []string{"all"}) {
		return AllTrials
	}
	return o.Trials
}

func (o Options) has(trial string) bool { return slices.Contains(o.trials(), trial) }
func (o Options) onlyRolls() bool       { return slices.Equal(o.Trials, []string{Roll}) }

func (o Options) resolved() Options {
	if o.Trials = o.trials(); o.has(Faults) || o.has(Zone) {
		o.Fleet.Stores, o.Fleet.Zones = max(o.Fleet.Stores, 3), 3
	}
	o.Warned = cmp.Or(o.Warned, (o.Fleet.Gateways+5)/6)
	o.Fleet.Buckets = cmp.Or(o.Fleet.Buckets, 1<<bits.Len(uint(o.Fleet.Gateways*bucketsPerGateway-1)))
	o.Fleet.Clients = 1 + o.connections()/connsPerClient
	return o
}

func (o Options) hosts() int {
	if o.RollFronts {
		return o.Fleet.Gateways + o.Fleet.Fronts
	}
	return o.Fleet.Gateways
}

func (o Options) connections() int { return o.PerGateway * o.Fleet.Gateways }
