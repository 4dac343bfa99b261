package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newRemoveCommand() *cobra.Command {
	var flags operatorFlags
	var role string
	cmd := &cobra.Command{
		Use:   "remove GATEWAY|FRONT",
		Short: "Take a gateway or a front out of the fleet for good",
		Long: `Take a gateway or a front out of the fleet for good. Its name and address may then be used again.

First drain it and power it off. The command waits up to 30 s for
the fleet to notice, and refuses while any client could depend on the node.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !slices.Contains([]string{"", "gateway", "front"}, role) {
				return cli.BadUsage(errors.New("--role is gateway or front"))
			}
			return flags.withFleet(func(c *admin.Client) error {
				role, err := remove(cmd.Context(), c, args[0], role)
				if err != nil {
					return err
				}
				return flags.report(map[string]string{"name": args[0], "role": role, "state": "removed"},
					"Removed the %s %s. If its daemon is ever started again, it joins as a new one.", role, args[0])
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().StringVar(&role, "role", "", "gateway or front, if one of each has that name")
	return cmd
}

func remove(ctx context.Context, c *admin.Client, name, role string) (string, error) {
	m, err := c.Members(ctx)
	if err != nil {
		return "", err
	}
	_, isGateway := m.Named(name)
	front, isFront := m.FrontNamed(name)
	switch {
	case role == "" && isGateway && isFront:
		return "", cli.BadUsage(fmt.Errorf("%s is both a gateway and a front; say which, with --role", name))
	case role != "front" && isGateway:
		return "gateway", c.RemoveGateway(ctx, name)
	case role != "gateway" && isFront:
		return "front", c.RemoveFront(ctx, front)
	}
	return "", fmt.Errorf("the fleet has no such %s as %q; see 'relay status'", cmp.Or(role, "gateway or front"), name)
}
