package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/lab"
)

const labFaultHelp = `Break a node, or mend it. The actions:

  kill             power loss: the link goes dark, then processes and kernel state are gone
  restart          boot a killed node with its old disk, or with --wipe an empty one
  kill-agent       SIGKILL Relay's daemon on a gateway, front or store
  restart-agent    start that daemon again
  kill-worker      SIGKILL one worker of each service on a gateway
  restart-workers  start new workers, then SIGTERM the old ones, which hand over and exit
  pause, resume    SIGSTOP or SIGCONT the node's processes; its kernel keeps running
  cut, heal        drop, or stop dropping, all between NODE and PEER (no PEER: everyone)
  heal-except NODE A,B
                   heal, but leave its cuts from those nodes
  unplug, plug     take the carrier from the node's link, or give it back; needs --keepalived
  freeze, thaw     cut and pause together, as a paused virtual machine looks from outside
  filter NODE [tcp|udp|tcp/PORT|udp/PORT]
                   drop that traffic of the node's; by default, all of Relay's but the tunnel
  unfilter         stop dropping it
  expire-cert      give the node a certificate that has expired; renew-cert gives it a good one
  clock-ahead NODE TIME, clock-behind NODE TIME
                   step the time of day of the programs that the node is running
  clock-right      step it back`

func newFaultCommand() *cobra.Command {
	var wipe bool
	cmd := &cobra.Command{
		Use:   "fault ACTION NODE [PEER]",
		Short: "Break a node, or mend it",
		Long:  labFaultHelp,
		Args:  cobra.RangeArgs(2, 3),
		RunE: func(cmd *cobra.Command, args []string) error {
			action, node, peer := args[0], args[1], append(args, "")[2]
			if wipe {
				if action != "restart" {
					return cli.BadUsage(errors.New("--wipe goes only with restart"))
				}
				action = "restart-wiped"
			}
			if err := lab.CheckFault(action, peer); err != nil {
				return labError(err)
			}
			err := withLab(cmd, func(l *lab.Lab) error { return l.Fault(cmd.Context(), action, node, peer) })
			if errors.Is(err, lab.ErrNotReady) {
				// The node has booted, which is what was asked. The store may be down on purpose.
				fmt.Fprintln(os.Stderr, "warning:", err)
				return nil
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&wipe, "wipe", false, "with restart: boot with an empty disk")
	return cmd
}
