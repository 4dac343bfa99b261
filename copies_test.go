//go:build linux

package relay_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/layer"
	"github.com/tidewater/relay/internal/testkit"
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
	ln, err := relay.Listen("tcp", "127.0.0.1:0")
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
		must(errors.Join(write(c, download()), ln.Close(), c.Handoff(nil), readError(os.Stdin)))
	case "served again":
		must(errors.Join(ln.Close(), c.Handoff([]byte("stale"))))
		must(readError(ln.(interface{ AcceptLate() relay.Conn }).AcceptLate()))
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

// acceptFromKeeper fails where Accept would wait for ever.
func acceptFromKeeper(t *testing.T, f *relaytest.Fleet) relay.Conn {
	next := f.Listen()
	defer time.AfterFunc(20*time.Second, func() { _ = next.Close() }).Stop()
	return accept(t, next)
}

func TestWhatAWorkerLeavesAtItsExitGoesToTheNext(t *testing.T) {
	f, worker, client, step := startLeaver(t, "state")
	step()
	check(t, worker.Wait())
	server := acceptFromKeeper(t, f)
	if expect(t, server, []byte("bc")); string(server.State()) != "a" || !server.Resumed() {
		t.Fatalf("the state is %q", server.State())
	}
	converse(t, client, server)
}

// The worker goes on sending it after the agent has had its copy.
func TestABacklogThatAWorkerLeavesIsSentOnce(t *testing.T) {
	f, worker, client, step := startLeaver(t, "backlog")
	step()
	want := download()
	time.Sleep(200 * time.Millisecond) // if that is too little, the copy is merely fresher
	expect(t, client, want[:2<<20])
	step()
	check(t, worker.Wait())
	server := acceptFromKeeper(t, f)
	expect(t, server, []byte("abc"))
	check(t, server.Close())
	rest, err := io.ReadAll(client)
	// An exit in the very middle of a send may cost a reset, but never a wrong byte or a clean end.
	if !bytes.HasPrefix(want[2<<20:], rest) || err == nil && len(rest) != len(want)-2<<20 {
		t.Fatalf("the rest has %d bytes, and ends with %v", len(rest), err)
	}
}

func TestACopyIsVoidOnceItsWorkerHasServedTheConnection(t *testing.T) {
	_, worker, client, step := startLeaver(t, "served again")
	step()
	check(t, worker.Wait())
	if err := readError(client); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("its state is lost, so it should have ended: %v", err)
	}
}

// Both of the processes that could hold the socket have gone.
func TestAnExitWithNoAgentLosesNoMoveThatIsUndecided(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L8d")
	dir, err := os.MkdirTemp("", "relay")
	check(t, err)
	defer os.RemoveAll(dir)
	agent, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(dir, "agent")})
	check(t, err)
	worker := exec.Command(os.Args[0])
	worker.Env = append(worker.Environ(), "RELAY_TEST_EXIT=1", "RELAY_AGENT="+agent.Addr().String())
	check(t, worker.Start())
	c, err := agent.AcceptUnix()
	check(t, errors.Join(err, agent.Close()))
	s := &script{t: t, link: wl.New(c)}
	client := pile{}.greet(t, dial(t, fmt.Sprint("127.0.0.1:", s.next().GetHello().GetPort())).(*net.TCPConn))
	expect(t, client, []byte("hello"))
	client.say(t, "unread")
	s.send("yield{handoff:1 socket:%d}", max(s.next().GetOpened().GetSocket(), s.next().GetOpened().GetSocket()))
	s.next()
	check(t, errors.Join(s.link.Close(), worker.Wait(), client.SetReadDeadline(time.Now().Add(time.Second))))
	if err := readError(client); errors.Is(err, unix.ECONNRESET) {
		bug.Errorf("nobody read the client's input: %v", err)
	}
}

