// Package cli is what Relay's programs share: exit statuses, usage errors and output.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command that args name, until it ends or is interrupted, and exits.
func Main(root *cobra.Command, args []string) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := Run(ctx, root, args)
	stop()
	os.Exit(code)
}

// OutliveTerminal is for a program that must go on though its terminal hangs up, or its log's reader has gone.
func OutliveTerminal() { signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE) }

// Run returns the exit status: 0 done, 1 failed or incomplete, 2 bad usage.
func Run(ctx context.Context, root *cobra.Command, args []string) int {
	root.SetArgs(args)
	root.SilenceUsage, root.SilenceErrors = true, true
	started := false
	eachCommand(root, explainUsage)
	eachCommand(root, func(cmd *cobra.Command) { markStart(cmd, &started) })

	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "relay:", err)
	if !started || errors.As(err, new(usageError)) {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
		return 2
	}
	if asJSON, _ := cmd.Flags().GetBool("json"); asJSON && !printedJSON {
		_ = PrintJSON(map[string]string{"error": err.Error()}) // stderr has it too
	}
	return 1
}

// markStart notes when a command begins to run. Any error before that came
// from parsing its flags and settings, and so is bad usage.
func markStart(cmd *cobra.Command, started *bool) {
	if runE := cmd.RunE; runE != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return runE(cmd, args)
		}
	}
}

// eachCommand visits every command below parent.
func eachCommand(parent *cobra.Command, visit func(*cobra.Command)) {
	for _, cmd := range parent.Commands() {
		visit(cmd)
		eachCommand(cmd, visit)
	}
}
