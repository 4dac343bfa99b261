package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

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
