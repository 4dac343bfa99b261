//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/relaytest"
)

func download() []byte {
	p := make([]byte, 7<<20)
	for i := range p {
		p[i] = byte(i % 251)
	}
	return p
}

// leave is a worker with one client. It takes each step when its input says so, and then exits.
func leave(how string) {
	must := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	var config relay.ListenConfig
	if how == "unaccepted" {
		config.Linger = shortLinger // the longest timer that a listener has
	}
	ln, err := config.Listen("tcp", "127.0.0.1:0")
	must(err)
	c, err := ln.AcceptConn()
	must(err)
	must(readError(os.Stdin))
	switch how {
	case "state":
		p := make([]byte, 2)
		_, err := io.ReadFull(c, p)
		c.Unread(p[1:])
		must(errors.Join(err, ln.Close(), c.Handoff(p[:1])))
	case "backlog":
		c.Park(func() {})
		must(errors.Join(ln.Close(), write(c, download()), c.Handoff(nil))) // Close would wait for an earlier Write
	case "closed backlog", "open backlog", "late backlog", "late backlog, closed again", "listener open":
		_, err := io.ReadFull(c, make([]byte, 3))
		must(err)
		c.Park(func() {})
		send := func() error { return write(c, download()) }
		for _, step := range map[string][]func() error{
			"closed backlog": {send, c.Close, ln.Close},
			"open backlog":   {send, ln.Close},
			"late backlog":   {ln.Close, send, c.Close},
			"listener open":  {send, c.Close},

			"late backlog, closed again": {ln.Close, send, c.Close, func() error { _ = ln.Close(); return nil }},
		}[how] {
			must(step())
		}
	case "unaccepted":
		_ = ln.Close()
	}
	os.Exit(0)
}

func startLeaver(t *testing.T, how string) (f *relaytest.Fleet, worker *relaytest.Process, client peer, step func()) {
	t.Parallel()
	f = relaytest.New(t)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_LEAVE="+how)
	steps, err := cmd.StdinPipe()
	check(t, err)
	worker = f.Start(cmd)
	client = pile{}.greet(t, f.Dial(worker))
	client.say(t, "abc")
	return f, worker, client, func() { check(t, write(steps, []byte{0})) }
}

// acceptAtNext fails where Accept would wait for ever.
func acceptAtNext(t *testing.T, f *relaytest.Fleet) relay.Conn {
	next := f.Listen()
	defer time.AfterFunc(20*time.Second, func() { _ = next.Close() }).Stop()
	return accept(t, next)
}

func TestWhatAWorkerLeavesAtItsExitGoesToTheNext(t *testing.T) {
	f, worker, client, step := startLeaver(t, "state")
	step()
	exited := background(worker.Wait)
	time.Sleep(2 * time.Second)
	notYet(t, exited)
	server := acceptAtNext(t, f)
	check(t, <-exited)
	if expect(t, server, []byte("bc")); string(server.State()) != "a" || !server.Resumed() {
		t.Fatalf("the state is %q", server.State())
	}
	converse(t, client, server)
}

// The worker goes on sending it while it waits for the next.
func TestABacklogThatAWorkerLeavesIsSentOnce(t *testing.T) {
	f, worker, client, step := startLeaver(t, "backlog")
	step()
	want := download()
	expect(t, client, want[:2<<20])
	server := acceptAtNext(t, f)
	check(t, worker.Wait())
	expect(t, server, []byte("abc"))
	check(t, server.Close())
	rest, err := io.ReadAll(client)
	if !bytes.Equal(want[2<<20:], rest) || err != nil {
		t.Fatalf("the rest has %d bytes, and ends with %v", len(rest), err)
	}
}

