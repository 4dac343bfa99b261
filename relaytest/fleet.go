// Package relaytest moves connections between listeners inside a test, with no
// root and no agent to run, so that code which saves and restores state can be
// tested like any other:
//
//	f := relaytest.New(t)
//	a, b := f.Listen(), f.Listen()
//	go relay.Serve(a, handle)
//	go relay.Serve(b, handle)
//	client := f.Dial(a)
//	f.Move(a, b) // b serves client from here on
//	f.Abort(b)   // a move that fails: client comes out of b's Accept again
//
// The library and the loopback sockets are real. The agent is a fake, which
// passes the descriptor itself where the real one would rebuild the socket.
// relay.Dial may reach any backend that answers promptly, and its legs move too.
package relaytest

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/workerlink"
)

// patience bounds every wait, so that a broken handler fails its test with a reason.
const patience = 20 * time.Second

// An Endpoint names a worker by its address. It is a listener from Listen, any
// layer around one, or a Process.
type Endpoint interface{ Addr() net.Addr }

// A Fleet is a fake agent and its workers. It ends with the test, and closes
// every listener, client and process that it made.
type Fleet struct {
	t       testing.TB
	dir     string
	agent   *net.UnixListener
	running sync.WaitGroup

	mu          sync.Mutex
	changed     sync.Cond
	listeners   map[int]relay.Listener // by port
	workers     []*worker              // in order of arrival
	handoffs    map[uint64]*Handoff    // those without a verdict
	lastHandoff uint64
	accepted    int
	dialed      uint64
	abandoned   []string // clients that were closed instead of moved, and not yet reported
	news        uint64   // counts what workers have said unasked
	ending      bool     // the test is over
	ended       bool     // and the links are closed
}

// New starts a fleet with no workers. On systems other than Linux, where nothing
// can move, it skips the test.
func New(t testing.TB) *Fleet {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("relaytest: connections move only on Linux")
	}
	dir, err := os.MkdirTemp("", "relaytest") // t.TempDir can be too long for a socket's name
	if err != nil {
		t.Fatal(err)
	}
	f := &Fleet{t: t, dir: dir, listeners: map[int]relay.Listener{}, handoffs: map[uint64]*Handoff{}}
	f.changed.L = &f.mu
	f.agent, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: f.Socket()})
	f.must(err)
	f.spawn(f.acceptWorkers)
	t.Cleanup(f.end)
	return f
}

// Socket returns the path of the fake agent's socket, for code that calls
// relay.Listen itself. Each of its listeners needs a port of its own.
func (f *Fleet) Socket() string { return filepath.Join(f.dir, "agent.sock") }

// Listen starts a worker on a loopback port of its own.
func (f *Fleet) Listen() relay.Listener {
	f.t.Helper()
	return f.ListenWith(relay.ListenConfig{})
}

// ListenWith is Listen with options. By default it logs nothing.
func (f *Fleet) ListenWith(config relay.ListenConfig) relay.Listener {
	f.t.Helper()
	config.Agent = f.Socket()
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for {
		ln, err := config.Listen("tcp", "127.0.0.1:0")
		f.must(err)
		if f.listeners[port(ln)] == nil {
			f.listeners[port(ln)] = ln
			return ln
		}
		_ = ln.Close() // the port once named another worker
	}
}

// A Process is a worker that runs as a program of its own, in any language.
type Process struct {
	*exec.Cmd
	port int
}

// Addr returns the loopback address that the program listens on.
func (p *Process) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: p.port} }

// Start runs cmd with RELAY_AGENT set, and waits until it has greeted the
// agent. The program needs one listener, on a port of its own, such as port 0.
func (f *Fleet) Start(cmd *exec.Cmd) *Process {
	f.t.Helper()
	cmd.Env = append(cmd.Environ(), "RELAY_AGENT="+f.Socket())
	if cmd.Stderr == nil {
		cmd.Stderr = os.Stderr
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.must(cmd.Start())
	f.t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	p := &Process{Cmd: cmd}
	seen := len(f.workers)
	f.must(f.await("the program to greet the agent", func() bool {
		for _, w := range f.workers[seen:] {
			if w.ready && f.listeners[w.port] == nil {
				p.port = w.port
			}
		}
		return p.port != 0
	}))
	return p
}

// Dial connects a client to a worker, and returns once it can be moved. Any
// other client of the worker's address can be moved too, once it is accepted.
func (f *Fleet) Dial(to Endpoint) *net.TCPConn {
	f.t.Helper()
	c, err := net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port(to)})
	f.must(err)
	f.t.Cleanup(func() { _ = c.Close() })

	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.worker(to)
	client := c.LocalAddr().String()
	f.must(f.await("the worker to accept the client", func() bool { return w.clients[client] }))
	delete(w.clients, client)
	return c
}

// Accepted returns how many connections clients have made, to all workers.
func (f *Fleet) Accepted() int {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, w := range f.workers {
		if w.ready { // it may serve a client before its report of that has arrived
			f.must(f.catchUp(w))
		}
	}
	return f.accepted
}

// AnnounceDrain tells a worker that a drain is waiting for it: see [relay.Listener].
func (f *Fleet) AnnounceDrain(at Endpoint) {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.worker(at)
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Draining{Draining: &workerlink.Draining{}}}, workerlink.NoFD)
	f.must(f.catchUp(w))
}

// Count returns how many connections a worker holds, closing ones too. A client and its legs are one.
func (f *Fleet) Count(at Endpoint) int {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.worker(at)
	f.must(f.catchUp(w))
	return len(w.sockets)
}

// end takes every socket away, so that no goroutine of the library outlives the test.
func (f *Fleet) end() {
	f.mu.Lock()
	f.ending = true
	f.changed.Broadcast()
	for _, ln := range f.listeners {
		f.spawn(func() { _ = ln.Close() }) // it may wait for the agent
	}
	for _, h := range f.handoffs {
		_ = h.decide(h.target)
	}
	for _, ln := range f.listeners {
		f.releaseAll(ln)
	}
	_ = f.agent.Close()
	for _, w := range f.workers {
		_ = w.link.Close()
	}
	f.ended = true
	f.mu.Unlock()
	f.running.Wait()
	_ = os.RemoveAll(f.dir)
}

// spawn starts a goroutine that end waits for.
func (f *Fleet) spawn(run func()) {
	f.running.Add(1)
	go func() {
		defer f.running.Done()
		run()
	}()
}

// await waits, with mu held, until done reports true.
func (f *Fleet) await(what string, done func() bool) error {
	if f.awaitFor(patience, func() bool { return done() || f.ending }); !done() {
		return errors.New("gave up waiting for " + what)
	}
	return nil
}

func (f *Fleet) awaitFor(limit time.Duration, done func() bool) {
	expired := false
	timer := time.AfterFunc(limit, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		expired = true
		f.changed.Broadcast()
	})
	defer timer.Stop()
	for !done() && !expired {
		f.changed.Wait()
	}
}

func (f *Fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatalf("relaytest: %v", err)
	}
}

func port(e Endpoint) int { return e.Addr().(*net.TCPAddr).Port }
