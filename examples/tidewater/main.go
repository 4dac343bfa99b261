// Tidewater is a small messaging and live-score service whose connections can
// move. docs/reference/tidewater.md describes it.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

const usage = `Usage:
  tidewater backbone --addr IP --data-dir DIR    run the message backbone and the auth service
  tidewater gateway --name NAME --backbone IP    run one worker of a gateway

Add --help to either for its flags.`

var commands = map[string]func(ctx context.Context, args []string) error{
	"backbone": runBackbone,
	"gateway":  runGateway,
}

func main() {
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) // connections outlive the terminal, and whoever reads the log
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends it at once
	err := commands[os.Args[1]](ctx, os.Args[2:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "tidewater:", err)
		os.Exit(1)
	}
}

// parseFlags exits with status 2 on bad usage.
func parseFlags(flags *flag.FlagSet, args []string, required ...string) {
	_ = flags.Parse(args) // exits by itself
	for _, name := range required {
		if flags.Lookup(name).Value.String() == "" {
			fmt.Fprintf(os.Stderr, "tidewater %s: --%s is required\n", flags.Name(), name)
			os.Exit(2)
		}
	}
}
