package fronts

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab"
)

// A shutdown withdraws its front first. The hook here stands for that shutdown, and its own reboot follows.
func TestARollDoubtsTheRebootOfAHostThatWasAlreadyGoingDown(t *testing.T) {
	s := start(t, lab.Options{Gateways: 3, Fronts: lab.OnGateways, Routers: 1})
	stores, certs := s.Access()
	id, err := pki.Load(certs)
	s.Check(err)
	c, err := admin.Connect([]string{stores[0].String()}, id, s.Dial)
	s.Check(err)
	defer c.Close()
	s.Check(c.DrainFront(t.Context(), "gw1", fleet.ByOperator))

	hook := fmt.Sprintf(`PATH=%s:$PATH; relay lab fault kill gw1 && relay lab fault restart gw1`, s.Options().BinDir)
	roll := s.RelayCommand("roll", "gw1", "--reboots", "--exec", hook)
	said, err := roll.StderrPipe()
	s.Check(err)
	s.Check(roll.Start())
	doubted := false
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if t.Log(lines.Text()); strings.Contains(lines.Text(), "to reboot once more") {
			doubted = true
			s.Eventually("gw1 answered", func() bool { g, err := c.Gateway(t.Context(), "gw1"); return err == nil && g.Listeners > 0 })
			s.Do("kill", "gw1")
			s.Do("restart", "gw1")
		}
	}
	if s.Check(roll.Wait()); !doubted {
		t.Error("it took the shutdown's reboot for the hook's")
	}
	s.clients.Check()
}
