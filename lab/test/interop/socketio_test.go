package interop

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// A session of Socket.IO is many connections, which reach different gateways and must all reach one backend.
func TestSocketIOOnTwoBackendsKeepsItsClientsWhileEachGatewayLosesPower(t *testing.T) {
	fleet := labtest.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Egress: true})
	gateways := []string{"gw1", "gw2", "gw3"}
	startProgram(t, fleet.Command("backbone", "node", "clients/socketio/server.js", "9001", "9002")).line()
	edges := map[string]program{}
	for _, gateway := range gateways {
		edges[gateway] = startEdge(t, fleet, gateway)
	}

	status := fleet.MustStatus()
	argv := []string{"node", "clients/socketio/clients.js", fmt.Sprintf("http://%v:8000", status.VIP4)}
	for _, node := range status.Nodes {
		for _, addr := range node.Addrs {
			if node.Name == "client1" && addr.Is4() {
				argv = append(argv, addr.String())
			}
		}
	}
	clients := startProgram(t, fleet.Command("client1", argv...))
	expectAllAnswered := func() {
		var byBackend map[string]int
		_, _ = fmt.Fprintln(clients.stdin) // if it has ended, so has its output
		if err := json.Unmarshal([]byte(clients.line()), &byBackend); err != nil || len(byBackend) != 2 {
			t.Fatalf("the backends have %v: %v", byBackend, err)
		}
		t.Log("the backends have", byBackend)
	}
	expectAllAnswered()
	for i, gateway := range gateways {
		t.Log(fleet.MustRelay("drain", gateway))
		fleet.MustRelay("lab", "fault", "kill", gateway)
		_ = edges[gateway].Kill() // the lab ends only its own processes
		if expectAllAnswered(); i < len(gateways)-1 {
			fleet.MustRelay("lab", "fault", "restart", gateway)
			startEdge(t, fleet, gateway)
			fleet.MustRelay("undrain", gateway)
		}
	}
}

func startEdge(t *testing.T, fleet *labtest.Fleet, gateway string) program {
	return startEdgeWith(t, fleet, gateway, "--listen", ":8000", "--backend", "198.18.3.1:9001,198.18.3.1:9002",
		"--balance", "source", "--check-http", "/socket.io/socket.io.js")
}

// startEdgeWith returns when the edge has told its supervisor that it serves.
func startEdgeWith(t *testing.T, fleet *labtest.Fleet, gateway string, args ...string) program {
	supervisor, err := net.ListenPacket("unixgram", filepath.Join(t.TempDir(), "n"))
	agent, errAgent := fleet.AgentSocket(gateway)
	if err = errors.Join(err, errAgent); err != nil {
		t.Fatal(err)
	}
	defer supervisor.Close()
	edge := startProgram(t, fleet.Command(gateway, append([]string{"env", "RELAY_AGENT=" + agent, "NOTIFY_SOCKET=" + supervisor.LocalAddr().String(),
		filepath.Join(labtest.BinDir(t), "relay-edge")}, args...)...))
	said := make([]byte, 100)
	_ = supervisor.SetReadDeadline(time.Now().Add(patience))
	if n, _, err := supervisor.ReadFrom(said); string(said[:n]) != "READY=1" {
		t.Fatalf("the edge on %s said %q: %v", gateway, said[:n], err)
	}
	return edge
}

// A program runs until the test ends.
type program struct {
	*os.Process
	t      *testing.T
	stdin  io.Writer
	stdout *os.File
	lines  *bufio.Reader
}

func startProgram(t *testing.T, cmd *exec.Cmd) program {
	stdin, errIn := cmd.StdinPipe()
	stdout, errOut := cmd.StdoutPipe()
	cmd.Stderr = os.Stderr
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Process.Kill(); _ = cmd.Wait() })
	return program{cmd.Process, t, stdin, stdout.(*os.File), bufio.NewReader(stdout)}
}

func (p program) line() string {
	p.t.Helper()
	_ = p.stdout.SetReadDeadline(time.Now().Add(patience))
	line, err := p.lines.ReadString('\n')
	if err != nil {
		p.t.Fatal("a program has not answered:", err)
	}
	return line
}
