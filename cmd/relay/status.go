package main

import (
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/admin"
)

func newStatusCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show each gateway's state and connections",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				status, err := c.Status(cmd.Context())
				if err != nil {
					return err
				}
				if flags.json {
					return printJSON(status)
				}
				return printStatus(status)
			})
		},
	}
	flags.register(cmd)
	return cmd
}

func printStatus(status admin.Status) error {
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "GATEWAY\tSTATE\tCONNECTIONS\tBUCKETS\tSTRAGGLERS\tHANDOFFS")
	for _, g := range status.Gateways {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\n", g.Name, g.State, g.Connections, g.Buckets, g.Stragglers, g.Handoffs)
	}
	return w.Flush()
}
