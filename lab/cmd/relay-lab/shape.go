package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/fabric"
	"github.com/tidewater/relay/server/lab/wan"
)

func newShapeCommand() *cobra.Command {
	var s fabric.Shape
	cmd := &cobra.Command{
		Use:     "shape NODE",
		Short:   "Limit the rate of a node's link, so that what it sends queues up",
		Long:    "Limit the rate of a node's link, so that what it sends queues up in its own kernel.\nWith no --rate, remove the limit.",
		Example: "  relay lab shape gw1 --rate 100mbit --queue 200ms",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withLab(cmd, func(l *lab.Lab) error { return l.SetShape(cmd.Context(), args[0], s) })
		},
	}
	cmd.Flags().Var((*wan.Rate)(&s.BitsPerSecond), "rate", "such as 100mbit")
	cmd.Flags().DurationVar(&s.Queue, "queue", 200*time.Millisecond, "drop what would wait longer than this")
	// This shapes a link as most people do. It is off since handoffs then queue behind clients' data until the agent acts. Use it to test that
	// it does. It has no gain to measure. See journal/decisions/full-link.md.
	cmd.Flags().BoolVar(&s.FIFO, "fifo", false, "leave tbf its own queue, which ignores priorities until an agent replaces it")
	return cmd
}
