package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/front"
	"github.com/tidewater/relay/internal/monitor"
)

func newFrontCommand() *cobra.Command {
	var flags datapathFlags
	var skew time.Duration
	cmd := &cobra.Command{
		Use:   "front",
		Short: "Run a front's daemon",
		Args:  cobra.NoArgs,

		Annotations: inSection("front"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			store, id, err := flags.fleet.connect()
			if err != nil {
				return err
			}
			defer store.Close()
			log := flags.log.logger(cmd, flags.node.name)
			m, err := flags.monitor.start(cmd, flags.node.name, store, id, log)
			if err != nil {
				return err
			}
			return front.Run(cmd.Context(), front.Config{
				Name: flags.node.name, Addr: flags.node.addr, Link: flags.link, PinDir: flags.pinDir,
				Identity: id, Store: store, Log: log, Monitor: m, Ready: flags.ready, Skew: skew,
			})
		},
	}
	flags.register(cmd, monitor.FrontPort)
	cmd.Flags().DurationVar(&skew, "steering-skew", 0, "for tests: apply each update late, by a random time up to this")
	return cmd
}
