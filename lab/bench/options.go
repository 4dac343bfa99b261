package bench

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fleet"
	"github.com/tidewater/relay/server/lab/load/client"
	"github.com/tidewater/relay/server/lab/load/workload"
)

const (
	// source is the gateway that holds the measured connections.
	source = "gw1"

	connsPerWorker = 7500 // few enough to leave each worker descriptors to spare
	mostWorkers    = 63
	crowded        = 1 << 18 // connections, for the lab's usual buckets
	connsPerBucket = 32
	slowDrain      = 4000 // connections a second; the windows have room for that
	warmUp         = 3 * time.Second
	powerOff       = 3 * time.Second // about what "lab fault kill" takes
	// aftermath is the least time for which traffic runs on after an operation.
	aftermath = 2 * time.Second
)

// Options describe a run.
type Options struct {
	Method      string        `json:"method"`
	Move        int           `json:"move,omitempty"`  // shed this many, in place of a drain
	Moves       int           `json:"moves,omitempty"` // and do so this many times, back to back
	Drains      int           `json:"drains"`          // of this many gateways at once
	Full        bool          `json:"full"`            // and each has about as many connections as the source
	Even        bool          `json:"even"`            // and so has every other gateway
	Apart       time.Duration `json:"apart_ns"`        // from the first drain's start to the last one's
	KillTarget  bool          `json:"kill_target"`     // one dies as a burst strikes
	Busy        int           `json:"busy"`            // clients besides, which mostly start on the source
	Shared      bool          `json:"shared_cores"`    // no node gets cores of its own
	Connections int           `json:"connections"`     // on the source
	Bystanders  int           `json:"bystanders"`      // about this many on the other gateways
	Churn       float64       `json:"churn_per_second"`
	Protocols   []string      `json:"protocols"`
	Workload    workload.Spec `json:"workload"`
	Window      time.Duration `json:"window_ns"`
	Within      time.Duration `json:"within_ns"`
	Notice      time.Duration `json:"notice_ns"` // after which the power is cut, whatever the drain says
	Fleet       lab.Options   `json:"fleet"`
	Path        fleet.Path    `json:"path"`
	Capture     bool          `json:"capture"`
}

// A Load is a kind of traffic.
type Load struct {
	Protocols   []string
	Workload    workload.Spec
	Busy        int
	Connections int
}

// Loads are the loads by name. Tidewater's both average 2 KB/s for each client.
var Loads = map[string]Load{
	"match": {mixed, workload.Spec{Rate: 2000, Size: 1000, Round: 20 * time.Second, Burst: true, Seeded: true}, 300, 60000},
	"light": {mixed, workload.Spec{Rate: 2000, Size: 2000, Round: 10 * time.Second, Burst: true}, 0, 60000},
	"dense": {[]string{"ws"}, workload.Spec{Rate: 60, Size: 300, Round: 20 * time.Second, Burst: true, Seeded: true}, 300, 200000},
	"proxy": {[]string{"proxy", "proxy-tls"}, workload.Spec{Rate: 2000, Size: 1000, Round: 20 * time.Second, Burst: true, Seeded: true, RequestEvery: 10 * time.Second}, 30, 60000},
	"echo":  {[]string{"echo"}, workload.Spec{EchoEvery: time.Second, Round: 10 * time.Second}, 0, 60000},
	"idle":  {[]string{"echo"}, workload.Spec{EchoEvery: 10 * time.Second, Round: 10 * time.Second}, 0, 60000},
}

var mixed = []string{"tcp", "tls", "ws"}

// Defaults are the options of the standard run of a load.
func Defaults(load string) Options {
	l := Loads[load]
	l.Workload.Seed = 1
	return Options{
		Method: "relay", Connections: l.Connections, Moves: 1, Drains: 1,
		Protocols: l.Protocols, Workload: l.Workload, Busy: l.Busy,
		Fleet: lab.Options{Gateways: 4, Fronts: 4, Stores: 1},
	}
}

// echo reports whether the clients talk to the echo service, which cannot tell them where they are.
func (o Options) echo() bool { return o.Workload.EchoEvery > 0 }

