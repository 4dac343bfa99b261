package crash

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// A clerk is a worker that says what it does. It takes one order from each
// client, which is all that the client sends, and prints it. This test binary
// becomes one if clerkVariable is set.
const (
	clerkVariable = "RELAY_TEST_CLERK"
	clerkPort     = 7100
	theOrder      = "one pizza"

	prompt = "prompt" // reads at once
	tardy  = "tardy"  // ends its own stream at once, and reads when its stdin closes
	stuck  = "stuck"  // likewise reads only then, hands off meanwhile, and prints what it has read and how that ended

	// These print what they have read, however the connection ends.
	thorough = "thorough"
	curt     = "curt"     // ends its own stream at once
	meddling = "meddling" // has had its sockets' descriptors, so none is lent in place
)

func TestMain(m *testing.M) {
	if manner := os.Getenv(clerkVariable); manner != "" {
		runClerk(manner)
		return
	}
	m.Run()
}

func runClerk(manner string) {
	ln, err := relay.Listen("tcp", fmt.Sprint(":", clerkPort))
	if err != nil {
		log.Fatal(err)
	}
	stopped, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	context.AfterFunc(stopped, func() { _ = ln.Retire(context.Background()) })
	go dropLinksOnSignal()
	if err := relay.Serve(ln, func(c relay.Conn) { takeOrder(c, manner) }); err != nil {
		log.Fatal(err)
	}
}

func takeOrder(c relay.Conn, manner string) {
	if manner == meddling {
		raw, _ := c.(syscall.Conn).SyscallConn()
		_ = raw.Control(func(uintptr) {})
	}
	if manner == stuck {
		readWhenFree(c)
		return
	} else if manner == tardy {
		_ = c.CloseWrite()
		_, _ = io.Copy(io.Discard, os.Stdin)
	} else if manner == curt {
		_ = c.CloseWrite()
	} else if !c.Resumed() {
		_, _ = c.Write([]byte{'?'})
	}
	switch order, err := io.ReadAll(c); {
	case errors.Is(err, relay.ErrMoving):
		c.Unread(order)
		_ = c.Handoff(nil)
	case err == nil, manner == thorough, manner == curt, manner == meddling:
		fmt.Printf("%s\n", order)
	}
}

type clerk struct {
	*exec.Cmd
	s      *stage
	stdin  io.Closer
	stdout *bufio.Reader
}

// hire starts a clerk, and waits for its link.
func (s *stage) hire(gateway, manner string) *clerk {
	socket, err := s.AgentSocket(gateway)
	s.Check(err)
	self, err := os.Executable()
	s.Check(err)
	c := &clerk{Cmd: s.Command(gateway, "env", "RELAY_AGENT="+socket, clerkVariable+"="+manner, self), s: s}
	// Were it in our process group, the kernel would wake it when our shell exits.
	c.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	c.Stderr = s.t.Output()
	c.stdin, err = c.StdinPipe()
	s.Check(err)
	stdout, err := c.StdoutPipe()
	s.Check(err)
	c.stdout = bufio.NewReader(stdout)

	before := s.Gateway(gateway).Listeners
	s.Check(c.Start())
	s.t.Cleanup(c.kill)
	s.Eventually("the clerk had a link", func() bool { return s.Gateway(gateway).Listeners > before })
	return c
}

func (c *clerk) signal(sig syscall.Signal) { c.s.Check(c.Process.Signal(sig)) }

func (c *clerk) pause() {
	c.signal(syscall.SIGSTOP)
	_, err := syscall.Wait4(c.Process.Pid, nil, syscall.WUNTRACED, nil)
	c.s.Check(err)
}

func (c *clerk) kill() { _, _ = c.Process.Kill(), c.Wait() }

func (c *clerk) expectOrder() {
	c.s.t.Helper()
	if got, err := c.stdout.ReadString('\n'); got != theOrder+"\n" {
		c.s.t.Fatalf("the clerk took %q (%v), want %q", got, err, theOrder)
	}
}

// retire waits for the clerk to end, and returns the orders that it has taken since the last that was expected.
func (c *clerk) retire() string {
	c.signal(syscall.SIGTERM)
	orders, err := io.ReadAll(c.stdout)
	c.s.Check(errors.Join(err, c.Wait()))
	return string(orders)
}

// order sends an order that is not finished yet, once a clerk has the connection.
func (s *stage) order() *net.TCPConn {
	conn := crowd.Dial(s.t, s.Fleet, netip.AddrPortFrom(s.MustStatus().VIP4, clerkPort))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		s.Check(err)
	}
	_, err := conn.Write([]byte(theOrder))
	s.Check(err)
	return conn
}

// sockets lists the clerks' connections on a gateway, with their queues.
func (s *stage) sockets(gateway, state string) string {
	return labtest.Run(s.t, s.Command(gateway, "ss", "-Htn", "state", state, "sport", "=", fmt.Sprint(":", clerkPort))).Stdout
}
