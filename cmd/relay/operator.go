package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/admin"
	"github.com/tidewater/relay/internal/lab"
	"github.com/tidewater/relay/internal/pki"
	"github.com/tidewater/relay/internal/wire"
)

// operatorFlags say which fleet a command is for: a real one, or a lab.
type operatorFlags struct {
	fleet fleetFlags
	lab   string
	json  bool
}

func (f *operatorFlags) register(cmd *cobra.Command) {
	f.fleet.register(cmd)
	cmd.Flags().StringVar(&f.lab, "name", os.Getenv(lab.NameVariable), "the lab to act on, in place of --store; also $"+lab.NameVariable)
	cmd.Flags().BoolVar(&f.json, "json", false, "print the result as JSON")
}

// actsOnLab says whether cmd is an operator's, and names a lab. Then the host's
// own fleet, and its configuration, have no part in it.
func actsOnLab(cmd *cobra.Command) bool {
	name := cmd.Flags().Lookup("name")
	return cmd.Annotations[sectionOf] == "" && name != nil && name.Value.String() != ""
}

func (f *operatorFlags) withFleet(fn func(*admin.Client) error) error {
	stores, certs := f.fleet.stores, f.fleet.certs
	var dial wire.Dialer
	if f.lab != "" || len(stores) == 0 {
		l, err := lab.Open(cmp.Or(f.lab, lab.DefaultName))
		if err != nil && f.lab == "" {
			return usageError{fmt.Errorf("say which fleet, with --store, 'store' in %s, or $%s", defaultConfig, lab.NameVariable)}
		} else if err != nil {
			return labError(err)
		}
		addrs, dir := l.Access()
		stores, certs, dial = nil, dir, l.Dial
		for _, addr := range addrs {
			stores = append(stores, addr.String())
		}
	}
	id, err := pki.Load(certs)
	if err != nil {
		return err
	}
	client, err := admin.Connect(stores, id, dial)
	if err != nil {
		return err
	}
	defer client.Close()
	return fn(client)
}
