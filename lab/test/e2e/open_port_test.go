package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// listenOnBoth returns gw1's listener on the open port. A drain needs one on its target too.
func (f fleet) listenOnBoth() *net.TCPListener {
	f.listenAs(alice, "gw2", fmt.Sprint(":", appPort))
	return f.listenAs(alice, "gw1", fmt.Sprint(":", appPort))
}

// withUnreadInput returns both ends of a connection whose server has acknowledged a byte, and has not read it.
func (f fleet) withUnreadInput(ln *net.TCPListener, family int) (client, server *net.TCPConn) {
	client = f.dialApp(family, net.Dialer{})
	server = f.acceptAs(alice, ln)
	must(io.WriteString(client, "ab"))
	must(server.Read(make([]byte, 1)))
	must(io.WriteString(server, "c")) // which acknowledges both
	must(client.Read(make([]byte, 1)))
	return client, server
}

func TestADrainWaitsForInputThatAServerOnAnOpenPortHasYetToRead(t *testing.T) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	var servers []net.Conn
	for family := range 2 {
		client, server := f.withUnreadInput(ln, family)
		check(t, crowd.Reset(client))
		servers = append(servers, server)
	}
	client, server := f.withUnreadInput(ln, 0) // two FINs take a socket out of the kernel's tables too
	check(t, errors.Join(server.CloseWrite(), client.Close()))
	servers = append(servers, server)

	checker := f.dialApp(0, net.Dialer{}) // it sends nothing, so it is not waited for
	defer f.acceptAs(alice, ln).Close()
	check(t, crowd.Reset(checker))
	sendAndReset(t, f.dialApp(0, net.Dialer{}), []byte("a"), false) // nor is one that goes with its accept queue
	check(t, ln.Close())

	f.MustRelay("drain", "gw1", "--detach")
	for i, server := range servers {
		want := fmt.Sprintf("the server on port %d has yet to close %d connections", appPort, len(servers)-i)
		eventually(t, want, func() bool { return strings.Contains(f.gateway("gw1").Trouble, want) })
		must(server.Read(make([]byte, 1)))
		check(t, server.Close())
	}
	f.MustRelay("drain", "gw1")
}

func TestAnOpenPortsSocketsAreFollowedWhileNoAgentRuns(t *testing.T) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	client, closed := f.withUnreadInput(ln, 0)
	check(t, errors.Join(crowd.Reset(client), closed.Close()))
	client, kept := f.withUnreadInput(ln, 1)
	defer kept.Close()
	check(t, crowd.Reset(client))
	f.MustRelay("lab", "fault", "restart-agent", "gw1")

	want := fmt.Sprintf("the server on port %d has yet to close 1 connections", appPort)
	f.expectBlockers(want)
	f.MustRelay("drain", "gw1", "--detach")
	eventually(t, want, func() bool { return strings.Contains(f.gateway("gw1").Trouble, want) })
	f.MustRelay("drain", "gw1", "--evict", "100")
	if n, _ := kept.Read(make([]byte, 1)); n > 0 {
		testkit.KnownBug(t, "J3b").Errorf("the drain succeeded, though a server had yet to read what a client had seen acknowledged")
	}
}

func TestAnEvictionSparesWhatAServerOnAnOpenPortHasYetToReadOfAnEndedStream(t *testing.T) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	open, _ := f.withUnreadInput(ln, 0)
	halfClosed, halfServer := f.withUnreadInput(ln, 0)
	closed, closedServer := f.withUnreadInput(ln, 1)
	f.MustRelay("lab", "fault", "kill-agent", "gw1") // the next can tell that all three are still there
	f.MustRelay("lab", "fault", "restart-agent", "gw1")
	check(t, errors.Join(halfClosed.CloseWrite(), closed.CloseWrite(), closedServer.CloseWrite()))
	says := func(want string) {
		eventually(t, want, func() bool { return strings.Contains(f.gateway("gw1").Trouble, want) })
	}

	f.MustRelay("drain", "gw1", "--detach", "--evict", "100")
	if _, err := open.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the open one got %v", err)
	}
	says("1 stragglers remain")
	must(io.WriteString(halfServer, "d"))
	must(halfClosed.Read(make([]byte, 1)))
	must(halfServer.Read(make([]byte, 1))) // so now it may be evicted

	says("has yet to close 1 connections")
	time.Sleep(4 * time.Second) // past the time that it has to end by itself
	if g := f.gateway("gw1"); g.State == "drained" {
		t.Error("the drain gave up a socket that has input")
	}
	check(t, closedServer.Close())
	f.MustRelay("drain", "gw1", "--evict", "100")
}

func TestADrainNeedsATargetThatServesItsOpenPort(t *testing.T) {
	f := startOnOne(t, appPort)
	f.listenAs(alice, "gw1", fmt.Sprint(":", appPort))
	f.listenAs(alice, "gw2", fmt.Sprint("127.0.0.1:", appPort)) // which no client reaches
	had, want := f.gateway("gw1").Buckets, fmt.Sprint("gw2: it has no server on the open port ", appPort)
	if drain := f.Relay("drain", "gw1", "--within", "2s"); drain.Code != 1 || !strings.Contains(drain.Stderr, want) || f.gateway("gw1").Buckets != had {
		t.Errorf("the drain: %+v", drain)
	}
}
