package e2e

import (
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab/judge/survey"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// dropFinalAcks keeps the clients' handshakes unfinished on the gateway, by
// letting nothing but SYNs out of the client.
const dropFinalAcks = `table inet stall {
	chain out {
		type filter hook output priority 0
		tcp dport 7000 tcp flags & syn == 0 drop
	}
}`

func TestHandshakesSurviveADrain(t *testing.T) {
	for name, cookies := range map[string]string{"request sockets": "0", "SYN cookies": "2", "no options": "2"} {
		t.Run(name, func(t *testing.T) {
			f := startOnOne(t)
			check(t, f.Enter("gw1", func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_syncookies", []byte(cookies), 0) }))
			if name == "no options" {
				f.run("client1", "", "sysctl", "net.ipv4.tcp_timestamps=0", "net.ipv4.tcp_window_scaling=0", "net.ipv4.tcp_sack=0")
			}
			f.run("client1", dropFinalAcks, "nft", "-f", "-")
			echo := f.dialMany(40)
			if got, want := f.sockets("gw1", "syn-recv"), map[string]int{"0": 40, "2": 0}[cookies]; got != want || f.sockets("gw1", "established") != 0 {
				t.Fatalf("gw1 has %d request sockets, want %d and no connection", got, want)
			}

			f.MustRelay("drain", "gw1")
			f.MustRelay("undrain", "gw1")
			f.MustRelay("drain", "gw2") // they move on, and back to the kernel that answered them
			f.MustRelay("undrain", "gw2")
			f.MustRelay("drain", "gw1")
			f.powerOff("gw1")
			f.MustRelay("lab", "fault", "restart-agent", "gw2")
			f.run("client1", "", "nft", "delete", "table", "inet", "stall")
			eventually(t, "a worker had them, though they said nothing", func() bool { return f.gateway("gw2").Connections == 40 })
			echo()
		})
	}
}

func TestTheAcceptQueueSurvivesADrain(t *testing.T) {
	f := startOnOne(t)
	f.signalEcho("gw1", syscall.SIGSTOP)
	echo := f.dialMany(40)
	eventually(t, "all were queued", func() bool { return f.sockets("gw1", "established") == 40 })

	drained := f.drainInBackground(40)
	f.signalEcho("gw1", syscall.SIGCONT)
	drained()
	f.powerOff("gw1")
	echo()
}

// drainInBackground returns once gw1's buckets have gone and left these many
// stragglers, and gives a function that waits for the drain to succeed.
func (f fleet) drainInBackground(stragglers int) (wait func()) {
	const gateway = "gw1"
	f.t.Helper()
	var stderr strings.Builder
	drain := f.RelayCommand("drain", gateway)
	drain.Stderr = &stderr
	check(f.t, drain.Start())
	eventually(f.t, "the buckets left", func() bool {
		g := f.gateway(gateway)
		return g.State != "down" && g.Buckets+g.Handoffs == 0 // an agent that answers late is shown as down, with nothing
	})
	if g := f.gateway(gateway); g.Stragglers != stragglers || g.State != "draining" {
		f.t.Fatalf("want %d stragglers, and a drain that waits for them: %+v", stragglers, g)
	}
	return func() {
		if err := drain.Wait(); err != nil {
			f.t.Fatalf("drain: %v: %s", err, &stderr)
		}
	}
}

// dialMany connects n silent clients, and gives a function that checks an echo on each.
func (f fleet) dialMany(n int) (echo func()) {
	addrs := crowd.EchoAddrs(f.Fleet)
	var checks []func()
	for i := range n {
		conn, random := crowd.Dial(f.t, f.Fleet, addrs[i%2]), crowd.Random(uint64(i))
		checks = append(checks, func() {
			if err := crowd.Echo(conn, random, 1000); err != nil {
				f.t.Errorf("client %v: %v", conn.LocalAddr(), err)
			}
		})
	}
	return func() {
		var all sync.WaitGroup
		for _, check := range checks {
			all.Go(check)
		}
		all.Wait()
	}
}

// sockets counts a node's echo sockets in one state.
func (f fleet) sockets(node, state string) int {
	return strings.Count(survey.WithoutUnplugged(f.run(node, "", "ss", "-Htn", "state", state, "sport", "=", ":7000")), "\n")
}

func (f fleet) run(node, stdin string, argv ...string) string {
	f.t.Helper()
	cmd := f.Command(node, argv...)
	cmd.Stdin = strings.NewReader(stdin)
	r := labtest.Run(f.t, cmd)
	if r.Code != 0 {
		f.t.Fatalf("%v: %s", argv, r.Stderr)
	}
	return r.Stdout
}
