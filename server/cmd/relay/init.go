package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/placement"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/setup"
)

func newInitCommand() *cobra.Command {
	var flags fleetFlags
	var layout steering.Layout
	var size, connections uint32
	var gateways map[string]netip.Addr
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create a fleet in the store, and deal out its buckets",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cmd.Flags().Changed("connections") {
				layout.Buckets = bucketsForConnections(connections, max(int(size), len(gateways)))
				if err := checkEgressFills(layout); err != nil {
					return cli.BadUsage(err)
				}
			} else if cmd.Flags().Changed("fleet-size") {
				layout.Buckets = bucketsFor(max(int(size), len(gateways)))
			} else if !cmd.Flags().Changed("buckets") {
				layout.Buckets = layout.FittingBuckets()
			}
			if n := layout.Buckets; n == 0 || n&(n-1) != 0 || n > maxBuckets {
				return cli.BadUsage(fmt.Errorf("--buckets is %d, not a power of two up to 2^20", n))
			}
			hosts := slices.Collect(maps.Values(gateways))
			if err := cmp.Or(checkAddresses(layout, hosts), setup.CheckGuarded(layout, hosts)); err != nil {
				return cli.BadUsage(err)
			}
			s, id, err := flags.connect()
			if err != nil {
				return err
			}
			defer s.Close()
			if pki.RolesIn(id.Certificate()) == 0 {
				return errors.New("this certificate has no role, and a new fleet admits none that lacks one; renew them all with 'relay certs issue --role'")
			}
			if err := refuseLiveFleet(cmd.Context(), id, gateways); err != nil {
				return err
			}
			rand.Read(layout.HashKey[:])
			if err := initFleet(cmd.Context(), s, layout, gateways); err != nil {
				return err
			}
			fmt.Println("Created the fleet. Its daemons join within seconds; 'relay status' shows them.")
			return nil
		},
	}
	flags.register(cmd)
	cmd.Flags().Uint32Var(&layout.Buckets, "buckets", 1<<16, "how many buckets, for good; aim for about 30 connections in each. By default fewer, if --egress cannot fill so many")
	cmd.Flags().Uint32Var(&size, "fleet-size", 0, "the most `gateways` that the fleet will ever have, from which the buckets are chosen")
	registerConnections(cmd, &connections)
	cmd.MarkFlagsMutuallyExclusive("buckets", "fleet-size")
	cmd.MarkFlagsMutuallyExclusive("buckets", "connections")
	addrsFlag(cmd, &layout.VIPs, "vip", "a service `address`; repeat it for each")
	registerEgress(cmd, &layout.Egress)
	gateways = namedAddrs(cmd, "gateway", "a gateway that starts out with buckets")
	require(cmd, "vip", "gateway")
	return cmd
}

// checkAddresses refuses those with which no daemon would start, or no client be served. They cannot be changed afterwards.
func checkAddresses(layout steering.Layout, hosts []netip.Addr) error {
	if len(layout.VIPs) > datapath.MaxVIPs {
		return fmt.Errorf("a fleet has at most %d VIPs, not %d", datapath.MaxVIPs, len(layout.VIPs))
	}
	for _, vip := range layout.VIPs {
		if vip.IsUnspecified() || vip.IsMulticast() || slices.Contains(hosts, vip) {
			return fmt.Errorf("a VIP must be a spare address, which %v is not", vip)
		}
	}
	return layout.CheckEgress(hosts)
}

// refuseLiveFleet guards a fleet whose store has been wiped. An agent answers
// only once it has a layout.
func refuseLiveFleet(ctx context.Context, id *pki.Identity, gateways map[string]netip.Addr) error {
	agents := wire.NewPool(id, nil)
	defer agents.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var asking errgroup.Group
	for name, addr := range gateways {
		asking.Go(func() error {
			if _, err := agents.Status(ctx, addr); err == nil {
				return fmt.Errorf("%s already belongs to a fleet; if the store has lost it, the fleet puts itself back", name)
			}
			return nil
		})
	}
	return asking.Wait()
}

func initFleet(ctx context.Context, s *store.Store, layout steering.Layout, addrs map[string]netip.Addr) error {
	var gateways []fleet.Gateway
	var owners []steering.Peer
	for _, name := range slices.Sorted(maps.Keys(addrs)) {
		owner := steering.Peer{Addr: addrs[name], Incarnation: fleet.NeverBooted}
		owners = append(owners, owner)
		gateways = append(gateways, fleet.Gateway{Name: name, Peer: owner, Mode: fleet.Serving, Life: fleet.Alive})
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var exposed []netip.Prefix
	var stores []netip.Addr
	err := store.Retry(ctx, func() (err error) {
		if stores, err = s.Hosts(ctx); err == nil {
			exposed, err = s.Exposed(ctx)
		}
		return err
	})
	if wrong := cmp.Or(checkAddresses(layout, stores), setup.CheckExposed(layout, exposed)); wrong != nil {
		return cli.BadUsage(wrong)
	} else if err == nil {
		err = s.Init(ctx, layout, gateways, placement.Deal(layout.Buckets, owners))
	}
	if errors.Is(err, store.ErrUnreachable) {
		return fmt.Errorf("%w; a new store starts only once every one of its members runs, so start them all, and run this again", err)
	}
	return err
}
