package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "certs", Short: "Make a fleet's certificates, if you have no authority of your own, or revoke one"}
	cmd.AddCommand(newAuthorityCommand(), newIssueCommand(), newRevokeCommand())
	return cmd
}

func newAuthorityCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "authority DIRECTORY",
		Short: "Make an authority, valid for ten years, in a new directory",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			authority, err := pki.NewAuthority()
			if err != nil {
				return err
			}
			return authority.Save(args[0])
		},
	}
}

func newIssueCommand() *cobra.Command {
	var from, out string
	var roleNames []string
	cmd := &cobra.Command{
		Use:   "issue NAME[=ADDRESS]...",
		Short: "Make or renew a certificate, valid for a year, in a directory for each name",
		Long: `Make or renew a certificate, valid for a year, in a directory for each name.
A node's must have its address. An operator's needs none.

Without --role, a renewal keeps the roles of the certificate that it replaces. Otherwise a name with no
address gets the role operator, and one with an address gets gateway, front and store.`,
		Example: "  relay certs issue --authority ca --out certs --role gateway gw1=10.0.10.1 gw2=10.0.10.2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			holders, err := parseHolders(args)
			if err != nil {
				return cli.BadUsage(err)
			}
			roles, err := fleet.ParseRoles(roleNames...)
			if err != nil {
				return cli.BadUsage(err)
			} else if roles == 0 && cmd.Flags().Changed("role") {
				return cli.BadUsage(fmt.Errorf("--role is empty; the roles are %v", fleet.AllRoles))
			}
			given := map[string]fleet.Roles{}
			for name, addrs := range holders {
				if given[name] = roles; roles == 0 {
					if given[name], err = defaultRoles(filepath.Join(out, name), addrs); err != nil {
						return err
					}
				}
				if ofNodes := given[name] &^ fleet.OperatorRole; ofNodes != 0 && len(addrs) == 0 {
					return cli.BadUsage(fmt.Errorf("the role %v takes an address: give %s=ADDRESS", ofNodes, name))
				}
			}
			authority, err := pki.OpenAuthority(from)
			if err != nil {
				return err
			}
			for name, addrs := range holders {
				if err := authority.IssueFor(pki.Lifetime, given[name], filepath.Join(out, name), name, addrs...); err != nil {
					return err
				}
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&from, "authority", "", "the authority's `directory`")
	cmd.Flags().StringVar(&out, "out", ".", "the `directory` in which to make them")
	listFlag(cmd, &roleNames, "role", "what the holders may do: operator, gateway, front or store, or several with commas")
	require(cmd, "authority")
	return cmd
}

func newRevokeCommand() *cobra.Command {
	var flags operatorFlags
	cmd := &cobra.Command{
		Use:   "revoke NAME|ADDRESS",
		Short: "Revoke an operator's certificates, or a host's",
		Long: `Revoke the certificates that have been issued so far to the operator with that name, or for a gateway,
a front or an address, and run 'relay rekey'. One that is issued later works.

A node that is running keeps its clients, but can reach neither the store nor its peers, and so holds the new key up.
Give it a new certificate and run 'relay rekey', or else power it off and run 'relay remove'.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return flags.withFleet(func(c *admin.Client) error {
				isHost, err := c.Revoke(cmd.Context(), args[0])
				if err != nil {
					return err
				} else if err := c.Rekey(cmd.Context()); err != nil {
					return fmt.Errorf("the revocation is stored, but %w", err)
				}
				done := "Revoked the certificates of %s."
				if !isHost {
					done = "No gateway or front is called %s, so only an operator of that name is revoked. To revoke any other host, give its address."
				}
				return flags.report(map[string]string{"name": args[0], "state": "revoked"}, done, args[0])
			})
		},
	}
	flags.register(cmd)
	return cmd
}

func defaultRoles(dir string, addrs []netip.Addr) (fleet.Roles, error) {
	was, err := pki.ReadCertificate(dir)
	if errors.Is(err, fs.ErrNotExist) {
		was = new(x509.Certificate)
	} else if err != nil {
		return 0, fmt.Errorf("cannot tell which roles to renew, so give --role: %w", err)
	}
	switch {
	case pki.RolesIn(was) != 0:
		return pki.RolesIn(was), nil
	case len(addrs) == 0 && len(was.IPAddresses) == 0:
		return fleet.OperatorRole, nil
	}
	return fleet.AllRoles &^ fleet.OperatorRole, nil
}

// parseHolders gives a name that is repeated all of its addresses.
func parseHolders(args []string) (map[string][]netip.Addr, error) {
	holders := map[string][]netip.Addr{}
	for _, arg := range args {
		name, text, hasAddr := strings.Cut(arg, "=")
		if name == "" || name[0] == '.' || strings.Contains(name, "/") {
			return nil, fmt.Errorf("%q is not a name", name)
		}
		addrs := holders[name]
		if hasAddr {
			addr, err := parseIPv4(text)
			if err != nil {
				return nil, err
			}
			addrs = append(addrs, addr)
		}
		holders[name] = addrs
	}
	return holders, nil
}
