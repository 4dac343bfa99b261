package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidewater/relay/server/internal/ops/config"
)

const defaultConfig = "/etc/relay/relay.yaml"

// sectionOf is the annotation that names a command's section of the file.
const sectionOf = "section"

// schema has a section for each daemon. The store's is not "store", which is
// the key that says where the stores are.
func schema() config.Schema {
	s := config.Schema{}
	for _, newDaemon := range []func() *cobra.Command{newAgentCommand, newFrontCommand, newStoreCommand} {
		s[newDaemon().Annotations[sectionOf]] = func() []*pflag.Flag { return settings(newDaemon()) }
	}
	return s
}

func inSection(name string) map[string]string { return map[string]string{sectionOf: name} }

// settings returns the flags that the environment and the file may set: all of
// a daemon's, but for other commands only those that find the fleet.
func settings(cmd *cobra.Command) (flags []*pflag.Flag) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		ofDaemon := cmd.Annotations[sectionOf] != "" && f.Name != "config" && f.Name != "help" && f.Name != "json"
		if ofDaemon || f.Name == "store" || f.Name == "certs" {
			flags = append(flags, f)
		}
	})
	return flags
}

// registerConfig makes a command read the environment and the file.
func registerConfig(cmd *cobra.Command) {
	cmd.Flags().String("config", "", "the configuration `file`; also $RELAY_CONFIG (default "+defaultConfig+", if it exists)")
}

// configure runs before every command, so nothing starts with a bad setting.
func configure(cmd *cobra.Command, _ []string) error {
	flag := cmd.Flags().Lookup("config")
	if flag == nil {
		return nil
	}
	if lab, err := namedLab(cmd); lab != "" || err != nil {
		return err
	}
	named := cmp.Or(flag.Value.String(), config.Getenv(flag.Name))
	path := cmp.Or(named, defaultConfig)
	text, err := os.ReadFile(path)
	if err != nil && (named != "" || !errors.Is(err, fs.ErrNotExist)) {
		return fmt.Errorf("read the configuration: %w", err)
	}
	file, err := config.Parse(path, text, schema())
	if err != nil {
		return err
	}
	return file.Fill(cmd.Annotations[sectionOf], settings(cmd))
}
