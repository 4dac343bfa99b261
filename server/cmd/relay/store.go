package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/config"
	"github.com/tidewater/relay/server/internal/ops/setup"
)

func newStoreCommand() *cobra.Command {
	var node nodeFlags
	var member config.StoreMember
	var stores []string
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a member of the store, for fleets with no etcd of their own",
		Args:  cobra.NoArgs,

		Annotations: inSection("store-member"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			cli.OutliveTerminal()
			member.Name, member.Zone, member.Addr = node.name, node.zone, node.addr
			if len(member.Members) == 0 {
				// The daemons would believe whichever of two stores answered first.
				if _, err := os.Stat(filepath.Join(member.DataDir, "member")); err != nil && len(stores) > 1 {
					return cli.BadUsage(fmt.Errorf("'store' lists %d members, but this one would found a store of its own; "+
						"list them all, as NAME=ADDRESS, in 'member' under 'store-member'", len(stores)))
				}
				member.Members[node.name] = node.addr
			}
			if member.Members[node.name] != node.addr {
				return cli.BadUsage(fmt.Errorf("--member must include this one, %s=%v", node.name, node.addr))
			}
			member.Exposed = setup.Exposed(node.addr)
			settled, err := json.Marshal(member)
			if err != nil {
				return err
			}
			return cli.Become("relay-store", string(settled))
		},
	}
	node.register(cmd)
	registerLog(cmd, &member.Log)
	registerConfig(cmd)
	registerCerts(cmd, &member.CertDir)
	cmd.Flags().StringVar(&member.DataDir, "data-dir", "/var/lib/relay", "where the member keeps its data")
	cmd.Flags().StringVar(&member.RunDir, "run-dir", "/run/relay", "where the member makes a private directory for its sockets")
	cmd.Flags().BoolVar(&member.WaitForAll, "wait-for-all", true,
		"with no leader, start only once every member answers; with false, writes are lost if this disk was rolled back to a snapshot")
	cmd.Flags().Func("listen", "the `address` to listen at, if --addr is only forwarded here, as a Kubernetes Service's is (default --addr)", func(s string) (err error) {
		member.Listen, err = parseIPv4(s)
		return err
	})
	listFlag(cmd, &stores, "store", "the stores that the fleet uses; if there are several, a new member needs --member")
	member.Members = namedAddrs(cmd, "member", "a member of the store")
	return cmd
}