// Only the worker has the socket, and only the next agent knows whether it has moved.
func TestAnExitWithNoAgentLosesNoMoveThatIsUndecided(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "relay")
	check(t, err)
	defer os.RemoveAll(dir)
	agent, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(dir, "agent")})
	check(t, err)
	worker := exec.Command(os.Args[0])
	worker.Env = append(worker.Environ(), "RELAY_TEST_EXIT=1", "RELAY_AGENT="+agent.Addr().String())
	check(t, worker.Start())
	defer worker.Process.Kill() //nolint:errcheck // it should have exited
	c, err := agent.AcceptUnix()
	check(t, errors.Join(err, agent.Close()))
	s := &script{t: t, link: wl.New(c)}
	client := pile{}.greet(t, dial(t, fmt.Sprint("127.0.0.1:", s.next().GetHello().GetPort())).(*net.TCPConn))
	expect(t, client, []byte("hello"))
	client.say(t, "unread")
	id := max(s.next().GetOpened().GetSocket(), s.next().GetOpened().GetSocket())
	s.send("yield{handoff:1 socket:%d}", id)
	s.next()
	check(t, s.link.Close())
	exited := background(worker.Wait)
	time.Sleep(longAfterClose)
	notYet(t, exited)

	agent, err = net.ListenUnix("unix", agent.Addr().(*net.UnixAddr))
	check(t, err)
	c, err = agent.AcceptUnix()
	check(t, errors.Join(err, agent.Close()))
	s.link = wl.New(c)
	defer s.link.Close()
	s.next()
	s.next()
	m, fd, err := s.link.Receive()
	if check(t, err); m.GetSuspended().GetSocket() != id {
		t.Fatalf("got %v", m)
	}
	socket := os.NewFile(uintptr(fd), "tcp")
	defer socket.Close()
	s.send("release{handoff:1 socket:%d}", id)
	check(t, <-exited)
	expect(t, socket, []byte("unread"))
}

// A lineWriter passes on the lines of a log that there is room for.
type lineWriter chan string

func (w lineWriter) Write(p []byte) (int, error) {
	select {
	case w <- string(p):
	default:
	}
	return len(p), nil
}

func TestCloseSaysWhomItIsWaitingFor(t *testing.T) {
	t.Parallel()
	eachPile(t, func(t *testing.T, p pile) {
		f, logged := relaytest.New(t), make(lineWriter, 1)
		log := slog.New(slog.NewTextHandler(logged, &slog.HandlerOptions{Level: slog.LevelError}))
		ln := p.over(f.ListenWith(relay.ListenConfig{Logger: log, Linger: shortLinger}))
		p.connect(t, f, ln) // from now on the layers do handshakes
		p.greet(t, f.Dial(ln)).say(t, "unread")
		closed := background(ln.Close)
		wantReason(t, errors.New(<-logged), "an exit will lose it")
		notYet(t, closed)
		expect(t, accept(t, ln), []byte("unread"))
		check(t, <-closed)
		_, err := ln.Accept()
		wantError(t, err, net.ErrClosed)
	})
}

func TestNewsOfTheAgentDuringCloseLeavesNoClientQueuedForEver(t *testing.T) {
	t.Parallel()
	ln := listen(t, alone(t), "127.0.0.1:0")
	ln.(worker.Starter).Start()
	client := dial(t, ln.Addr().String())
	eventually(t, "the client to be queued", func() bool { return worker.Held(ln) == 1 && worker.Suspended(ln) == 0 })
	check(t, errors.Join(worker.CloseAsNewsComes(ln), client.Close()))
	eventually(t, "its socket to be closed", func() bool { return worker.Held(ln) == 0 })
}

func TestNoBoundEndsTheWaitForAVerdict(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{Linger: time.Millisecond})
	h := s.Ask(s.a)
	check(t, s.server.Handoff(nil))
	closed := beginClose(t, s.a)
	time.Sleep(2 * time.Second)
	notYet(t, closed)
	check(t, errors.Join(h.MoveTo(s.b), <-closed))
}

// Nothing would come of waiting, as no other worker could have them.
func TestCloseDoesNotWaitForWhatCannotMove(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	stationary := f.Listen()
	accepted := background(func() error { _, err := stationary.Accept(); return err })
	dial(t, stationary.Addr().String())
	check(t, <-accepted)
	config := alone(t)
	config.Linger = time.Hour
	for _, ln := range []relay.Listener{stationary, listen(t, config, "127.0.0.1:0")} {
		client := pile{}.greet(t, dial(t, ln.Addr().String()).(*net.TCPConn))
		client.say(t, "unread")
		check(t, ln.Close())
		server := accept(t, ln)
		expect(t, server, []byte("unread"))
		check(t, errors.Join(server.Close(), client.Close()))
	}
}

// Its accept loop has ended, the next worker is late, and the program takes no notice of what Close returns.
func TestAnExitAfterCloseResetsNoClientHoweverLateTheNextWorkerIs(t *testing.T) {
	f, process, _, step := startLeaver(t, "unaccepted")
	client := pile{}.greet(t, f.Dial(process))
	client.say(t, "unread")
	step()
	exited := background(process.Wait)
	outwaitLinger(t, client)
	notYet(t, exited)
	expect(t, acceptAtNext(t, f), []byte("unread"))
	check(t, <-exited)
}
