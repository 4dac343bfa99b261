package pairs

import (
	"bufio"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestTheEdgeKeepsItsPairsThroughAReloadAnUpgradeAndDrains(t *testing.T) {
	reload := map[string]func(){}
	start := func(w *world, gateway string) { reload[gateway] = w.startEdge(gateway) }
	w := newWorldOf(t, lab.Options{Gateways: 3, Fronts: 2, EchoOnly: true, Egress: true}, start)
	w.gather(2 * kindsOfPair)

	reload["gw1"]()
	retire := w.retire["gw1"]
	start(w, "gw1")
	w.check(retire())

	w.keepArriving()
	for _, gateway := range []string{"gw1", "gw2"} {
		t.Log(w.MustRelay("drain", gateway))
		w.MustRelay("lab", "fault", "kill", gateway)
	}
	w.finish()
}

const edgeSettings = `stop-timeout: %v
listeners:
  - {listen: ":%d", backend: "%v"}
  - {listen: ":%d", backend: "%v", cert: %q, key: %q}
`

func (w *world) startEdge(gateway string) (reload func()) {
	certs, config := filepath.Dir(w.MustStatus().CAFile), filepath.Join(w.t.TempDir(), "edge.yaml")
	settings := fmt.Appendf(nil, edgeSettings, patience, plainPort, netip.AddrPortFrom(backbone[0], backendPort),
		tlsPort, netip.AddrPortFrom(backbone[1], backendPort), filepath.Join(certs, pki.CertFile), filepath.Join(certs, pki.KeyFile))
	socket, err := w.AgentSocket(gateway)
	w.check(errors.Join(err, os.WriteFile(config, settings, 0o600)))
	cmd := w.Command(gateway, "env", "RELAY_AGENT="+socket, filepath.Join(labtest.BinDir(w.t), "relay-edge"), "--config", config)
	log, err := cmd.StderrPipe()
	w.check(errors.Join(err, cmd.Start()))
	w.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })

	done := make(chan bool, 3)
	go func() {
		defer close(done)
		for lines := bufio.NewScanner(log); lines.Scan(); {
			if line := lines.Text(); strings.Contains(line, "INFO serving") || strings.Contains(line, "reloaded") {
				done <- strings.Contains(line, "INFO")
			}
			fmt.Fprintln(os.Stderr, gateway, lines.Text())
		}
	}()
	if first, second := <-done, <-done; !first || !second {
		w.t.Fatal("relay-edge did not start")
	}
	w.retire[gateway] = func() error { return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()) }
	return func() {
		if w.check(cmd.Process.Signal(syscall.SIGHUP)); !<-done {
			w.t.Fatal("relay-edge did not reload")
		}
	}
}
