package python_test

import (
	"bufio"
	"embed"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/relaytest"
)

// Embedded, so that "go test" notices when they change.
//
//go:embed *.py
var sources embed.FS

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func script(t *testing.T) string {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, sources))
	return filepath.Join(dir, "server.py")
}

func start(t *testing.T, f *relaytest.Fleet) *relaytest.Process {
	return f.Start(exec.Command("python3", script(t), "0"))
}

// A client knows what number its next line must get.
type client struct {
	t       *testing.T
	conn    *net.TCPConn
	replies *bufio.Reader
	lines   int
}

func newClient(t *testing.T, c net.Conn) *client {
	check(t, c.SetDeadline(time.Now().Add(2*time.Minute)))
	return &client{t: t, conn: c.(*net.TCPConn), replies: bufio.NewReader(c)}
}

func (c *client) send(text string) {
	c.t.Helper()
	_, err := io.WriteString(c.conn, text)
	check(c.t, err)
}

func (c *client) expect(line string) {
	c.t.Helper()
	c.lines++
	if got, err := c.replies.ReadString('\n'); got != fmt.Sprintln(c.lines, line) {
		c.t.Fatalf("line %d came back as %.40q, %v", c.lines, got, err)
	}
}

// across makes something happen while the server has read half a line from each client.
func across(event func(), clients ...*client) {
	for _, c := range clients {
		c.send("whole\ncut in ")
		c.expect("whole")
	}
	event()
	for _, c := range clients {
		c.send("half\n")
		c.expect("cut in half")
	}
}

func (c *client) expectEnd() {
	c.t.Helper()
	if _, err := c.replies.ReadByte(); !errors.Is(err, io.EOF) {
		c.t.Fatalf("got %v, want the end of the stream", err)
	}
}

func TestConnectionsMoveWithTheirState(t *testing.T) {
	f := relaytest.New(t)
	a, b := start(t, f), start(t, f)
	c := newClient(t, f.Dial(a))
	for range 50 {
		across(func() { f.Move(a, b) }, c)
		across(func() { f.Abort(b) }, c)
		a, b = b, a
	}
	check(t, c.conn.CloseWrite())
	c.expectEnd()
}

func TestRepliesThatTheClientHasNotTakenFollow(t *testing.T) {
	f := relaytest.New(t)
	a, b := start(t, f), start(t, f)
	c := newClient(t, f.Dial(a))
	// Left alone, the kernel may grow this buffer until it holds all the last replies and the FIN, and then nothing is left to move.
	check(t, c.conn.SetReadBuffer(256<<10))
	const lines = 20_000 // more than the sockets can hold
	line := strings.Repeat("x", 1000)
	go func() {
		_, _ = io.WriteString(c.conn, strings.Repeat(line+"\n", lines))
		_ = c.conn.CloseWrite()
	}()
	for i := range lines {
		if i%2000 == 0 {
			time.Sleep(20 * time.Millisecond) // lets the replies pile up
			f.Move(a, b)
			a, b = b, a
		}
		c.expect(line)
	}
	c.expectEnd()
}

func TestCargoCrossesLanguages(t *testing.T) {
	f := relaytest.New(t)
	python, golang := start(t, f), f.Listen()
	c := newClient(t, f.Dial(python))
	across(func() {
		f.Move(python, golang)
		server, err := golang.AcceptConn()
		check(t, err)
		state := server.State()
		if string(state) != "v1 1" {
			t.Fatalf("the state is %q", state)
		}

		check(t, server.Handoff([]byte("v2 1")))
		if err := f.TryMove(golang, python); err == nil || !strings.Contains(err.Error(), "unknown version") {
			t.Fatalf("state from the future: %v", err)
		}
		server, err = golang.AcceptConn()
		check(t, err)
		check(t, server.Handoff(state))
		f.Move(golang, python)
	}, c)
}

func TestAClosingConnectionEndsAtAPythonWorker(t *testing.T) {
	f := relaytest.New(t)
	python, golang := start(t, f), f.Listen()
	c := newClient(t, f.Dial(golang))
	server, err := golang.AcceptConn()
	check(t, err)
	h := f.Ask(golang)
	check(t, errors.Join(server.Close(), h.MoveTo(python)))
	c.expectEnd()
	check(t, c.conn.Close())
	check(t, errors.Join(python.Process.Signal(syscall.SIGTERM), python.Wait()))
}

func TestARestartKeepsConnections(t *testing.T) {
	f := relaytest.New(t)
	old := start(t, f)
	across(func() {
		start(t, f)
		check(t, errors.Join(old.Process.Signal(syscall.SIGTERM), old.Wait()))
	}, newClient(t, f.Dial(old)))
}

// A worker that waited for such an agent would give the link up, and stall its clients with each new one.
func TestAnAgentThatDoesNotReadHoldsUpNoClient(t *testing.T) {
	dir, err := os.MkdirTemp("", "agent") // t.TempDir can be too long for a socket's name
	check(t, err)
	defer os.RemoveAll(dir)
	agent, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: filepath.Join(dir, "agent.sock")})
	check(t, err)
	defer agent.Close()
	cmd := exec.Command("python3", script(t), "0")
	cmd.Env = append(cmd.Environ(), "RELAY_AGENT="+agent.Addr().String())
	check(t, cmd.Start())
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	check(t, agent.SetDeadline(time.Now().Add(time.Minute)))
	conn, err := agent.AcceptUnix()
	check(t, err)
	link := workerlink.New(conn)
	defer link.Close()
	hello, listener, err := link.Receive()
	check(t, err)
	workerlink.CloseDescriptor(listener)

	const clients = 600 // their reports are more than the link can hold
	for range clients {
		conn, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", hello.GetHello().GetPort()))
		check(t, err)
		defer conn.Close()
		c := newClient(t, conn)
		c.send("x\n")
		c.expect("x")
	}
	for opened := 0; opened < clients; {
		m, _, err := link.Receive()
		if err != nil {
			t.Fatalf("after %d reports: %v", opened, err)
		} else if m.GetOpened() != nil {
			opened++
		}
	}
}

func TestAClosingConnectionLastsWhileItsClientTakesBytes(t *testing.T) {
	cmd := exec.Command("python3", "-m", "unittest", "connection_test")
	cmd.Dir = filepath.Dir(script(t))
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
