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

// beginExit returns once the worker has been in Close for long enough to exit, if it were going to. It must not have.
func (w *world) beginExit(l leaver) (exited <-chan error) {
	done := make(chan error, 1)
	go func() { done <- l.exit() }()
	select {
	case err := <-done:
		w.t.Fatalf("the worker has exited with connections that have no home: %v", err)
	case <-time.After(2 * time.Second):
	}
	return done
}

func TestAWorkerWaitsForItsSuccessor(t *testing.T) {
	t.Parallel()
	fleet := labtest.Start(t, lab.Options{Gateways: 1, Fronts: 1, Workers: 1, Buckets: 16, EchoOnly: true})
	s := (&world{Fleet: fleet, t: t}).supervise()
	t.Log("restarting the agent")
	s.outlastsARestart()
	t.Log("breaking the links of a worker that lives")
	s.outlastsALostLink()
	t.Log("leaving a connection that cannot move")
	s.waitsForNothingUnmovable()
}

// order returns when the input of a new client has been acknowledged.
func (w *world) order(input string) { w.orderAt(w.MustStatus().VIP4, input) }

func (w *world) orderAt(vip netip.Addr, input string) {
	c := client{tcp: crowd.Dial(w.t, w.Fleet, netip.AddrPortFrom(vip, transports[0].port))}
	w.t.Cleanup(func() { _ = c.tcp.Close() })
	_, err := io.WriteString(c.tcp, input)
	w.check(errors.Join(err, c.awaitAcknowledgement(), c.tcp.CloseWrite()))
}

// A health check can go to no other worker, so it must not hold up the exit.
func (w *world) waitsForNothingUnmovable() {
	old := w.startLeaver("at once")
	w.order("buy")
	var local net.Conn
	w.check(w.Enter("gw1", func() (err error) {
		local, err = net.Dial("tcp", fmt.Sprint("127.0.0.1:", transports[0].port))
		return err
	}))
	defer local.Close()
	_, err := io.WriteString(local, "health")
	exited, heard := w.beginExit(old), make(chan string, 2)
	defer w.serveOrders("gw1", heard).Close()
	w.hearOnce("beside a health check", heard, map[string]bool{"state, buy": true})
	w.check(errors.Join(err, local.SetReadDeadline(time.Now().Add(patience))))
	if _, err := local.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		w.t.Fatal("it is still open")
	}
	w.check(<-exited)
}

// A link can break while its worker lives, and that worker may yet serve the connection.
func (w *world) outlastsALostLink() {
	old := w.startLeaver("after Close")
	w.order("buy")
	old.says.Scan()
	w.check(old.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(old.Process.Pid, nil, syscall.WUNTRACED, nil) // till then its threads run on
	w.check(err)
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
