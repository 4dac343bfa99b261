//go:build linux

package worker_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/brake"
	wl "github.com/tidewater/relay/internal/workerlink"
)

// A script plays an agent message by message, to do what relaytest's never would.
type script struct {
	t      *testing.T
	socket *net.UnixListener
	dialed chan *net.UnixConn
	link   *wl.Link
	ln     relay.Listener
}

func newScript(t *testing.T) *script {
	dir, err := os.MkdirTemp("", "relay")
	check(t, err)
	config := alone(t)
	config.Agent = filepath.Join(dir, "agent")
	s := &script{t: t, ln: listen(t, config, "127.0.0.1:0")}
	s.socket, err = net.ListenUnix("unix", &net.UnixAddr{Name: config.Agent})
	check(t, err)
	s.dialed = make(chan *net.UnixConn, 16)
	go s.acceptLinks()
	t.Cleanup(func() {
		_ = errors.Join(s.socket.Close(), s.link.Close(), os.RemoveAll(dir))
		for c := range s.dialed {
			_ = c.Close()
		}
	})
	return s
}

func (s *script) acceptLinks() {
	defer close(s.dialed)
	for c, err := s.socket.AcceptUnix(); err == nil; c, err = s.socket.AcceptUnix() {
		s.dialed <- c
	}
}

// relink drops the link, if any, and reads the next one's Hello.
func (s *script) relink() *wl.Hello {
	if s.link != nil {
		check(s.t, s.link.Close())
	}
	s.link = wl.New(<-s.dialed)
	hello := s.next().GetHello()
	if hello.GetVersion() != wl.Version || hello.GetCapacity() == 0 ||
		int(hello.GetPort()) != s.ln.Addr().(*net.TCPAddr).Port {
		s.t.Fatalf("the link began with %v", hello)
	}
	return hello
}

// catchUp returns once the worker has acted on all that was sent to it.
func (s *script) catchUp() {
	s.send("yield{handoff:99 socket:0}")
	s.expect(`declined{handoff:99 reason:"the worker does not hold this socket"}`)
}

func (s *script) parse(format string, args ...any) *wl.Message {
	m := new(wl.Message)
	check(s.t, prototext.Unmarshal(fmt.Appendf(nil, format, args...), m))
	return m
}

func (s *script) send(format string, args ...any) {
	check(s.t, s.link.Send(s.parse(format, args...), wl.NoFD))
}

func (s *script) next() *wl.Message {
	m, fd, err := s.link.Receive()
	check(s.t, err)
	if fd != wl.NoFD {
		check(s.t, unix.Close(fd))
	}
	if m.GetDial() != nil && m.GetDial().GetSocket() == 0 { // a probe, which only a slow run sees
		return s.next()
	}
	return m
}

func (s *script) expect(format string, args ...any) {
	s.t.Helper()
	if got, want := s.next(), s.parse(format, args...); !proto.Equal(got, want) {
		s.t.Fatalf("got %v, want %v", got, want)
	}
}

func (s *script) expectOpened(id uint64, client net.Conn, epoch int) {
	s.t.Helper()
	s.expect("opened{socket:%d client:%q service:%q epoch:%d}", id, client.LocalAddr(), client.RemoteAddr(), epoch)
}

// open accepts the first client and the first link.
func (s *script) open() (client net.Conn, server relay.Conn, id uint64) {
	client, server = dial(s.t, s.ln.Addr().String()), accept(s.t, s.ln)
	s.relink()
	for range 2 { // Opened and Ready, in either order
		id = max(id, s.next().GetOpened().GetSocket())
	}
	return client, server, id
}

// offer sends an Adopt for a new connection, as socket 77 in handoff 1.
func (s *script) offer() (client net.Conn) {
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	check(s.t, err)
	defer plain.Close()
	client = dial(s.t, plain.Addr().String())
	server, err := plain.Accept()
	check(s.t, err)
	defer server.Close()
	adopt := s.parse(`adopt{handoff:1 socket:77 client:%q service:%q ticket:"t" cargo{resumed:true unflushed:"hi"}}`,
		client.LocalAddr(), client.RemoteAddr())
	control(s.t, server, func(fd int) error { return s.link.Send(adopt, fd) })
	return client
}

