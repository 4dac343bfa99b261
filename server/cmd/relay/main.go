// Relay hands open TCP connections from one server to another. This binary
// holds its daemons and the operator's commands.
package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/server/internal/ops/cli"
)

// started is what a deadline counts from.
var started = time.Now()

func main() { cli.Main(newRootCommand(), os.Args[1:]) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "relay",
		Short: "Hand open TCP connections from one server to another",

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
		newRollCommand(), newDeadCommand(), newRemoveCommand(), newMoveCommand(), newRebalanceCommand(), newBalanceCommand(), newEgressCommand(), newRaiseCommand(), newRekeyCommand())
	group("run", "Run a fleet:", newSetupCommand(), newJoinCommand(), newCertsCommand(), newInitCommand(), newStoreCommand(), newFrontCommand(), newAgentCommand(), newHostCommand(), newDoctorCommand())
	group("try", "Try it out:", newLabCommand())
	root.AddCommand(newVersionCommand(), newRollGuardCommand())
	return root
}
