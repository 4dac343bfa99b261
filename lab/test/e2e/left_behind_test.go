package e2e

import (
	"crypto/tls"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/ops/admin"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

func TestAMoveWaitsForItsConnectionsButNotForHandshakes(t *testing.T) {
	f := startOnOne(t)
	wss, _ := f.vips(7003)
	slow := tls.Client(crowd.Dial(t, f.Fleet, wss), &tls.Config{InsecureSkipVerify: true})
	check(t, slow.Handshake()) // so the worker has it, and awaits its request for a WebSocket
	echo := f.dialMany(20)
	echo()
	eventually(t, "all were reported", func() bool { return f.gateway("gw1").Connections == 21 })

	f.signalEcho("gw1", syscall.SIGSTOP)
	var stderr strings.Builder
	move := f.RelayCommand("move", "--from", "gw1", "--count", "100")
	move.Stderr = &stderr
	check(t, move.Start())
	eventually(t, "their buckets left", func() bool { return f.gateway("gw1").Stragglers == 21 })
	done := make(chan error, 1)
	go func() { done <- move.Wait() }()
	select {
	case err := <-done:
		t.Fatalf("it ended with nothing moved: %v: %s", err, &stderr)
	case <-time.After(4 * time.Second):
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	if err := <-done; err != nil || f.gateway("gw1").Connections != 1 {
		t.Fatalf("%v: %s\n%+v", err, &stderr, f.gateway("gw1"))
	}
	echo()
}

func TestAMoveReportsTheHandshakesThatMayFollowIt(t *testing.T) {
	f := startOnOne(t)
	_, secure := f.vips(7002)
	slow := tls.Client(crowd.Dial(t, f.Fleet, secure), &tls.Config{InsecureSkipVerify: true})
	f.dialMany(20)()
	eventually(t, "it was reported", func() bool { return f.gateway("gw1").Connections == 21 })

	move := f.operate("move", "--from", "gw1", "--count", "100")
	check(t, slow.Handshake())
	eventually(t, "it followed its bucket", func() bool { return f.gateway("gw2").Connections == 21 })
	if move.Moved != 20 || move.Remaining != 0 || move.Handshakes != 1 {
		t.Errorf("a connection moved after %+v", move)
	}
}

func TestAGatewaysConnectionsToItsOwnVIPAreLeftAlone(t *testing.T) {
	f := startOnOne(t)
	f.run("gw1", "", "ip", "addr", "add", "203.0.113.9/32", "dev", "lo")
	time.Sleep(time.Second) // the agent reads the host's addresses that often
	var conns []net.Conn
	dialAndEcho := func() {
		addrs := crowd.EchoAddrs(f.Fleet)
		own := net.TCPAddrFromAddrPort(netip.MustParseAddrPort("203.0.113.9:0"))
		for i, d := range []net.Dialer{{}, {}, {LocalAddr: own}} {
			check(t, f.Enter("gw1", func() error {
				c, err := d.Dial("tcp", addrs[i%2].String())
				if err == nil {
					t.Cleanup(func() { c.Close() })
					conns = append(conns, c)
				}
				return err
			}))
		}
		for range 3 {
			for i, c := range conns {
				check(t, crowd.Echo(c, crowd.Random(uint64(i)), 100))
			}
			time.Sleep(100 * time.Millisecond) // in which the agent would end them
		}
	}
	dialAndEcho()
	f.MustRelay("drain", "gw1")
	dialAndEcho()
}

// A new agent knows nothing of a worker's connections until that has linked to it.
func TestAMoveWaitsForTheWorkersOfANewAgent(t *testing.T) {
	f := startOnOne(t)
	echo := f.dialMany(20)
	echo()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	var stderr strings.Builder
	move := f.RelayCommand("move", "--from", "gw1", "--count", "100")
	move.Stderr = &stderr
	check(t, move.Start())
	done := make(chan error, 1)
	go func() { done <- move.Wait() }()
	select {
	case err := <-done:
		t.Fatalf("it ended with nothing moved: %v: %s", err, &stderr)
	case <-time.After(8 * time.Second):
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	if err := <-done; err != nil {
		t.Fatalf("%v: %s", err, &stderr)
	}
	eventually(t, "all had moved", func() bool { return f.gateway("gw2").Connections == 20 })
	echo()
}

func TestARebalanceNamesAGatewayThatItCouldNotCount(t *testing.T) {
	f := startOnOne(t)
	echo := f.dialMany(40)
	echo()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.signalEcho("gw1", syscall.SIGSTOP)
	if r := f.Relay("rebalance"); r.Code != 0 || !strings.Contains(r.Stderr, "gw1: its agent does not answer") {
		t.Errorf("beside a gateway that is down, it exited %d: %s", r.Code, r.Stderr)
	}
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	if r := f.Relay("rebalance"); r.Code != 1 || !strings.Contains(r.Stderr, "left out gw1") {
		t.Errorf("beside a worker with no link, it exited %d: %s", r.Code, r.Stderr)
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	f.MustRelay("rebalance")
	eventually(t, "gw2 had some", func() bool { return f.gateway("gw2").Connections > 10 })
	echo()
}

func TestAMoveTakesNoConnectionsThatItCannotCount(t *testing.T) {
	f := startOnOne(t)
	echo := f.dialMany(40)
	echo()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	lines, _ := f.vips(7001)
	for range 40 {
		crowd.Dial(t, f.Fleet, lines)
	}
	eventually(t, "those were reported", func() bool { return f.gateway("gw1").Connections == 40 })
	move := f.RelayCommand("move", "--from", "gw1", "--count", "20")
	check(t, move.Start())
	time.Sleep(8 * time.Second)
	if n := f.gateway("gw2").Buckets; n > 0 {
		t.Errorf("it moved %d buckets, not knowing what they had", n)
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	check(t, move.Wait())
	echo()
}

func TestAWorkerWithNoLinkAndNoConnectionHoldsUpNoRebalance(t *testing.T) {
	f := startOnOne(t)
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	f.MustRelay("rebalance")
	f.MustRelay("move", "--from", "gw1", "--count", "1")
	f.signalEcho("gw1", syscall.SIGCONT)
}

// A refill goes by buckets, so it need not count.
func TestARollsRefillIsNotHeldUpByAWorkerWithNoLink(t *testing.T) {
	f := startOnOne(t)
	echo := f.dialMany(4)
	echo()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.signalEcho("gw1", syscall.SIGSTOP)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	addrs, certs := f.Access()
	c := must(admin.Connect([]string{addrs[0].String()}, must(pki.Load(certs)), f.Dial))
	defer c.Close()
	eventually(t, "gw1 answered", func() bool { return f.gateway("gw1").Listeners > 0 })
	check(t, c.Refill(t.Context(), []string{"gw2"}, func(admin.Progress) {}))
	if f.gateway("gw2").Buckets == 0 {
		t.Error("gw2 was left empty")
	}
	f.signalEcho("gw1", syscall.SIGCONT)
	echo()
}

func TestARefillWaitsForAnAgentThatRestarts(t *testing.T) {
	f := startOnOne(t)
	addrs, certs := f.Access()
	c := must(admin.Connect([]string{addrs[0].String()}, must(pki.Load(certs)), f.Dial))
	defer c.Close()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	done := make(chan error, 1)
	var last admin.Progress
	go func() { done <- c.Refill(t.Context(), []string{"gw2"}, func(p admin.Progress) { last = p }) }()
	time.Sleep(time.Second)
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	// On a busy host the agent may take longer than the refill waits. It must then have waited all of its 10 s.
	if check(t, <-done); f.gateway("gw2").Buckets == 0 && (len(last.PassedOver) == 0 || last.Seconds < 10) {
		t.Errorf("gw2 was left empty after %.1f s, and the refill passed over %q", last.Seconds, last.PassedOver)
	}
}