func TestLosingTheAgentWithdrawsAYield(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	defer server.Close()
	s.send("yield{handoff:1 socket:%d}", id)
	s.send("yield{handoff:1 socket:0}")
	s.next() // the second is declined, so the first has arrived
	s.relink()
	s.expectOpened(id, client, 0)
	s.expect("ready{}")
	converse(t, client, server)
}

func TestABrakeDoesNotOutliveItsAgent(t *testing.T) {
	for limit, want := range map[uint64]uint64{brake.Near(1e6): math.MaxUint64, 1e6: 1e6} {
		s := newScript(t)
		_, server, id := s.open()
		s.send("resume{socket:%d epoch:1}", id) // as after a move
		s.catchUp()
		control(t, server, func(fd int) error { return unix.SetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit) })
		s.relink()
		control(t, server, func(fd int) error {
			got, err := unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE)
			if got != want {
				t.Errorf("a limit of %d bytes a second is now %d, want %d", limit, got, want)
			}
			return err
		})
		check(t, server.Close())
	}
}

func TestASuspendedSocketWaitsForItsOwnVerdict(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	s.send("yield{handoff:5 socket:%d}", id)
	<-server.Moving()
	check(t, server.Handoff([]byte("s")))
	s.expect(`yielded{handoff:5 socket:%d cargo{state:"s" resumed:true untouched:true}}`, id)

	accepted := background(func() (err error) {
		server, err = s.ln.AcceptConn()
		return err
	})
	s.relink()
	s.expectOpened(id, client, 0)
	s.expect("suspended{handoff:5 socket:%d}", id)
	s.expect("ready{}")
	s.send("resume{handoff:4 socket:%d}", id)
	s.send("release{handoff:4 socket:%d}", id)
	s.send("yield{handoff:6 socket:%d}", id)
	s.expect(`declined{handoff:6 socket:%d reason:"the socket is part of another handoff"}`, id)
	notYet(t, accepted)

	s.send("resume{handoff:5 socket:%d epoch:3}", id)
	s.send("resume{handoff:5 socket:%d epoch:3}", id)
	check(t, <-accepted)
	converse(t, client, server)
	s.relink()
	s.expectOpened(id, client, 3)
	s.expect("ready{}")
	check(t, errors.Join(server.Close(), client.Close()))
	s.expect("closed{socket:%d}", id)
}

func TestAnAdoptedSocketIsSilentAndKeepsItsTicket(t *testing.T) {
	s := newScript(t)
	serve(echo, s.ln)
	s.relink()
	s.expect("ready{}")
	client := s.offer()
	s.expect("adopted{handoff:1 socket:77}")
	closed := background(s.ln.Close)
	s.expect("retire{}")

	s.relink()
	s.expectOpened(77, client, 0)
	s.expect(`suspended{handoff:1 socket:77 ticket:"t"}`)
	s.expect("ready{}")
	s.expect("retire{}")
	s.send("release{handoff:1 socket:77}")
	wantError(t, readError(client), io.EOF) // and not the unflushed bytes
	check(t, <-closed)
	_, _, err := s.link.Receive()
	wantError(t, err, io.EOF) // and not a Closed
}

func TestAnAdoptCanBeCalledOffDuringItsCheck(t *testing.T) {
	for name, callOff := range map[string]func(*script){
		"by Release":     func(s *script) { s.send("release{handoff:1 socket:77}") },
		"by a lost link": func(s *script) { s.relink(); s.expect("ready{}") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			checking := make(chan struct{})
			s.ln.CheckState(func([]byte) error { checking <- struct{}{}; <-checking; return nil })
			serve(echo, s.ln)
			s.relink()
			s.expect("ready{}")
			client := s.offer()
			<-checking
			callOff(s)
			wantError(t, readError(client), io.EOF)
			close(checking)
			s.expect(`declined{handoff:1 socket:77 reason:"the move was called off while its state was being checked"}`)
			check(t, s.ln.Close())
			s.expect("retire{}")
		})
	}
}

func TestAConfusedAgentCostsNoConnection(t *testing.T) {
	s := newScript(t)
	client, server, id := s.open()
	defer server.Close()
	for _, message := range []string{`rejected{reason:"no"}`, "ready{}"} {
		s.send("%s", message)
		_, _, err := s.link.Receive()
		wantError(t, err, io.EOF)
		s.relink()
		s.expectOpened(id, client, 0)
		s.expect("ready{}")
		converse(t, client, server)
	}
}
