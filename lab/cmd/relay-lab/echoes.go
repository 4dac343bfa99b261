package main

import (
	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/lab/bench/echoes"
)

func newBenchEchoCommand() *cobra.Command {
	var server echoes.Server
	cmd := &cobra.Command{
		Use:    "bench-echo",
		Short:  "Run one worker of the service that 'up --interface' asks for",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return server.Serve() },
	}
	f := cmd.Flags()
	f.StringVar(&server.Interface, "interface", "", "")
	f.IntVar(&server.Port, "port", 0, "")
	f.IntVar(&server.State, "state-size", 0, "")
	f.StringVar(&server.CertFile, "cert", "", "")
	f.StringVar(&server.KeyFile, "key", "", "")
	return cmd
}
