package python_test

import (
	"bufio"
	"errors"
	"net/netip"
	"os/exec"
	"syscall"
	"testing"

	"github.com/tidewater/relay/internal/lab"
	"github.com/tidewater/relay/internal/lab/labtest"
)

// startOn runs the server on a gateway's port 7100, and waits for its link.
func startOn(t *testing.T, f *labtest.Fleet, gateway string) *exec.Cmd {
	socket, err := f.AgentSocket(gateway)
	check(t, err)
	cmd := f.Command(gateway, "env", "RELAY_AGENT="+socket, "python3", script(t), "7100")
	log, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	if line, err := bufio.NewReader(log).ReadString('\n'); line != "linked to the agent\n" {
		t.Fatalf("the server said %q, %v", line, err)
	}
	return cmd
}

func TestConnectionsSurviveDrainsAndARestartOnARealFleet(t *testing.T) {
	f := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1})
	onFirst, onSecond := startOn(t, f, "gw1"), startOn(t, f, "gw2")
	status := f.MustStatus()
	var clients []*client
	for range 10 {
		for _, vip := range []netip.Addr{status.VIP4, status.VIP6} {
			c, err := f.DialFrom(t.Context(), "client1", netip.AddrPortFrom(vip, 7100).String())
			check(t, err)
			defer c.Close()
			clients = append(clients, newClient(t, c))
		}
	}

	// Each step ends the only process that could have held the connections before it.
	across(func() {
		f.MustRelay("drain", "gw2")
		f.MustRelay("undrain", "gw2")
		f.MustRelay("drain", "gw1")
		check(t, onFirst.Process.Kill())
		f.MustRelay("lab", "fault", "kill", "gw1")
	}, clients...)
	across(func() {
		startOn(t, f, "gw2")
		check(t, errors.Join(onSecond.Process.Signal(syscall.SIGTERM), onSecond.Wait()))
	}, clients...)
}
