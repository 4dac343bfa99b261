package lab

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/ops/labaccess"
	"github.com/tidewater/relay/server/lab/fabric"
)

// DefaultName is the lab that commands act on when none is named.
const DefaultName = labaccess.DefaultName

const (
	bucketsPerGateway = 256
	minBuckets        = 4096
	maxMTU            = 65535
)

// ErrInvalid matches errors that are the caller's mistake, whatever state the lab is in.
var ErrInvalid = errors.New("invalid argument")

type invalidError struct{ error }

func (invalidError) Is(target error) bool { return target == ErrInvalid }

func invalid(format string, args ...any) error { return invalidError{fmt.Errorf(format, args...)} }

// OnGateways, as the number of fronts, makes every gateway a front too. As that
// of stores, it puts one on each of the first three.
const OnGateways = -1

// Options describe a lab. Zero values stand for those in [Defaults].
type Options struct {
	Name         string        `json:"name"`
	Gateways     int           `json:"gateways"`
	Fronts       int           `json:"fronts"`
	Stores       int           `json:"stores"`
	Clients      int           `json:"clients"`
	Zones        int           `json:"zones,omitempty"`      // that the gateways, fronts and stores are dealt out to
	Workers      int           `json:"workers"`              // of each service, on each gateway
	Buckets      int           `json:"buckets"`              // a power of two; by default, enough for the gateways
	SteeringSkew time.Duration `json:"steering_skew"`        // how late a front may apply an update
	ResetRate    int           `json:"reset_rate,omitempty"` // the agents' --reset-rate, or zero for their default
	Grace        time.Duration `json:"grace"`                // how long an unheard gateway keeps its connections
	MTU          int           `json:"mtu"`                  // of every link of the fleet
	OpenPorts    []int         `json:"open_ports,omitempty"` // as in "relay agent --open-port"
	BinDir       string        `json:"bin_dir"`              // by default, that of this program

	// These make a lab more like a real site, so that it can show that site's faults. They are off since the plain lab needs no BIRD,
	// keepalived or nftables, and real hosts have no fixed ARP. Turn on those that a test is about. No gain was measured. See
	// journal/decisions/no-router.md, and journal/decisions/ordinary-hosts.md for the firewall. FixedARP, which chaos needs, has no entry.
	Routers    int  `json:"routers,omitempty"`    // that run BGP between the clients and the fronts
	Keepalived bool `json:"keepalived,omitempty"` // the fronts share the VIPs by VRRP
	FixedARP   bool `json:"fixed_arp,omitempty"`  // on a flat subnet, packets for a gateway that is off still reach the wire
	Firewall   bool `json:"firewall,omitempty"`   // gateways and fronts track connections, and drop by default

	// GRO shows what a packet costs on a real card, and has gateways merge the tunnel's. It is off since whole batches
	// cost the lab's own network far less. Turn it on to measure bulk traffic, or to test merging. See journal/decisions/a-tunnel-that-merges.md.
	GRO bool `json:"gro,omitempty"`

	// EchoOnly fits more gateways on a machine, and is off since the contract's lab has Tidewater. Turn it on for hundreds. Its gain was
	// reasoned, not measured: see journal/measurements/scale.md. Proxy is off since it needs a backend that you start. Turn it on to try one. It has no
	// gain to measure: see journal/decisions/proxy.md.
	EchoOnly bool `json:"echo_only,omitempty"` // the gateways run no Tidewater, whose every worker follows the whole feed
	Proxy    bool `json:"proxy,omitempty"`     // the gateways run relay-proxy too
	// Interface adds an echo service on port 7010 that uses one of [Interfaces], with so much state. It is for the bench: see journal/measurements/interfaces.md.
	Interface string `json:"interface,omitempty"`
	StateSize int    `json:"state_size,omitempty"`
	// Egress is off since only workers that call relay.Dial use it. SpareAddress makes it what a small site has. Neither has a gain
	// to measure: see journal/decisions/egress-addresses.md.
	Egress       bool `json:"egress,omitempty"`
	SpareAddress bool `json:"spare_address,omitempty"`
	// Edge runs relay-edge on the gateways, and implies Egress. It is off since it needs backends that you start, as chaos and the audit do.
	// It has no gain to measure: see journal/decisions/checking-the-edge.md.
	Edge bool `json:"edge,omitempty"`
	// Each gives "relay store" a value for --wait-for-all: true, or false. With neither it has its default.
	// Set one only to test that setting, which has no gain to measure here. See journal/bugs/L10-waiting-for-all.md.
	StoresWaitForAll bool `json:"stores_wait_for_all,omitempty"`
	StoresGoOn       bool `json:"stores_go_on,omitempty"`

	ReadyTimeout time.Duration `json:"ready_timeout,omitempty"` // how long a restart waits, if not 20 s
}

