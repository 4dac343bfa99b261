package examples

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
)

// startAltered is startOn for a server to which some lines of Python have been applied. They can call its worker w.
func startAltered(t *testing.T, f *labtest.Fleet, gateway, alteration string) *exec.Cmd {
	socket, err := f.AgentSocket(gateway)
	check(t, err)
	program := "from server import *\nlogging.basicConfig(level=logging.INFO)\nw = Worker(7100, Session)\n" + alteration + "\nw.run()"
	cmd := f.Command(gateway, "env", "RELAY_AGENT="+socket, "PYTHONPATH="+filepath.Join(labtest.Root(), "examples/python"), "python3", "-B", "-c", program)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	log, err := cmd.StderrPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	if line, err := bufio.NewReader(log).ReadString('\n'); !strings.Contains(line, "linked to the agent") {
		t.Fatalf("the server said %q, %v", line, err)
	}
	return cmd
}

// oneClientOnGw1 returns the workers of gw1 and gw2 too.
func oneClientOnGw1(t *testing.T, onSource, onTarget string) (_ *labtest.Fleet, source, target *exec.Cmd, _ *net.TCPConn) {
	f := labtest.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1})
	f.MustRelay("drain", "gw2")
	f.MustRelay("undrain", "gw2")
	source, target = startAltered(t, f, "gw1", onSource), startAltered(t, f, "gw2", onTarget)
	c, err := f.DialFrom(t.Context(), "client1", netip.AddrPortFrom(f.MustStatus().VIP4, 7100).String())
	check(t, err)
	t.Cleanup(func() { c.Close() })
	(&lineClient{t, c, bufio.NewReader(c)}).exchange("one\n", "1 one\n")
	return f, source, target, c.(*net.TCPConn)
}

func TestADrainWaitsForAWorkerThatHasNoBeacon(t *testing.T) {
	f, worker, _, client := oneClientOnGw1(t, "w.beacon.close(); w.name = ''", "")
	check(t, worker.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(worker.Process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
	_, err = io.WriteString(client, "unread\n")
	check(t, err)
	check(t, client.SetLinger(0)) // a reset takes the socket out of the kernel's tables
	check(t, client.Close())
	f.MustRelay("lab", "fault", "kill-agent", "gw1")
	f.MustRelay("lab", "fault", "restart-agent", "gw1")

	r := f.Relay("drain", "gw1", "--within", "15s")
	if name := fmt.Sprint("worker 7100/pid-", worker.Process.Pid); r.Code != 1 || !strings.Contains(r.Stderr, name) {
		t.Fatalf("the drain should fail and name %q; it exited with %d: %s", name, r.Code, r.Stderr)
	}
	check(t, worker.Process.Kill()) // and nobody has waited for it
	f.MustRelay("drain", "gw1")
}

func TestAWorkerThatDiesOfWhatArrivesFailsTheDrain(t *testing.T) {
	f, _, _, _ := oneClientOnGw1(t, "", "w.on_resume = lambda m: sys.exit(1)")
	if r := f.Relay("drain", "gw1"); r.Code != 1 || !strings.Contains(r.Stderr, "exited just after connections had moved to it") {
		t.Fatalf("the drain exited with %d: %s", r.Code, r.Stderr)
	}
}

func TestANewAgentDoesNotVouchForWhatItsWorkerLost(t *testing.T) {
	f, _, worker, _ := oneClientOnGw1(t, "", "import os, signal; w.on_resume = lambda m: os.kill(os.getpid(), signal.SIGSTOP)")
	drained := make(chan labtest.Result, 1)
	go func() { drained <- f.Relay("drain", "gw1") }()
	_, err := syscall.Wait4(worker.Process.Pid, nil, syscall.WUNTRACED, nil)
	check(t, err)
	f.MustRelay("lab", "fault", "kill-agent", "gw2")
	_, _ = worker.Process.Kill(), worker.Wait()
	f.MustRelay("lab", "fault", "restart-agent", "gw2")
	startAltered(t, f, "gw2", "")
	if r := <-drained; r.Code != 1 || !strings.Contains(r.Stderr, "had gone before the new one could look") {
		t.Fatalf("the drain exited with %d: %s", r.Code, r.Stderr)
	}
}
