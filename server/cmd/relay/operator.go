package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/internal/ops/cli"
	"github.com/tidewater/relay/server/internal/ops/config"
	"github.com/tidewater/relay/server/internal/ops/labaccess"
)

// operatorFlags say which fleet a command is for: a real one, or a lab.
type operatorFlags struct {
	fleet fleetFlags
	lab   string
	json  bool

	drains bool // the operation is a drain
}

func (f *operatorFlags) register(cmd *cobra.Command) {
	f.fleet.register(cmd)
	cmd.Flags().StringVar(&f.lab, "name", os.Getenv(labaccess.Variable), "the lab to act on, in place of --store; also $"+labaccess.Variable)
	cmd.Flags().BoolVar(&f.json, "json", false, "print the result as JSON")
}

// namedLab returns the lab that an operator's command is for, if any. Then the
// host's own fleet, and its configuration, have no part in it. The command line
// beats the environment, and a tie is refused: a guess could drain the wrong fleet.
func namedLab(cmd *cobra.Command) (string, error) {
	flags := cmd.Flags()
	name := flags.Lookup("name")
	if cmd.Annotations[sectionOf] != "" || name == nil || name.Value.String() == "" {
		return "", nil
	}
	realFleet := flags.Changed("store") || flags.Changed("config")
	switch {
	case realFleet && name.Changed:
		return "", errors.New("--name is for a lab, and --store and --config are for another fleet: give one or the other")
	case realFleet:
		return "", name.Value.Set("")
	case !name.Changed && os.Getenv(config.Variable("store")) != "":
		return "", fmt.Errorf("$%s and $%s name different fleets: choose with --name or --store", labaccess.Variable, config.Variable("store"))
	}
	return name.Value.String(), nil
}

// hostsFlags say which hosts a command is for.
type hostsFlags struct {
	operatorFlags
	zone string
}

func (f *hostsFlags) register(cmd *cobra.Command) {
	f.operatorFlags.register(cmd)
	cmd.Flags().StringVar(&f.zone, "zone", "", "every gateway and front of this zone, in place of names")
	cmd.Args = func(_ *cobra.Command, names []string) error {
		if (len(names) > 0) == (f.zone != "") {
			return errors.New("give names or a zone")
		}
		return nil
	}
}

func (f *hostsFlags) hosts(ctx context.Context, c *admin.Client, names []string, deadline time.Time) ([]string, error) {
	if f.zone == "" {
		return names, nil
	}
	return c.Zone(ctx, f.zone, deadline)
}

// reportState is the result of a command that puts hosts in a state.
func (f *operatorFlags) reportState(names []string, state, format string) error {
	var lines []string
	for _, name := range names {
		lines = append(lines, fmt.Sprintf(format, name))
	}
	return f.report(map[string]any{"name": names[0], "names": names, "state": state}, "%s", strings.Join(lines, "\n"))
}

// report prints a command's result, as JSON or as a line.
func (f *operatorFlags) report(result any, format string, args ...any) error {
	if f.json {
		return cli.PrintJSON(result)
	}
	fmt.Printf(format+"\n", args...)
	return nil
}

func (f *operatorFlags) withFleet(fn func(*admin.Client) error) (err error) {
	stores, certs := f.fleet.stores, f.fleet.certs
	var dial wire.Dialer
	if len(stores) == 0 {
		lab, err := labaccess.Read(cmp.Or(f.lab, labaccess.DefaultName))
		if err != nil && f.lab == "" {
			return cli.BadUsage(fmt.Errorf("say which fleet, with --store, 'store' in %s, or $%s", defaultConfig, labaccess.Variable))
		} else if err != nil {
			return err
		}
		stores, certs, dial = lab.Stores, lab.Certs, lab.Dial
	}
	if f.fleet.id == nil {
		if f.fleet.id, err = pki.Load(certs); err != nil {
			return err
		}
	}
	client, err := admin.Connect(stores, f.fleet.id, dial)
	if err != nil {
		return err
	}
	defer client.Close()
	return fn(client)
}
