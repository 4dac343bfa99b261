package main

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/daemon/agent"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/internal/ops/cli"
)

func newAgentCommand() *cobra.Command {
	var flags datapathFlags
	var socket, cgroup string
	var openPorts []uint16
	var workers agent.WorkerPolicy
	cmd := &cobra.Command{
		Use:   "agent",
		Short: "Run a gateway's daemon",
		Args:  cobra.NoArgs,

		Annotations: inSection("agent"),
		RunE: func(cmd *cobra.Command, _ []string) error {
			flags.keepName(cmd, agent.NameInService)
			return flags.run(cmd, flags.node.name, func(d daemon) error {
				if os.Getenv("GOGC") == "" {
					defer runtime.KeepAlive(spaceCollections())
				}
				return agent.Run(cmd.Context(), agent.Config{
					Name: flags.node.name, Addr: flags.node.addr, Link: flags.link, PinDir: flags.pinDir, Socket: socket,
					Cgroup: cgroup, MTU: flags.mtu, OpenPorts: openPorts, Workers: workers,
					Identity: d.identity, Store: d.store, Log: d.log, Monitor: d.monitor, Ready: cli.NotifyReady,
				})
			})
		},
	}
	flags.register(cmd, monitor.AgentPort)
	cmd.Flags().StringVar(&socket, "socket", workerlink.DefaultSocket, "where workers find the agent")
	cmd.Flags().StringVar(&cgroup, "cgroup", "/sys/fs/cgroup", "the cgroup v2 `directory` that has every worker, where the agent keeps a frozen socket from being bound to another port")
	// This keeps whoever can merely log in from being a worker. It is off so that a developer can run one by hand. Turn it on for any host
	// that others log in to, as the package's unit does. There is no gain to measure, here or for the next three. See
	// journal/S5-another-users-port.md.
	cmd.Flags().BoolVar(&workers.ServiceUsersOnly, "only-service-users", false, "let only system users, systemd's dynamic users and each --worker-user run workers")
	// Nobody is excepted by default, since each is trusted with a port. Name a login user who runs your service. See the same entry.
	cmd.Flags().StringSliceVar(&workers.Also, "worker-user", nil, "another `user` who may run workers, in spite of --only-service-users")
	// This lets root's connections move to a service that has stopped running as root. It is off since their TLS secrets go with them. Set it
	// for that change. See the same entry.
	cmd.Flags().StringSliceVar(&workers.ForRoot, "for-root", nil, "a `user` whose workers may be given the connections that root's have accepted")
	// This lets clients reach a server that does not use Relay. No port is open by default, or the VIPs would expose all that the host listens
	// on, and such connections cannot move. Open one only for a service that is meant to be public. See journal/ordinary-hosts.md.
	cmd.Flags().Func("open-port", "a `port` that clients may reach at the VIPs though no worker has it; repeat it for each", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			port, err := strconv.ParseUint(text, 10, 16)
			if err != nil || port == 0 {
				return fmt.Errorf("%q is not a port", text)
			}
			openPorts = append(openPorts, uint16(port))
		}
		return nil
	})
	return cmd
}

// spaceCollections lets the heap grow by a half and 32 MB between collections,
// for as long as the ballast lives. A collection lengthens every freeze that it
// meets, and no percentage alone suits both an empty gateway and a full one.
// The ballast is never touched, so it takes no memory.
func spaceCollections() (ballast []byte) {
	debug.SetGCPercent(50)
	return make([]byte, 64<<20)
}
