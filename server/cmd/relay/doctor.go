package main

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/daemon/agent/egress"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/doctor"
)

func newDoctorCommand() *cobra.Command {
	var fleet fleetFlags
	var config doctor.Config
	var asJSON bool
	var backends egress.Backends
	cmd := &cobra.Command{
		Use:   "doctor [gateway|front|operator]",
		Short: "Check that this host can play its part, and say how to fix it",
		Long: `Check this host's kernel, settings, certificate and paths to the rest of the fleet. It changes nothing.

It reads the same configuration as the role's daemon. With no role it takes that of the first
Relay unit that is enabled, or else an operator's. Exits 1 if any check fails.
For a node of a lab, use 'relay lab doctor NODE'.`,
		ValidArgs: []string{string(doctor.Gateway), string(doctor.Front), string(doctor.Operator)},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		PersistentPreRunE: func(cmd *cobra.Command, args []string) error {
			if config.Role = enabledRole(); len(args) > 0 {
				config.Role = doctor.Role(args[0])
			}
			cmd.Annotations = inSection(config.Role.Daemon())
			return configure(cmd, args)
		},
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Stores, config.CertDir = fleet.stores, fleet.certs
			for _, b := range backends {
				const discard = 9 // for one with any port
				config.Backends = append(config.Backends, doctor.Backend{Prefix: b.Prefix, Port: cmp.Or(b.Port, discard)})
			}
			return reportFindings(config.Role, doctor.Examine(cmd.Context(), config), asJSON)
		},
	}
	fleet.register(cmd)
	registerAddr(cmd, &config.Addr)
	registerDatapath(cmd, &config.Link, &config.PinDir, &config.MTU)
	registerCgroup(cmd, &config.Cgroup)
	registerBackends(cmd, &backends)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

func enabledRole() doctor.Role {
	for _, role := range []doctor.Role{doctor.Gateway, doctor.Front} {
		if links, _ := filepath.Glob("/etc/systemd/system/*.wants/relay-" + role.Daemon() + ".service"); len(links) > 0 {
			return role
		}
	}
	return doctor.Operator
}

func reportFindings(role doctor.Role, findings []doctor.Finding, asJSON bool) (err error) {
	failed := 0
	for _, f := range findings {
		if f.Status == doctor.Failed {
			failed++
		}
	}
	if asJSON {
		err = cli.PrintJSON(map[string]any{"role": role, "ok": failed == 0, "checks": findings})
	} else {
		printFindings(role, findings)
	}
	if failed > 0 {
		return fmt.Errorf("%d of %d checks failed", failed, len(findings))
	}
	return err
}

func printFindings(role doctor.Role, findings []doctor.Finding) {
	fmt.Printf("This host as %s:\n", role)
	for _, f := range findings {
		fmt.Printf("%-8s %-13s %s\n", f.Status, f.Check, f.Detail)
		if f.Remedy != "" {
			fmt.Printf("%22s %s\n", "remedy:", f.Remedy)
		}
	}
}
