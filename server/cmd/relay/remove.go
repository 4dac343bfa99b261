package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newRemoveCommand() *cobra.Command {
	var flags operatorFlags
	var role string
	cmd := &cobra.Command{
		Use:   "remove GATEWAY|FRONT",
		Short: "Take a gateway or a front out of the fleet for good",
		Long: `Take a gateway or a front out of the fleet for good. It revokes the host's certificates,
and runs 'relay rekey'. The name and the address may then be used again, with a new certificate.

First drain it and power it off. The command waits up to 30 s for
the fleet to notice, and refuses while any client could depend on the node.
If it is cut short, run it again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !slices.Contains([]string{"", "gateway", "front"}, role) {
				return cli.BadUsage(errors.New("--role is gateway or front"))
			}
			return flags.withFleet(func(c *admin.Client) error {
				role, kept, err := remove(cmd.Context(), c, args[0], role)
				if err != nil {
					return err
				}
				also := "To join again, its host needs a new certificate."
				if kept != 0 {
					also = fmt.Sprintf("Its host is still in use, so its certificate keeps any of these roles that it has: %v.", kept)
				}
				return flags.report(map[string]string{"name": args[0], "role": role, "state": "removed"}, "Removed the %s %s. %s", role, args[0], also)
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&role, "role", "", "gateway or front, if one of each has that name")
	return cmd
}

func remove(ctx context.Context, c *admin.Client, name, role string) (_ string, kept fleet.Roles, _ error) {
	m, err := c.Members(ctx)
	if err != nil {
		return "", 0, err
	}
	_, isGateway := m.Named(name)
	front, isFront := m.FrontNamed(name)
	switch {
	case role == "" && isGateway && isFront:
		return "", 0, cli.BadUsage(fmt.Errorf("%s is both a gateway and a front; say which, with --role", name))
	case role != "front" && isGateway:
		kept, err = c.RemoveGateway(ctx, name)
		return "gateway", kept, err
	case role != "gateway" && isFront:
		kept, err = c.RemoveFront(ctx, front)
		return "front", kept, err
	}
	asked, _ := fleet.ParseRoles(role) // or either will do
	was, kept, err := c.FinishRemoval(ctx, name, cmp.Or(asked, fleet.GatewayRole|fleet.FrontRole))
	if errors.Is(err, admin.ErrNeverThere) {
		err = fmt.Errorf("the fleet has no such %s as %q; see 'relay status'", cmp.Or(role, "gateway or front"), name)
	}
	return was.String(), kept, err
}