// Validate says what is wrong with the options, if anything.
func (o Options) Validate() error {
	m, known := methods[o.Method]
	switch {
	case !known:
		return fmt.Errorf("unknown method %q: choose from %s", o.Method, strings.Join(Methods(), ", "))
	case !m.moves && (o.Move != 0 || o.Capture):
		return fmt.Errorf("method %s moves nothing, so there is nothing to count or capture", o.Method)
	case o.Move < 0 || o.Moves < 1 || o.Move*o.Moves > o.Connections || o.Move > 0 && o.Within > 0:
		return errors.New("a move takes no more connections than there are, and cannot be paced")
	case o.Notice > 0 && (!m.moves || o.Move > 0 || o.Within > 0):
		return errors.New("a notice needs a drain that is not paced")
	case o.Even && (o.Full || o.Bystanders > 0):
		return errors.New("an even fleet has as many connections on every gateway, so the others' cannot be chosen")
	case (o.Full || o.Even) && (!m.moves || o.Move > 0 || o.echo()):
		return errors.New("only a drain of Tidewater can have several full gateways")
	case o.Connections < 1:
		return errors.New("there must be at least one connection")
	case o.Drains < 1 || o.Fleet.Gateways <= o.Drains || o.Fleet.Fronts < 1:
		return errors.New("a drain needs a front, and a gateway that is not drained")
	case o.KillTarget && (o.Method != "relay" || o.Move > 0 || !o.Workload.Burst || o.Fleet.Gateways < o.Drains+2 || o.Capture || o.Churn > 0 || o.proxied()):
		return errors.New("killing a target needs a drain of Tidewater through a burst, another target, and no capture or churn")
	case o.echo() && (o.Method != "relay" || o.Move > 0 || o.Busy > 0 || o.Churn > 0 || o.Bystanders > 0):
		return errors.New("the echo load can only be drained, with no other clients")
	case o.Fleet.Interface != "" && (!o.echo() || !slices.Contains(lab.Interfaces, o.Fleet.Interface)):
		return fmt.Errorf("an interface needs the load echo or idle, and is one of %s", strings.Join(lab.Interfaces, ", "))
	case o.Fleet.StateSize < 0 || o.Fleet.StateSize > 0 && (o.Fleet.Interface == "" || o.Fleet.Interface == "relayhttp"):
		return errors.New("a state needs a positive size, and an interface other than relayhttp")
	case o.proxied() && o.Method != "relay":
		return errors.New("the proxy's clients can only be drained or moved")
	case o.Workload.Round < time.Second || !o.echo() && o.Workload.Rate < 1:
		return errors.New("a round must last a second or more, at a positive rate")
	case !o.echo() && (o.Workload.Size < 100 || o.Workload.Size > 8000):
		return errors.New("the mean size must be from 100 to 8000 bytes")
	case min(o.Window, o.Within, o.Notice, o.Apart, o.Workload.RequestEvery, o.Fleet.SteeringSkew, o.Path.RTT, o.Path.Jitter) < 0,
		min(o.Busy, o.Bystanders, o.Fleet.Stores, o.Fleet.Workers, o.Fleet.Buckets, o.Workload.Topics) < 0, min(o.Churn, o.Path.LossPercent) < 0:
		return errors.New("no time, count or rate may be negative")
	case 2*o.resolved().Window > client.MaxRun-10*time.Minute:
		return fmt.Errorf("two such windows do not fit in a run of %v", client.MaxRun)
	case len(o.Protocols) == 0:
		return errors.New("there must be at least one protocol")
	}
	for _, name := range o.Protocols {
		if _, ok := client.Protocols[name]; !ok || o.echo() != (name == "echo") || o.proxied() != isProxied(name) || name == "pushpin" {
			return fmt.Errorf("unknown protocol %q: choose from tcp, tls and ws, or from proxy and proxy-tls", name)
		}
	}
	return nil
}

// resolved fills in the options that were left at zero from the others.
func (o Options) resolved() Options {
	if o.Even {
		o.Bystanders = o.Connections * (o.Fleet.Gateways - 1)
		o.Workload.Topics = cmp.Or(o.Workload.Topics, min(max((o.Connections+o.Bystanders)/60, 8), 1000))
	}
	if !o.echo() {
		o.Bystanders = cmp.Or(o.Bystanders, max(o.Connections/10, 10*(o.Fleet.Gateways-1)))
		o.Workload.Topics = cmp.Or(o.Workload.Topics, min(max(o.Connections/60, 8), 1000))
	}
	o.Fleet.Workers = cmp.Or(o.Fleet.Workers, min(max(divideUp(o.Connections, connsPerWorker), 2), mostWorkers))
	if o.Connections > crowded {
		o.Fleet.Buckets = cmp.Or(o.Fleet.Buckets, 1<<bits.Len(uint(divideUp(o.Connections, connsPerBucket)-1)))
	}
	if o.Fleet.Interface != "" {
		o.Protocols, o.Fleet.EchoOnly = []string{o.Fleet.Interface}, true
	}
	if o.proxied() {
		o.Fleet.Proxy, o.Fleet.EchoOnly = true, true
	}
	o.Fleet.Clients = 2 // one for the audience, one for the publishers
	drain := cmp.Or(o.Within, o.Notice, time.Duration(cmp.Or(o.Move*o.Moves, o.Connections))*time.Second/slowDrain)
	o.Window = cmp.Or(o.Window, o.Apart+drain+o.Fleet.SteeringSkew+powerOff+aftermath)
	o.Window = divideUp(o.Window, o.Workload.Round) * o.Workload.Round
	return o
}

// mayStay is how many of the source's connections need not move.
func (o Options) mayStay(onSource int) int {
	switch {
	case !methods[o.Method].moves:
		return onSource
	case o.Move > 0:
		return onSource - divideUp(o.Move*o.Moves*95, 100) // a move goes by whole buckets
	}
	return 0
}

// emptied is the gateway whose connections all count as moved, if there is one.
func (o Options) emptied() string {
	if o.Move > 0 {
		return ""
	}
	return source
}

func (o Options) publishers() int { return min(divideUp(o.Workload.Topics, 32), 32) }

func divideUp[N int | time.Duration](a, b N) N { return (a + b - 1) / b }
