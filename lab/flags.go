package lab

import (
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// AddFlags adds the flags of "relay lab up". The options' present values are their defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&o.Gateways, "gateways", o.Gateways, "how many gateways")
	flags.IntVar(&o.Fronts, "fronts", o.Fronts, "how many fronts; 0 makes every gateway a front too")
	flags.IntVar(&o.Stores, "stores", o.Stores, "how many stores; 0 puts one on each of the first three gateways")
	flags.IntVar(&o.Zones, "zones", o.Zones, "deal the gateways, fronts and stores out to so many zones, from zone1")
	flags.IntVar(&o.Routers, "routers", o.Routers, "how many BGP routers to put before the fronts (needs bird2)")
	flags.BoolVar(&o.Keepalived, "keepalived", o.Keepalived, "share the VIPs by VRRP, on one flat subnet (needs keepalived)")
	flags.BoolVar(&o.Firewall, "firewall", o.Firewall, "give gateways and fronts a stateful firewall that drops by default (needs nftables)")
	flags.BoolVar(&o.GRO, "gro", o.GRO, "give the fleet's nodes packets of a wire's size, which they merge as a card's driver does")
	flags.BoolVar(&o.FixedARP, "fixed-arp", o.FixedARP, "on a flat subnet, give every node the gateways' link addresses for good")
	flags.IntVar(&o.Clients, "clients", o.Clients, "how many client nodes")
	flags.IntVar(&o.Workers, "workers", o.Workers, "workers of each service on each gateway")
	flags.IntVar(&o.Buckets, "buckets", o.Buckets, "a power of two (default: at least 256 for each gateway, and 4096 in all)")
	flags.DurationVar(&o.SteeringSkew, "steering-skew", o.SteeringSkew, "each front applies each update late by a random time up to this")
	flags.DurationVar(&o.Grace, "grace", o.Grace, "how long a gateway that nobody can hear keeps its connections")
	flags.IntVar(&o.MTU, "mtu", o.MTU, "of every link of the fleet; the clients' stays 1500")
	flags.IntSliceVar(&o.OpenPorts, "open-port", o.OpenPorts, "a port that clients may reach at the VIPs though no worker has it")
	flags.BoolVar(&o.Proxy, "proxy", o.Proxy, "run relay-proxy on ports 7080 and 7443, for a backend that you start: see 'relay lab status --json'")
	flags.BoolVar(&o.Egress, "egress", o.Egress, "give the fleet addresses from which workers can open movable connections to the node backbone")
	flags.BoolVar(&o.Edge, "edge", o.Edge, "run relay-edge on ports 7020 to 7022, for backends that you start on the node backbone; implies --egress")
	flags.BoolVar(&o.SpareAddress, "spare-address", o.SpareAddress, "with --egress and --keepalived: only one in each family, on the subnet")
	flags.StringVar(&o.Interface, "interface", o.Interface, "also run an echo service on port 7010, as the bench's --interface does")
	flags.IntVar(&o.StateSize, "state-size", o.StateSize, "bytes of state for each of its connections")
	flags.BoolVar(&o.EchoOnly, "echo-only", o.EchoOnly, "run no Tidewater on the gateways, so that more of them fit")
}

// Flags returns the options as arguments for "relay lab up". It leaves out those
// that are zero, so that an older build is given no flag that it lacks.
func (o Options) Flags() (args []string) {
	flags := pflag.NewFlagSet("up", pflag.ContinueOnError)
	o.AddFlags(flags)
	flags.VisitAll(func(f *pflag.Flag) {
		if value := strings.Trim(f.DefValue, "[]"); value == strconv.Itoa(OnGateways) {
			args = append(args, "--"+f.Name+"=0")
		} else if !slices.Contains([]string{"", "0", "0s", "false"}, value) {
			args = append(args, "--"+f.Name+"="+value)
		}
	})
	return args
}
