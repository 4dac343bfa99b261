package endings

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A leaver is a worker on gw1 that runs closeAndExit.
type leaver struct {
	*exec.Cmd
	leave io.Closer
	says  *bufio.Scanner
}

func (w *world) startLeaver(when string) leaver {
	socket, err := w.AgentSocket("gw1")
	w.check(err)
	self, err := os.Executable()
	w.check(err)
	cmd := w.Command("gw1", "env", "RELAY_AGENT="+socket, "RELAY_TEST_EXIT="+when, self, "-test.run=^TestAWorkerThatClosesItsListenerAndExitsLosesNoInput$")
	leave, err := cmd.StdinPipe()
	w.check(err)
	out, err := cmd.StdoutPipe()
	w.check(err)
	w.check(cmd.Start())
	w.t.Cleanup(func() { _ = cmd.Process.Kill() })
	l := leaver{cmd, leave, bufio.NewScanner(out)}
	l.says.Scan()
	return l
}

func (l leaver) exit() error { return errors.Join(l.leave.Close(), l.Wait()) }

func TestWhatTheAgentKeeps(t *testing.T) {
	t.Parallel()
	fleet := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true})
	s := (&world{Fleet: fleet, t: t}).supervise()
	t.Log("restarting the agent")
	s.outlastsARestart()
	t.Log("breaking the links of a worker that lives")
	s.speaksForNoLivingWorker()
	t.Log("leaving a connection that cannot move")
	s.keepsNothingUnmovable()
}

// order returns when the input of a new client has been acknowledged.
func (w *world) order(input string) { w.orderAt(w.MustStatus().VIP4, input) }

func (w *world) orderAt(vip netip.Addr, input string) {
	c := client{tcp: crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(vip, transports[0].port))}
	w.t.Cleanup(func() { _ = c.tcp.Close() })
	_, err := io.WriteString(c.tcp, input)
	w.check(errors.Join(err, c.awaitAcknowledgement(), c.tcp.CloseWrite()))
}

// A health check can go to no other worker, so it would wait for as long as the agent ran.
func (w *world) keepsNothingUnmovable() {
	old := w.startLeaver("at once")
	w.order("buy")
	var local net.Conn
	w.check(w.Enter("gw1", func() (err error) {
		local, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", transports[0].port))
		return err
	}))
	defer local.Close()
	_, err := io.WriteString(local, "health")
	w.check(errors.Join(err, old.exit(), local.SetReadDeadline(time.Now().Add(patience))))
	if _, err := local.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatal("it is still open")
	}
}

// A link can break while its worker lives, and that worker may yet serve what it has copied.
func (w *world) speaksForNoLivingWorker() {
	old := w.startLeaver("after Close")
	w.order("buy")
	old.says.Scan()
	w.check(old.Process.Signal(syscall.SIGSTOP))
	w.dropLinksOf(old.Process.Pid, "gw1")

	next, taken := w.listen("gw1", transports[0]), make(chan relay.Conn, 1)
	defer next.Close()
	go func() { c, _ := next.AcceptConn(); taken <- c }()
	select {
	case <-taken:
		w.t.Fatal("two workers have it")
	case <-time.After(3 * time.Second):
	}
	w.check(old.Process.Signal(syscall.SIGCONT))
	select {
	case c := <-taken:
		w.check(errors.Join(c.Close(), old.exit(), next.Retire(w.t.Context())))
	case <-time.After(patience):
		w.t.Fatal("its worker did not pass it on")
	}
}