// The copy is still in a link that nobody reads, so closing our descriptor does not end the socket.
func TestAPausedAgentsCopyDoesNotHoldBackAReset(t *testing.T) {
	t.Parallel()
	dir, err := os.MkdirTemp("", "relay")
	check(t, err)
	defer os.RemoveAll(dir)
	agent, err := net.Listen("unix", filepath.Join(dir, "agent"))
	check(t, err)
	defer agent.Close()
	ln, err := relay.ListenConfig{Agent: agent.Addr().String()}.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	client := pile{}.greet(t, dial(t, ln.Addr().String()).(*net.TCPConn))
	server := accept(t, ln)
	eventually(t, "a link", func() bool { passable, _ := layer.Passable(server); return passable })
	check(t, errors.Join(ln.Close(), server.Handoff(nil)))

	server = ln.(interface{ AcceptLate() relay.Conn }).AcceptLate()
	raw, err := server.(syscall.Conn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) {
		check(t, unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	}))
	check(t, errors.Join(server.Close(), client.SetReadDeadline(time.Now().Add(20*time.Second))))
	wantError(t, readError(client), unix.ECONNRESET)
}

// To withdraw them and send them again would leave a moment in which an exit loses them.
func TestCopiesThatWaitForTheNextAgentAreNotWithdrawn(t *testing.T) {
	t.Parallel()
	agent, lasting, ln := listenWithLastingSocket(t)
	dial(t, ln.Addr().String())
	server, link := accept(t, ln), nextLink(t, agent)
	eventually(t, "a link", func() bool { passable, _ := layer.Passable(server); return passable })
	check(t, errors.Join(ln.Close(), server.Handoff([]byte("state")), agent.Close(), link.Close()))

	copies := nextLink(t, lasting)
	check(t, copies.SetReadDeadline(time.Now().Add(time.Second)))
	_, err := io.ReadAll(copies)
	wantError(t, err, os.ErrDeadlineExceeded)

	// An agent that had read them has gone, though later than its other links.
	check(t, copies.Close())
	nextLink(t, lasting)
	check(t, ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close())
}

// The process may exit as soon as Handoff has returned, and the old copies have been withdrawn.
func TestHandoffWaitsForCopiesThatAreBeingMadeAgain(t *testing.T) {
	t.Parallel()
	_, _, ln := listenWithLastingSocket(t)
	dial(t, ln.Addr().String())
	dial(t, ln.Addr().String())
	slow, server := accept(t, ln), accept(t, ln)
	eventually(t, "a link", func() bool { passable, _ := layer.Passable(server); return passable })
	check(t, ln.Close())

	finish, done := relay.CopyAgainSlowly(slow), make(chan error, 1)
	go func() { done <- server.Handoff(nil) }()
	select {
	case err := <-done:
		finish()
		t.Fatal("it did not wait, and returned", err)
	case <-time.After(200 * time.Millisecond):
	}
	finish()
	check(t, errors.Join(<-done, slow.Close(), ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close()))
}

// Handoff used to return at once when the agent had died, so the worker's exit came before it had noticed.
func TestHandoffMakesCopiesAgainIfTheirAgentHasGone(t *testing.T) {
	t.Parallel()
	_, lasting, ln := listenWithLastingSocket(t)
	dial(t, ln.Addr().String())
	dial(t, ln.Addr().String())
	first, second := accept(t, ln), accept(t, ln)
	eventually(t, "a link", func() bool { passable, _ := layer.Passable(first); return passable })
	check(t, errors.Join(ln.Close(), first.Handoff(nil), nextLink(t, lasting).Close(), second.Handoff(nil)))

	check(t, lasting.SetDeadline(time.Now().Add(5*time.Second)))
	link := wl.New(nextLink(t, lasting))
	defer link.Close()
	for copies := 0; copies < 2; {
		m, fd, err := link.Receive()
		if check(t, err); m.GetCopy() != nil {
			copies++
		}
		check(t, unix.Close(fd))
	}
	for range 2 {
		check(t, ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close())
	}
}

