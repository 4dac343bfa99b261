package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newWhereCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "where CLIENT_ADDR[:PORT] [VIP:PORT]",
		Short: "Say where one client's connection lives",
		Long: `Say where one client's connection lives, as that gateway and its kernel confirm.
Exits 1 if there is no such connection. Without VIP:PORT, it tries every service.
With an address alone, it asks every gateway for all of its connections.`,
		Example: "  relay where 198.51.100.7:50412\n  relay where '[2001:db8::7]:50412' '[2001:db8:f::1]:443'",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var ends [2]netip.AddrPort
			for i, arg := range args {
				if addr, bad := netip.ParseAddr(strings.Trim(arg, "[]")); i == 0 && bad == nil {
					ends[i] = netip.AddrPortFrom(addr, 0)
				} else if ends[i], err = netip.ParseAddrPort(arg); err != nil {
					return cli.BadUsage(fmt.Errorf("%q is not an address and a port", arg))
				}
			}
			return flags.withFleet(func(c *admin.Client) error {
				found, err := c.Where(cmd.Context(), ends[0], ends[1])
				return reportWhere(found, err, flags.json)
			})
		},
	}
	flags.register(cmd)
	return cmd
}

// reportWhere shows the connections that exist, or failing that where it looked.
func reportWhere(found []admin.Location, err error, asJSON bool) error {
	if open := slices.DeleteFunc(slices.Clone(found), func(l admin.Location) bool { return !l.Exists }); len(open) > 0 {
		if found = open; err != nil {
			fmt.Fprintln(os.Stderr, "relay: it may have other connections:", err)
		}
		err = nil
	} else if err != nil {
		return err
	} else {
		err = errors.New("there is no such connection")
	}
	if asJSON {
		return errors.Join(err, cli.PrintJSON(map[string]any{"flows": append([]admin.Location{}, found...)}))
	}
	w := cli.NewTable(os.Stdout)
	fmt.Fprintln(w, "SERVICE\tGATEWAY\tSOCKET\tBUCKET\tOWNER\tEPOCH\tCLIENT\t")
	for _, l := range found {
		fmt.Fprintf(w, "%v\t%s\t%s\t%d\t%s\t%d\t%v\t%s\n", l.Service, cmp.Or(l.Holder, l.Owner), l.Socket, l.Bucket, l.Owner, l.Epoch, l.Client, remarks(l))
	}
	return errors.Join(err, w.Flush())
}

func remarks(l admin.Location) (s string) {
	if l.Worker != 0 {
		s += fmt.Sprintf("in process %d", l.Worker)
	}
	if len(l.Backends) > 0 {
		s += ", to the backend " + strings.Join(l.Backends, " and ")
	}
	if l.Holder != "" {
		s += "\ta straggler: " + l.StaysBecause
	}
	return s
}
