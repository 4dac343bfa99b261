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

func (w *world) edgeSettings() []byte {
	certs := filepath.Dir(w.MustStatus().CAFile)
	return fmt.Appendf(nil, edgeSettings, patience, plainPort, netip.AddrPortFrom(backbone[0], backendPort),
		tlsPort, netip.AddrPortFrom(backbone[1], backendPort), filepath.Join(certs, pki.CertFile), filepath.Join(certs, pki.KeyFile))
}

// startEdge takes pairs of a text in the settings, and what it is until a reload.
func (w *world) startEdge(gateway string, atFirst ...string) (reload func()) {
	settings := w.edgeSettings()
	reload, _ = w.startEdgeWith(gateway, strings.NewReplacer(atFirst...).Replace(string(settings)), settings)
	return reload
}

// startEdgeWith takes the settings until a reload, and those after it.
func (w *world) startEdgeWith(gateway, first string, settings []byte) (reload func(), _ *os.Process) {
	config := filepath.Join(w.t.TempDir(), "edge.yaml")
	socket, err := w.AgentSocket(gateway)
	w.check(errors.Join(err, os.WriteFile(config, []byte(first), 0o600)))
	cmd := w.Command(gateway, "env", "RELAY_AGENT="+socket, filepath.Join(labtest.BinDir(w.t), "relay-edge"), "--config", config)
	log, err := cmd.StderrPipe()
	w.check(errors.Join(err, cmd.Start()))
	w.t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })

	serving, done := make(chan bool, 16), make(chan bool, 3)
	go func() {
		defer close(serving)
		defer close(done)
		for lines := bufio.NewScanner(log); lines.Scan(); {
			if line := lines.Text(); strings.Contains(line, "INFO serving") {
				serving <- true
			} else if strings.Contains(line, "reloaded") {
				done <- strings.Contains(line, "INFO")
			}
			fmt.Fprintln(os.Stderr, gateway, lines.Text())
		}
	}()
	for range strings.Count(first, "{listen:") {
		if !<-serving {
			w.t.Fatal("relay-edge did not start")
		}
	}
	w.retire[gateway] = func() error { return errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()) }
	return func() {
		w.check(os.WriteFile(config, settings, 0o600))
		if w.check(cmd.Process.Signal(syscall.SIGHUP)); !<-done {
			w.t.Fatal("relay-edge did not reload")
		}
	}, cmd.Process
}

func TestAReloadThatWidensAndRemovesListenersBlocksNoDrain(t *testing.T) {
	reload := map[string]func(){}
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) {
		s, backend := w.MustStatus(), netip.AddrPortFrom(backbone[0], backendPort)
		reload[gateway] = w.startEdge(gateway, fmt.Sprintf(`":%d"`, plainPort), fmt.Sprintf(`":8002", backend: "%v"}
  - {listen: "%v"`, backend, netip.AddrPortFrom(s.VIP4, plainPort)))
	})
	w.vips[1] = w.vips[0]
	w.gather(2 * kindsOfPair)
	reload["gw1"]()
	reload["gw2"]()
	retire := w.retire["gw2"]
	w.startEdge("gw2")
	w.check(retire())

	t.Log(w.MustRelay("drain", "gw1"))
	w.MustRelay("lab", "fault", "kill", "gw1")
	w.finish()
}
