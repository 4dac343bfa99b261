package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay/fanout/lobby"
	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/daemon/monitor"
	"github.com/tidewater/relay/server/lab/machine"
)

const storeReportPort = 2381

func (f fleet) daemonOf(node string) machine.Process {
	processes := f.MustStatus().Node(node).Processes
	return processes[slices.IndexFunc(processes, func(p machine.Process) bool { return slices.Contains(words("agent front store"), p.Role) })]
}

// crowd has a stranger open connections to a door, and say nothing.
func (f fleet) crowd(door netip.AddrPort, count int) (leave func()) {
	var conns []net.Conn
	check(f.t, f.Enter("client1", func() error {
		for range count {
			conn, err := net.DialTimeout("tcp", door.String(), time.Minute)
			if err != nil {
				return err
			}
			conns = append(conns, conn)
		}
		return nil
	}))
	return func() {
		for _, conn := range conns {
			conn.Close()
		}
	}
}

func TestSilentStrangersKeepNoMemberOutAndTakeFewDescriptors(t *testing.T) {
	f := start(t, 2)
	for _, name := range words("gw1 front1 store1") {
		n := f.MustStatus().Node(name)
		all, pid := doors(n), f.daemonOf(name).PID
		if name == "store1" {
			all = append(all, netip.AddrPortFrom(n.Addrs[0], storeReportPort))
		}
		for _, door := range all {
			leave := f.crowd(door, 2*lobby.Seats)
			check(t, f.knock(door, must(pki.Load(f.certDir(name))).Client())) // it is accepted after all of them
			if open := len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)))); open > lobby.Seats*3/2 {
				t.Errorf("with strangers at %v, %s has %d descriptors open", door, name, open)
			}
			leave()
		}
	}

	// Waiting for these to time out, 32 at a time, would take 150 s.
	health := netip.AddrPortFrom(f.gateway("gw2").Addr, monitor.AgentPort)
	defer f.crowd(health, 1000)()
	conn := must(f.DialFrom(t.Context(), "gw1", health.String()))
	defer conn.Close()
	check(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	must(io.WriteString(conn, "GET /healthz HTTP/1.0\r\n\r\n"))
	if line, err := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, "200 OK") {
		t.Errorf("a health check behind strangers got %q, %v", line, err)
	}
}

func TestAStoreKeepsItsSockets(t *testing.T) {
	f := start(t, 1)
	node, n := filepath.Join(f.Dir(), "nodes/store1"), f.MustStatus().Node("store1")
	answers := func() bool { return f.knock(doors(n)[0], must(pki.Load(f.certDir("gw1"))).Client()) == nil }

	second := f.Command("store1", filepath.Join(f.Options().BinDir, "relay"), "store", "--config", os.DevNull, "--name", "store1",
		"--addr", n.Addrs[0].String(), "--data-dir", node+"/disk", "--certs", node+"/certs", "--run-dir", node+"/run")
	if out, err := second.CombinedOutput(); err == nil || !strings.Contains(string(out), "already running") || !answers() {
		t.Errorf("a second member of the same name must be refused, and spare the first: %v: %s", err, out)
	}

	check(t, os.RemoveAll(node+"/run/store-store1"))
	eventually(t, "the store made its sockets again", func() bool { return f.Relay("status").Code == 0 })
}

func TestAnAgentKeepsItsSocket(t *testing.T) {
	f := start(t, 1)
	socket := must(f.AgentSocket("gw1"))
	check(t, os.Remove(socket))
	eventually(t, "the agent listened again", func() bool {
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	})
	f.MustRelay("lab", "fault", "restart-workers", "gw1")
	eventually(t, "a new worker reached it", func() bool { return f.gateway("gw1").Listeners > 0 })
}
