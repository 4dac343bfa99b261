package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// halfOpenOnAnOpenPort returns a client that is connected, and that gw1's listener knows nothing of until it speaks.
func halfOpenOnAnOpenPort(t *testing.T) (fleet, *net.TCPListener, *net.TCPConn) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	check(t, unix.SetsockoptInt(descriptor(ln), unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, 240))
	return f, ln, f.dialApp(0, net.Dialer{KeepAlive: -1})
}

func TestADrainWaitsForAHalfOpenClientOfAnOpenPort(t *testing.T) {
	f, ln, client := halfOpenOnAnOpenPort(t)
	f.MustRelay("drain", "gw1", "--detach")
	eventually(t, "the drain named the handshake", func() bool { return strings.Contains(f.gateway("gw1").Trouble, "its handshake is not finished") })
	must(io.WriteString(client, "a"))
	server := f.acceptAs(alice, ln)
	must(server.Read(make([]byte, 1)))
	must(io.WriteString(server, "b"))
	must(client.Read(make([]byte, 1)))
	check(t, crowd.Reset(client))
	check(t, server.Close())
	f.MustRelay("drain", "gw1")
}

func TestADrainThatMayEvictGivesUpAnOpenPortsHandshake(t *testing.T) {
	f, _, _ := halfOpenOnAnOpenPort(t)
	f.MustRelay("drain", "gw1", "--evict", "100")
	if left := f.run("gw1", "", "ss", "-Htn", "state", "syn-recv", "sport", "=", fmt.Sprint(":", appPort)); left != "" {
		t.Errorf("gw1 still has %s", left)
	}
}

// A SYN cookie has no socket, so only the gate's note says that this client exists.
func TestADrainWaitsForAnOpenPortsCookieOrCountsIt(t *testing.T) {
	f := startOnOne(t, appPort)
	f.setCookies("2")
	ln := f.listenOnBoth()
	f.run("client1", strings.ReplaceAll(dropFinalAcks, "7000", fmt.Sprint(appPort)), "nft", "-f", "-")
	f.dialApp(0, net.Dialer{KeepAlive: -1})
	f.MustRelay("drain", "gw1", "--detach")
	time.Sleep(pastTCPGrace)
	if g := f.gateway("gw1"); g.State != "draining" || !strings.Contains(g.Trouble, "--evict") {
		t.Fatalf("a drain with no limit must wait, and say what bounds that: %+v", g)
	}
	if p := f.operate("drain", "gw1", "--evict", "1"); p.Handshakes != 1 {
		t.Errorf("%+v", p)
	}
	check(t, ln.Close())
}
