package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/setup"
)

const graceAdvice = `A silent host may be off, or only cut off, so it keeps its connections for a grace period. After a crash its
clients wait for that and up to 5 s more. After any longer cut they must all log in again. Keep the
default if a storm of logins would hurt more than a wait; otherwise choose as little as --grace 5s.`

func newSetupCommand() *cobra.Command {
	var f setup.Fleet
	var dir string
	var connections uint32
	cmd := &cobra.Command{
		Use:   "setup --vip ADDRESS --host NAME=ADDRESS...",
		Short: "Begin a small fleet on this host, and write what the others need to join",
		Long: `Begin a fleet whose hosts are each a gateway and a front. The first three, by name, run the store.

It makes the fleet's certificates, and a file for each host, in a new directory. It then does
'relay join' here. The hosts share the VIPs by keepalived, or with --router by BGP.

` + graceAdvice,
		Example: "  relay setup --vip 10.0.0.100 --host a=10.0.0.11,b=10.0.0.12,c=10.0.0.13 --example",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			self := slices.IndexFunc(f.Names(), func(name string) bool { return setup.LinkOf(f.Hosts[name]) != "" })
			if self < 0 {
				return cli.BadUsage(errors.New("run this on one of the hosts"))
			} else if !slices.ContainsFunc(f.VIPs, netip.Addr.Is4) {
				return cli.BadUsage(errors.New("one of the VIPs must be IPv4"))
			} else if f.Grace != 0 && f.Grace < failover.LeastGrace {
				return cli.BadUsage(fmt.Errorf("the grace period must be at least %v", failover.LeastGrace))
			}
			if err := checkAddresses(steering.Layout{VIPs: f.VIPs, Egress: f.Egress, Buckets: 1}, slices.Collect(maps.Values(f.Hosts))); err != nil {
				return cli.BadUsage(err)
			}
			if connections > 0 { // now, and not at the init, when every host has these addresses
				if err := checkEgressFills(steering.Layout{Egress: f.Egress, Buckets: bucketsForConnections(connections, len(f.Hosts))}); err != nil {
					return cli.BadUsage(err)
				}
			}
			if err := f.WriteTickets(dir); err != nil {
				return err
			}
			if err := join(setup.TicketFile(dir, f.Names()[self])); err != nil {
				return err
			}
			printNextSteps(f, dir, f.Names()[self], connections)
			return nil
		},
	}
	f.Hosts = namedAddrs(cmd, "host", "a host of the fleet")
	addrsFlag(cmd, &f.VIPs, "vip", "a service `address`; repeat it for each")
	registerEgress(cmd, &f.Egress)
	registerConnections(cmd, &connections)
	addrsFlag(cmd, &f.Routers, "router", "the `address` of a BGP router; repeat it for each")
	flags := cmd.Flags()
	flags.Uint32Var(&f.AS, "as", 65001, "the hosts' autonomous system, with --router")
	flags.Uint32Var(&f.RoutersAS, "router-as", 65000, "the routers' autonomous system")
	flags.Uint8Var(&f.VRID, "vrid", 74, "keepalived's virtual router ID, which no other group on the subnet may have")
	// This gives a new fleet something to drain. It is off since it echoes to anybody. Turn it on for a trial. There is no gain to measure.
	// See journal/reviews/three-clean-hosts.md.
	flags.BoolVar(&f.Example, "example", false, "run the example service, which echoes on port 7000")
	flags.DurationVar(&f.Grace, "grace", 0, fmt.Sprintf("how long a silent host keeps its connections (default %v)", failover.DefaultGrace))
	flags.StringVar(&dir, "out", "relay-fleet", "the `directory` for the authority and the hosts' files")
	require(cmd, "vip", "host")
	return cmd
}

func addrsFlag(cmd *cobra.Command, addrs *[]netip.Addr, name, usage string) {
	cmd.Flags().Func(name, usage, func(list string) error {
		for _, s := range splitList(list) {
			addr, err := netip.ParseAddr(s)
			if err != nil {
				return err
			}
			*addrs = append(*addrs, addr.Unmap())
		}
		return nil
	})
}

func printNextSteps(f setup.Fleet, dir, self string, connections uint32) {
	fmt.Printf("\nThe grace period is %v: after a crash, clients wait that long. 'relay setup --help' explains the choice.\n", cmp.Or(f.Grace, failover.DefaultGrace))
	fmt.Print("\nNext, from here:\n\n")
	var gateways []string
	for _, name := range f.Names() {
		if gateways = append(gateways, fmt.Sprint(name, "=", f.Hosts[name])); name != self {
			fmt.Printf("    ssh %v relay join - < %s\n", f.Hosts[name], setup.TicketFile(dir, name))
		}
	}
	fmt.Print("    relay init")
	for _, vip := range f.VIPs {
		fmt.Print(" --vip ", vip)
	}
	for _, prefix := range f.Egress {
		fmt.Print(" --egress ", prefix)
	}
	if connections > 0 {
		fmt.Print(" --connections ", connections)
	}
	fmt.Printf(" --gateway %s\n\nThen move %s off this host, and keep it: it holds the keys, and renews the certificates.\n", strings.Join(gateways, ","), dir)
}

func newJoinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "join FILE",
		Short: "Make this machine the host that a file from 'relay setup' is for; - reads it from stdin",
		Args:  cobra.ExactArgs(1),
		RunE:  func(_ *cobra.Command, args []string) error { return join(args[0]) },
	}
}

func join(path string) (err error) {
	var text []byte
	if path == "-" {
		text, err = io.ReadAll(os.Stdin)
	} else {
		text, err = os.ReadFile(path)
	}
	if err != nil {
		return err
	}
	ticket, err := setup.ParseTicket(text)
	if err != nil {
		return err
	}
	cli.OutliveTerminal()
	return ticket.Install(func(line string) { fmt.Fprintln(os.Stderr, line) })
}
