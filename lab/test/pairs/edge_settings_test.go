package pairs

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

func TestTheEdgeRefusesABackendThatTheAgentDoesNotAllow(t *testing.T) {
	w := newWorldOf(t, lab.Options{Gateways: 1, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) { w.startEdge(gateway) })
	socket, err := w.AgentSocket("gw1")
	w.check(err)
	config, allowed := filepath.Join(t.TempDir(), "edge.yaml"), netip.AddrPortFrom(backbone[0], backendPort).String()
	edge := []string{"RELAY_AGENT=" + socket, filepath.Join(labtest.BinDir(t), "relay-edge"), "--config", config}
	use := func(backend string) {
		w.check(os.WriteFile(config, fmt.Appendf(nil, "listen: :9443\nbackend: %q\n", backend), 0o600))
	}
	use(allowed)
	running := w.Command("gw1", append([]string{"env"}, edge...)...)
	stderr, err := running.StderrPipe()
	w.check(err)
	w.check(running.Start())
	t.Cleanup(func() { _ = running.Process.Kill(); _ = running.Wait() })
	log := bufio.NewScanner(stderr)
	awaitLine := func(with string) string {
		for log.Scan() && !strings.Contains(log.Text(), with) {
		}
		return log.Text()
	}
	awaitLine("INFO serving")

	// One on the gateway itself is dialled from the host, which needs no permission.
	for backend, passes := range map[string]bool{allowed: true, "127.0.0.1:80": true, "198.18.200.1:80": false, "[2001:db8:bad::1]:80": false} {
		use(backend)
		said, err := w.Command("gw1", append(append([]string{"env"}, edge...), "--check")...).CombinedOutput()
		if (err == nil) != passes || strings.Contains(string(said), "allow-backend") == passes {
			t.Errorf("%s: the check ended with %v, and said %q", backend, err, said)
		}
		w.check(running.Process.Signal(syscall.SIGHUP))
		if line := awaitLine("reloaded"); strings.Contains(line, "INFO reloaded") != passes {
			t.Errorf("%s: the reload said %q", backend, line)
		}
	}
}

func TestARollStopsAtAHostWhoseFirewallBlocksOnlyItsLegs(t *testing.T) {
	w := newWorldOf(t, lab.Options{Gateways: 2, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) {
		w.startEdgeWith(gateway, fmt.Sprintf("{listen: ':8000', backend: '%v:%d'}", backbone[0], backendPort), nil)
	})
	own := w.MustStatus().Node("gw1").Addrs[0]
	// The hook waits for the verdict, which a busy host may give later than a roll allows for.
	hook := fmt.Sprintf(`ip netns exec %s nft 'table ip patch { chain out { type filter hook output priority 0; tcp dport %d ip saddr != %v drop; }; }' &&
		until %s status | grep -q 'down on gw1'; do sleep 0.2; done`, w.MustStatus().Node("gw1").Netns, backendPort, own, filepath.Join(labtest.BinDir(t), "relay"))
	r := w.Relay("roll", "gw1", "--reboots=false", "--hook-timeout", patience.String(), "--health-timeout", "5s", "--exec", hook)
	if r.Code != 1 || !strings.Contains(r.Stderr, "reaches none of its backends") {
		t.Errorf("the roll says %+v", r)
	}
}

func TestNoDrainFillsAGatewayThatIsCutOffFromOneRoute(t *testing.T) {
	// The route to port 9 is down for all, which must hide nothing.
	const settings = `listeners:
  - {listen: ":8000", http: true, backend: "%[1]v:%[2]d", routes: [{path: /ws, backend: "%[1]v:9002"}, {path: /gone, backend: "%[1]v:9"}]}`
	w := newWorldOf(t, lab.Options{Gateways: 3, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) {
		switch gateway {
		case "gw1":
			w.listen(9002)
		case "gw2":
			w.shell(gateway, "ip rule add ipproto tcp dport 9002 blackhole")
		}
		w.startEdgeWith(gateway, fmt.Sprintf(settings, backbone[0], backendPort), nil)
	})
	buckets := func(gateway string) string {
		status := w.MustRelay("status")
		for giveUp := time.Now().Add(patience); !regexp.MustCompile(`:8000 +3 +/ws .* down on gw2\n`).MatchString(status); status = w.MustRelay("status") {
			if time.Now().After(giveUp) {
				t.Fatal(status)
			}
		}
		return regexp.MustCompile(`(?m)^` + gateway + ` .*`).FindString(status)
	}
	before := buckets("gw2")
	t.Log(w.MustRelay("drain", "gw1"), w.MustRelay("status"))
	if after := buckets("gw2"); !slices.Equal(strings.Fields(before), strings.Fields(after)) {
		t.Errorf("it had\n%s\nand has\n%s", before, after)
	}
}

// A restart in turn leaves one process with all of its host's pairs.
func TestAnEdgeAtItsLimitPassesPairsToAnotherOfItsHost(t *testing.T) {
	const pairs = 2 * kindsOfPair // half of them on each listener
	const metrics = "127.0.0.1:9302"
	var reload func()
	var settings []byte
	w := newWorldOf(t, lab.Options{Gateways: 1, Fronts: 1, EchoOnly: true, Egress: true}, func(w *world, gateway string) {
		unlimited := string(w.edgeSettings())
		settings = []byte(strings.ReplaceAll(unlimited, "}", fmt.Sprintf(", max-connections: %d}", pairs*3/8)))
		reload, _ = w.startEdgeWith(gateway, unlimited, settings)
	})
	w.allChat = true
	w.gather(pairs)
	reload()
	w.startEdgeWith("gw1", "metrics: "+metrics+"\n"+string(settings), nil)
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if plain, secure := w.clientsAt(metrics, plainPort), w.clientsAt(metrics, tlsPort); min(plain, secure) >= pairs*3/16 {
			break
		} else if time.Since(began) > patience {
			t.Fatalf("of %d pairs, the second process has %d and %d", pairs, plain, secure)
		}
	}
	w.gather(pairs / 16) // which either has room for
	w.finish()
}

// clientsAt reads the metrics of one of gw1's edges.
func (w *world) clientsAt(metrics string, port int) (n int) {
	c, err := w.DialFrom(w.t.Context(), "gw1", metrics)
	w.check(err)
	defer w.limit(c)()
	_, err = io.WriteString(c, "GET /metrics HTTP/1.0\r\n\r\n")
	w.check(err)
	page, err := io.ReadAll(c)
	w.check(err)
	_, rest, _ := strings.Cut(string(page), fmt.Sprintf(`relay_edge_connections{listen=":%d"} `, port))
	_, _ = fmt.Sscan(rest, &n)
	return n
}
