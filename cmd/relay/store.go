package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/store/embedded"
)

func newStoreCommand() *cobra.Command {
	var node nodeFlags
	var log logFlags
	var config embedded.Config
	var readyFile string
	cmd := &cobra.Command{
		Use:   "store",
		Short: "Run a member of the store, for fleets with no etcd of their own",
		Args:  cobra.NoArgs,

		Annotations: inSection("store-member"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			config.Name, config.Addr = node.name, node.addr
			if len(config.Members) == 0 {
				config.Members[node.name] = node.addr
			}
			if config.Members[node.name] != node.addr {
				return usageError{fmt.Errorf("--member must include this one, %s=%v", node.name, node.addr)}
			}
			var err error
			if readyFile != "" {
				readyFile, err = filepath.Abs(readyFile) // the member changes directory
			}
			if err != nil {
				return err
			}
			config.Log = log.logger(cmd, node.name)
			config.Ready = func() error { return touch(readyFile) }
			return embedded.Run(cmd.Context(), config)
		},
	}
	node.register(cmd)
	log.register(cmd)
	registerConfig(cmd)
	registerCerts(cmd, &config.CertDir)
	cmd.Flags().StringVar(&config.DataDir, "data-dir", "/var/lib/relay", "where the member keeps its data")
	cmd.Flags().StringVar(&config.RunDir, "run-dir", "/run/relay", "where the member makes a private directory for its sockets")
	cmd.Flags().BoolVar(&config.WaitForAll, "wait-for-all", false,
		"with no leader, start only once every member answers; for disks that may be rolled back to a snapshot")
	cmd.Flags().StringVar(&readyFile, "ready-file", "", "a file to create once the member votes, or can only wait for others")
	config.Members = namedAddrs(cmd, "member", "a member of the store")
	return cmd
}
