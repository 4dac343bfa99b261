package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/admin"
)

func newDrainCommand() *cobra.Command {
	var flags operatorFlags
	var within time.Duration
	cmd := &cobra.Command{
		Use:   "drain GATEWAY",
		Short: "Move every connection off a gateway, so that it can be powered off",
		Long: `Move every connection off a gateway. Exits 0 only when it can be powered off that instant.

The drain runs in the gateway's agent. Ctrl-C detaches from it, running it again
reattaches, and 'relay undrain' cancels it. It never closes a connection.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if within < 0 {
				return usageError{errors.New("--within cannot be negative")}
			}
			err := flags.operate(func(c *admin.Client, watch func(admin.Progress)) error {
				return c.Drain(cmd.Context(), args[0], within, watch)
			})
			if err == nil && !flags.json {
				fmt.Printf("%s can be powered off.\n", args[0])
			}
			return err
		},
	}
	flags.register(cmd)
	cmd.Flags().DurationVar(&within, "within", 0, "spread the drain over this time, and fail if it takes longer")
	return cmd
}