// Defaults is the lab that "relay lab up" builds.
var Defaults = Options{Name: DefaultName, Gateways: 4, Fronts: 4, Stores: 1, Clients: 1, Workers: 4, MTU: fabric.OrdinaryMTU, Grace: time.Minute}

// complete fills in the defaults and checks the result.
func (o Options) complete() (Options, error) {
	o.Name = cmp.Or(o.Name, Defaults.Name)
	for _, count := range []struct {
		name          string
		value         *int
		usual, atMost int
	}{
		{"gateways", &o.Gateways, Defaults.Gateways, 4 * fabric.PerSubnet},
		{"fronts", &o.Fronts, Defaults.Fronts, fabric.PerSubnet},
		{"stores", &o.Stores, Defaults.Stores, 9},
		{"clients", &o.Clients, Defaults.Clients, fabric.PerSubnet},
		{"workers", &o.Workers, Defaults.Workers, 64},
	} {
		*count.value = cmp.Or(*count.value, count.usual)
		if *count.value == OnGateways && (count.value == &o.Fronts || count.value == &o.Stores) {
			continue
		}
		if *count.value < 1 || *count.value > count.atMost {
			return o, invalid("a lab has 1 to %d %s, not %d", count.atMost, count.name, *count.value)
		}
	}
	if o.Zones < 0 {
		return o, invalid("the number of zones cannot be negative")
	}
	if o.Routers < 0 || o.Routers > 16 {
		return o, invalid("a lab has 0 to 16 routers, not %d", o.Routers)
	} else if o.Routers > 0 && o.Keepalived {
		return o, invalid("a lab has BGP routers or keepalived, not both")
	}
	o.Egress = o.Egress || o.Edge
	if o.SpareAddress && (!o.Egress || !o.Keepalived) {
		return o, invalid("--spare-address needs --egress and --keepalived")
	}
	o.Buckets = cmp.Or(o.Buckets, o.fitting(max(minBuckets, 1<<bits.Len(uint(o.Gateways*bucketsPerGateway-1)))))
	if o.Buckets < o.Gateways || bits.OnesCount(uint(o.Buckets)) != 1 {
		return o, invalid("buckets must be a power of two, with at least one for each gateway, not %d", o.Buckets)
	}
	if o.MTU = cmp.Or(o.MTU, Defaults.MTU); o.MTU < datapath.MinMTU || o.MTU > maxMTU {
		return o, invalid("the MTU must be from %d to %d, not %d", datapath.MinMTU, maxMTU, o.MTU)
	}
	if o.SteeringSkew < 0 {
		return o, invalid("the steering skew cannot be negative")
	}
	if o.Grace = cmp.Or(o.Grace, Defaults.Grace); o.Grace < 0 {
		return o, invalid("the grace period cannot be negative")
	}
	if err := checkName(o.Name); err != nil {
		return o, err
	}
	var err error
	o.BinDir, err = findBinDir(o.BinDir)
	return o, err
}

// The length is bounded by the path of the agent's Unix socket.
var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,59}$`)

func checkName(name string) error {
	if !validName.MatchString(name) {
		return invalid("%q cannot name a lab: use up to 60 letters, digits, dots, hyphens and underscores", name)
	}
	return nil
}

func findBinDir(dir string) (string, error) {
	if dir == "" {
		self, err := os.Executable()
		if err != nil {
			return "", err
		}
		dir = filepath.Dir(self)
	}
	for _, program := range []string{"relay", "relay-store", "relay-lab", "echo", "tidewater"} {
		if _, err := os.Stat(filepath.Join(dir, program)); err != nil {
			return "", fmt.Errorf("the lab needs the programs that 'make build' makes: %w", err)
		}
	}
	return filepath.Abs(dir)
}
