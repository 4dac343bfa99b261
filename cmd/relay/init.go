package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/fleet"
	"github.com/tidewater/relay/internal/placement"
	"github.com/tidewater/relay/internal/steering"
	"github.com/tidewater/relay/internal/store"
)

func newInitCommand() *cobra.Command {
	var flags fleetFlags
	var layout steering.Layout
	var gateways map[string]netip.Addr
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create a fleet in the store, and deal out its buckets",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if n := layout.Buckets; n == 0 || n&(n-1) != 0 || n > 1<<20 {
				return usageError{fmt.Errorf("--buckets is %d, not a power of two up to 2^20", n)}
			}
			s, _, err := flags.connect()
			if err != nil {
				return err
			}
			defer s.Close()
			rand.Read(layout.HashKey[:])
			return initFleet(cmd.Context(), s, layout, gateways)
		},
	}
	flags.register(cmd)
	cmd.Flags().Uint32Var(&layout.Buckets, "buckets", 1<<16, "how many buckets, for good; aim for about 30 connections in each")
	cmd.Flags().Func("vip", "a service `address`; repeat it for each", func(s string) error {
		vip, err := netip.ParseAddr(s)
		layout.VIPs = append(layout.VIPs, vip.Unmap())
		return err
	})
	gateways = namedAddrs(cmd, "gateway", "a gateway that starts out with buckets")
	require(cmd, "vip", "gateway")
	return cmd
}

func initFleet(ctx context.Context, s *store.Store, layout steering.Layout, addrs map[string]netip.Addr) error {
	var gateways []fleet.Gateway
	var owners []steering.Peer
	for _, name := range slices.Sorted(maps.Keys(addrs)) {
		owner := steering.Peer{Addr: addrs[name], Incarnation: fleet.Unborn}
		owners = append(owners, owner)
		gateways = append(gateways, fleet.Gateway{Name: name, Peer: owner, Mode: fleet.Serving, Life: fleet.Alive})
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	err := store.Retry(ctx, func() error {
		if _, err := s.Layout(ctx); !errors.Is(err, store.ErrNoFleet) {
			return err // it may still be starting
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.Init(ctx, layout, gateways, placement.Deal(layout.Buckets, owners))
}
