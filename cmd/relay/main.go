// Relay hands open TCP connections from one server to another. This binary
// holds its daemons, the operator's commands and the lab.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	code := run(ctx, os.Args[1:])
	stop()
	os.Exit(code)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "relay",
		Short:         "Hand open TCP connections from one server to another",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: configure,
	}
	group := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = id
			root.AddCommand(cmd)
		}
	}
	group("operate", "Operate a fleet:", newStatusCommand(), newWhereCommand(), newDrainCommand(), newCancelCommand(), newUndrainCommand(),
		newRollCommand(), newRemoveCommand(), newMoveCommand(), newRebalanceCommand(), newBalanceCommand())
	group("run", "Run a fleet:", newCertsCommand(), newInitCommand(), newStoreCommand(), newRouterCommand(), newFrontCommand(), newAgentCommand(), newHostCommand(), newDoctorCommand())
	group("try", "Try it out:", newLabCommand(), newSimulateCommand())
	root.AddCommand(newVersionCommand(), newRollGuardCommand())
	eachCommand(root, explainUsage)
	return root
}

// run returns the exit status: 0 done, 1 failed or incomplete, 2 bad usage.
func run(ctx context.Context, args []string) int {
	root := newRootCommand()
	root.SetArgs(args)
	started := false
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
		_ = printJSON(map[string]string{"error": err.Error()}) // stderr has it too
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