// The package's unit restarts an agent after 250 ms, and the next may crash too.
func TestHandoffMakesCopiesAgainForEachAgentThatGoes(t *testing.T) {
	t.Parallel()
	lasting, ln, servers := closedWithClients(t, 3)
	check(t, servers[0].Handoff(nil))
	for _, server := range servers[1:] {
		check(t, errors.Join(lasting.SetDeadline(time.Now().Add(5*time.Second)), nextLink(t, lasting).Close(), server.Handoff(nil)))
		time.Sleep(250 * time.Millisecond)
	}
	nextLink(t, lasting)
	for range servers {
		check(t, ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close())
	}
}

// They do not all fit in the link, so Handoff is still waiting when the next agent comes, and crashes.
func TestHandoffMakesCopiesAgainIfTheirAgentGoesWhileItWaits(t *testing.T) {
	t.Parallel()
	lasting, ln, servers := closedWithClients(t, 200)
	for _, server := range servers[1:] {
		check(t, server.Handoff(make([]byte, 60_000)))
	}
	check(t, nextLink(t, lasting).Close())
	began, done := time.Now(), make(chan error, 1)
	go func() { done <- servers[0].Handoff(nil) }()
	second := nextLink(t, lasting)
	time.Sleep(250 * time.Millisecond)
	waiting := len(done) == 0
	check(t, second.Close())
	waiting = waiting && time.Since(began) < time.Second
	if check(t, <-done); waiting {
		check(t, lasting.SetDeadline(time.Now().Add(5*time.Second)))
		nextLink(t, lasting)
	}
	for range servers {
		check(t, ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close())
	}
	if !waiting {
		t.Skip("it was no longer waiting: this host is busy, or has a big net.core.wmem_max")
	}
}

func TestAnAgentThatRefusesCopiesIsNotSentAllAtEachHandoff(t *testing.T) {
	t.Parallel()
	lasting, ln, servers := closedWithClients(t, 50)
	began, links := time.Now(), 0
	for _, server := range servers {
		check(t, errors.Join(server.Handoff(nil), lasting.SetDeadline(time.Now().Add(time.Millisecond))))
		if link, err := lasting.Accept(); err == nil {
			links++
			check(t, link.Close())
		}
	}
	if took := time.Since(began); links > 3+int(took/(100*time.Millisecond)) { // the first, the second, and perhaps one of keepLinked's
		t.Errorf("%d links in %v", links, took)
	}
	for range servers {
		check(t, ln.(interface{ AcceptLate() relay.Conn }).AcceptLate().Close())
	}
}

func closedWithClients(t *testing.T, n int) (lasting *net.UnixListener, ln relay.Listener, servers []relay.Conn) {
	_, lasting, ln = listenWithLastingSocket(t)
	for range n {
		dial(t, ln.Addr().String())
		servers = append(servers, accept(t, ln))
	}
	eventually(t, "a link", func() bool { passable, _ := layer.Passable(servers[0]); return passable })
	check(t, ln.Close())
	return lasting, ln, servers
}

// listenWithLastingSocket returns an agent's two sockets, which nobody serves, and a worker of that agent.
func listenWithLastingSocket(t *testing.T) (agent, lasting *net.UnixListener, _ relay.Listener) {
	dir, err := os.MkdirTemp("", "relay")
	check(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	listen := func(name string) *net.UnixListener {
		ln, err := net.ListenUnix("unix", &net.UnixAddr{Name: filepath.Join(dir, name)})
		check(t, errors.Join(err, ln.SetDeadline(inAMinute())))
		t.Cleanup(func() { _ = ln.Close() })
		return ln
	}
	agent, lasting = listen("agent"), listen("agent.copies")
	ln, err := relay.ListenConfig{Agent: agent.Addr().String()}.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	return agent, lasting, ln
}

func nextLink(t *testing.T, ln *net.UnixListener) *net.UnixConn {
	c, err := ln.AcceptUnix()
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}
