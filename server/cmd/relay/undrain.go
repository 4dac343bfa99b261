package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
)

func newUndrainCommand() *cobra.Command {
	var flags hostsFlags
	cmd := &cobra.Command{
		Use:   "undrain GATEWAY|FRONT... | --zone ZONE",
		Short: "Cancel any drain, and let a gateway take connections again, or announce a front",
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				names, err := flags.hosts(cmd.Context(), c, args, time.Time{})
				if err == nil {
					err = admin.Each(names, func(_ int, name string) error { return c.UndrainHost(cmd.Context(), name) })
				}
				if err != nil {
					return err
				}
				return flags.reportState(names, "serving", "%s is serving.")
			})
		},
	}
	flags.register(cmd)
	return cmd
}
