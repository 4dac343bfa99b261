package main

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/egress"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newEgressCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "egress [ADDRESS|PREFIX...]",
		Short: "Show the addresses from which movable connections to backends leave, or give the fleet some",
		Long: `Show the fleet's egress addresses, after adding any that you name. It can have one address or prefix in each IP family, for good.

Route them to the fronts as you do the VIPs; 'relay doctor' on a gateway checks that. No client notices the change.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			var egress []netip.Prefix
			if err := addPrefixes(&egress, strings.Join(args, " ")); err != nil {
				return cli.BadUsage(err)
			}
			return flags.withFleet(func(c *admin.Client) error {
				layout, err := c.AddEgress(cmd.Context(), egress)
				if err != nil {
					return err
				}
				return printEgress(layout, flags.json)
			})
		},
	}
	flags.register(cmd)
	return cmd
}

func printEgress(layout steering.Layout, asJSON bool) error {
	pairs := map[netip.Prefix]int{}
	for _, prefix := range layout.Egress {
		if pairs[prefix] = layout.Pairs(prefix.Addr()); !asJSON {
			fmt.Printf("%v holds about %d pairs for each backend's address and port.\n", prefix, pairs[prefix])
		}
	}
	if asJSON {
		return cli.PrintJSON(map[string]any{"pairs": pairs})
	} else if len(pairs) == 0 {
		fmt.Printf("The fleet has no egress addresses. In IPv4, a /%d would suit its %d buckets.\n", layout.AmpleBits(netip.IPv4Unspecified()), layout.Buckets)
	}
	return nil
}

func registerEgress(cmd *cobra.Command, egress *[]netip.Prefix) {
	const usage = "a spare address or a `prefix`, from which movable connections to backends leave; one for each IP family"
	cmd.Flags().Func("egress", usage, func(list string) error { return addPrefixes(egress, list) })
}

func addPrefixes(to *[]netip.Prefix, list string) error {
	for _, text := range splitList(list) {
		if prefix, err := steering.ParsePrefix(text); err != nil {
			return err
		} else if !slices.Contains(*to, prefix) {
			*to = append(*to, prefix)
		}
	}
	return nil
}

// No backend is allowed by default, since backends trust the egress addresses. Name those of your edge. See journal/decisions/egress-addresses.md.
func registerBackends(cmd *cobra.Command, backends *egress.Backends) {
	const usage = "what workers may dial from the egress addresses, as `[USER@]ADDRESS[/BITS][:PORT]`; repeat it for each"
	cmd.Flags().Func("allow-backend", usage, func(list string) error {
		for _, text := range splitList(list) {
			backend, err := egress.ParseBackend(text)
			if err != nil {
				return err
			}
			*backends = append(*backends, backend)
		}
		return nil
	})
}
