package known

import (
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

// The test keeps the socket, as relay-agent.socket does. An agent that cannot have the lock is as one with no legacy table.
func TestClientsOutliveAReloadWithNoAgentAndNoLegacyTable(t *testing.T) {
	s := start(t, lab.Options{Gateways: 1, Fronts: 1})
	s.run(s.Command("gw1", "nft", firewall))
	conns := s.Connect(20)
	agent := s.Command("gw1", slices.Concat([]string{"env", "RELAY_CONFIG=" + os.DevNull, "XTABLES_LOCKFILE=/dev/null/none", "LISTEN_FDS=1", "LISTEN_FDNAMES=firewall",
		"sh", "-c", `LISTEN_PID=$$ exec "$@"`, "sh"}, s.CommandOf("gw1", "agent"))...)
	s.Check(s.Enter("gw1", func() error {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
		agent.ExtraFiles = []*os.File{os.NewFile(uintptr(fd), "firewall")}
		return err
	}))
	defer agent.ExtraFiles[0].Close()
	s.Do("kill-agent", "gw1")
	s.on("gw1", "iptables-legacy -w -t raw -F; ip6tables-legacy -w -t raw -F")
	s.Check(agent.Start())
	s.Eventually("the agent held its table", func() bool {
		_, held, _ := strings.Cut(s.on("gw1", "nft list ruleset"), "relay-held")
		return strings.Contains(held, "notrack")
	})
	s.Check(agent.Process.Kill())
	_ = agent.Wait()

	s.run(s.Command("gw1", "nft", "flush ruleset\n"+firewall))
	if errs := rig.Unanswered(conns, answerTime); len(errs) > 0 {
		t.Errorf("%d of %d clients had no answer: %v", len(errs), len(conns), errs[0])
	}
}
