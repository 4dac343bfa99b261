package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newStatusCommand() *cobra.Command {
	var flags operatorFlags
	var watch bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the state of each gateway and front, and of the edge's backends",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				if watch {
					watchStatus(cmd.Context(), c)
					return nil
				}
				status, err := c.Overview(cmd.Context())
				if err != nil {
					return err
				}
				if flags.json {
					return cli.PrintJSON(status)
				}
				return printStatus(os.Stdout, status)
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVarP(&watch, "watch", "w", false, "show it again every second, until Ctrl-C")
	cmd.MarkFlagsMutuallyExclusive("watch", "json")
	return cmd
}

func printStatus(out io.Writer, status admin.Overview) error {
	w := cli.NewTable(out)
	fmt.Fprintln(w, "GATEWAY\tSTATE\tCONNECTIONS\tBUCKETS\tSTRAGGLERS\tHANDOFFS")
	for _, g := range status.Gateways {
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\n", g.Name, g.State, g.Connections, g.Buckets, g.Stragglers, g.Handoffs)
	}
	for _, g := range status.Gateways {
		if g.Trouble != "" {
			fmt.Fprintf(w, "%s: %s\n", g.Name, g.Trouble)
		} else if g.Dead {
			fmt.Fprintf(w, "%s: it is drained, and has been off for long enough to count as dead; it rejoins when its host is back\n", g.Name)
		}
	}
	fmt.Fprintln(w, "\nFRONT\tSTATE")
	for _, f := range status.Fronts {
		if f.Trouble != "" {
			f.State += " (" + f.Trouble + ")"
		}
		fmt.Fprintf(w, "%s\t%s\n", f.Name, f.State)
	}
	printListeners(w, status.Listeners)
	for _, problem := range status.Problems {
		fmt.Fprintln(w, "\n"+problem)
	}
	if status.Roll != nil {
		fmt.Fprintln(w, "\n"+describeRoll(status.Roll))
	}
	return w.Flush()
}

func printListeners(w io.Writer, listeners []admin.ListenerStatus) {
	if len(listeners) > 0 {
		fmt.Fprintln(w, "\nLISTENER\tGATEWAYS\tROUTE\tBACKEND\tCONNECTIONS\tHEALTH")
	}
	for _, l := range listeners {
		if len(l.Backends) == 0 {
			fmt.Fprintf(w, "%s\t%d\t-\tnone\t0\t-\n", l.Listen, len(l.Gateways))
		}
		for _, b := range l.Backends {
			health := b.Health
			if len(b.DownOn) > 0 && len(b.DownOn) < len(b.Gateways) {
				health += " on " + admin.Abridge(b.DownOn)
			}
			if b.Backup {
				health += "; a backup"
			}
			if len(b.Gateways) < len(l.Gateways) {
				health += "; listed only on " + admin.Abridge(b.Gateways)
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%d\t%s\n", l.Listen, len(l.Gateways), cmp.Or(b.Route, "-"), b.Addr, b.Connections, health)
		}
	}
}

func describeRoll(r *admin.RollStatus) string {
	if r.Lost {
		return "The store has lost the record of a roll. Unless that is still running, run it again or end it with 'relay roll --abandon'."
	}
	s := "A roll has stopped"
	if r.RunBy != "" {
		s = "A roll is held by " + r.RunBy
	}
	s += fmt.Sprintf(", with %d of %d hosts patched.", r.Patched, r.Gateways)
	var out []string
	for _, name := range slices.Sorted(maps.Keys(r.Out)) {
		out = append(out, fmt.Sprintf("%s (%s)", name, r.Out[name]))
	}
	if len(out) > 0 {
		s += " Out: " + admin.Abridge(out) + "."
	}
	return s
}
