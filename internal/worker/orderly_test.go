//go:build linux

package worker_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/relaytest"
)

// An orderlyServer sends each new client a download, in one Write. When its input ends it closes its listener, lets its handlers finish, and exits.
type orderlyServer struct {
	Plain, TLS, WS bool
	ByAccept       bool // it exits once Accept has failed, and not once Close has returned
}

const orderlyFormat = "%t %t %t %t"

// orderlySize is far more than narrowBuffers and the client's take.
const orderlySize = 2 << 20

func narrowBuffers(_, _ string, c syscall.RawConn) error {
	return c.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUF, 64<<10) })
}

// serveAndExit prints its address, and a line when a handler has finished.
func serveAndExit(how string) {
	var o orderlyServer
	_, _ = fmt.Sscanf(how, orderlyFormat, &o.Plain, &o.TLS, &o.WS, &o.ByAccept)
	ln, accept, err := o.listen()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(ln.Addr())
	var handlers sync.WaitGroup
	failed, closed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(failed)
		for c, err := accept(); err == nil; c, err = accept() {
			handlers.Add(1)
			go func() {
				defer handlers.Done()
				sendDownload(c)
				fmt.Println("finished")
			}()
		}
	}()
	go func() {
		defer close(closed)
		_, _ = io.Copy(io.Discard, os.Stdin)
		_ = ln.Close()
	}()
	<-map[bool]chan struct{}{true: failed, false: closed}[o.ByAccept]
	handlers.Wait()
	os.Exit(0)
}

func (o orderlyServer) listen() (net.Listener, func() (net.Conn, error), error) {
	if o.Plain {
		ln, err := (&net.ListenConfig{Control: narrowBuffers}).Listen(context.Background(), "tcp", "127.0.0.1:0")
		return ln, func() (net.Conn, error) { return ln.Accept() }, err
	}
	ln, err := (&relay.ListenConfig{Control: narrowBuffers}).Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	ln = pile{o.TLS, o.WS}.over(ln)
	return ln, func() (net.Conn, error) { return ln.AcceptConn() }, nil
}

func sendDownload(c net.Conn) {
	defer c.Close()
	movable, _ := c.(relay.Conn)
	if movable != nil && movable.Resumed() {
		movable.Stay()
		return
	}
	if err := write(c, download()[:orderlySize]); err != nil {
		log.Fatal(err)
	}
	if movable != nil {
		if _, err := c.Read(nil); errors.Is(err, relay.ErrMoving) {
			_ = movable.Handoff(nil)
		}
	}
}

// An orderlyProcess is a running orderlyServer.
type orderlyProcess struct {
	*exec.Cmd
	addr  *net.TCPAddr
	lines *bufio.Reader
	stop  func() error
}

func (p *orderlyProcess) Addr() net.Addr { return p.addr }

func (o orderlyServer) start(t *testing.T, f *relaytest.Fleet) *orderlyProcess {
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_ORDERLY="+fmt.Sprintf(orderlyFormat, o.Plain, o.TLS, o.WS, o.ByAccept))
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	check(t, errors.Join(inErr, outErr))
	if o.Plain {
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Process.Kill() })
	} else {
		f.Start(cmd)
	}
	p := &orderlyProcess{Cmd: cmd, lines: bufio.NewReader(out), stop: in.Close}
	var err error
	p.addr, err = net.ResolveTCPAddr("tcp", p.line(t))
	check(t, err)
	return p
}

func (p *orderlyProcess) line(t *testing.T) string {
	line, _, err := p.lines.ReadLine()
	check(t, err)
	return string(line)
}

// expectWholeDownload stops p while its client has read only first, and then reads the rest.
func expectWholeDownload(t *testing.T, p *orderlyProcess, client peer, first []byte) {
	check(t, p.stop())
	exited := background(p.Wait)
	select {
	case err := <-exited:
		t.Errorf("it has exited (%v) with the download unsent", err)
		exited = nil
	case <-time.After(300 * time.Millisecond):
	}
	rest, err := io.ReadAll(client)
	got, want := slices.Concat(first, rest), download()[:orderlySize]
	if client.ws {
		want = slices.Concat([]byte("\x82\x7f\x00\x00\x00\x00\x00\x20\x00\x00"), want, []byte("\x88\x02\x03\xe8"))
	}
	if err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the client got %d bytes of %d, and %v", len(got), len(want), err)
	}
	if check(t, client.tcp.Close()); exited != nil {
		check(t, <-exited)
	}
}

// beginDownload returns once the server is in a Write that cannot finish.
func beginDownload(t *testing.T, tcp *net.TCPConn, p pile) (client peer, first []byte) {
	check(t, tcp.SetReadBuffer(128<<10))
	anyone := &tls.Config{InsecureSkipVerify: true} // each process makes its own certificate
	client, first = p.greetWith(t, tcp, anyone), make([]byte, 1)
	_, err := io.ReadFull(client, first)
	check(t, err)
	return client, first
}

// This is what the next test is held to.
func TestAnOrderlyExitOnNetListenLosesNothing(t *testing.T) {
	t.Parallel()
	p := orderlyServer{Plain: true, ByAccept: true}.start(t, nil)
	client, first := beginDownload(t, dial(t, p.addr.String()).(*net.TCPConn), pile{})
	expectWholeDownload(t, p, client, first)
}

func TestAnOrderlyExitLosesNoWriteThatAMoveTookOver(t *testing.T) {
	t.Parallel()
	for _, move := range []string{"aborted", "moved", "moved once closed"} {
		for _, byAccept := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/byAccept=%t", move, byAccept), func(t *testing.T) {
				t.Parallel()
				eachPile(t, func(t *testing.T, layers pile) {
					f, server := relaytest.New(t), orderlyServer{TLS: layers.tls, WS: layers.ws, ByAccept: byAccept}
					p := server.start(t, f)
					client, first := beginDownload(t, f.Dial(p), layers)
					if move != "moved" {
						f.Abort(p)
						p.line(t)
						p.line(t)
					}
					if move != "aborted" {
						source := p
						p = server.start(t, f)
						f.Move(source, p)
						check(t, errors.Join(source.stop(), source.Wait()))
					}
					if move == "moved" {
						p.line(t)
					}
					expectWholeDownload(t, p, client, first)
				})
			})
		}
	}
}

// The usual order is to close the listener first, and then to wait for the handlers.
func TestCloseWaitsForATakenWriteWhoseHandlerHasYetToFinish(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{Linger: time.Millisecond})
	data := s.hoard(t)
	closed, failed := beginClose(t, s.a), background(func() error { _, err := s.a.Accept(); return err })
	notYet(t, closed)
	check(t, s.server.Close()) // which never waits
	notYet(t, closed)
	notYet(t, failed)
	expect(t, s.client, data)
	check(t, <-closed)
	wantError(t, <-failed, net.ErrClosed)
}

func TestCloseWaitsNoLongerThanTheWriteWouldHave(t *testing.T) {
	t.Parallel()
	t.Run("its deadline", func(t *testing.T) {
		s := newScene(t, relay.ListenConfig{})
		s.hoardWithin(t, 500*time.Millisecond)
		check(t, s.a.Close())
	})
	t.Run("the client's reset", func(t *testing.T) {
		s := newScene(t, relay.ListenConfig{})
		s.hoard(t)
		closed := beginClose(t, s.a)
		notYet(t, closed)
		check(t, errors.Join(s.client.SetLinger(0), s.client.Close(), <-closed))
	})
	t.Run("a hub that closes a blocked writer", func(t *testing.T) {
		s := newScene(t, relay.ListenConfig{})
		s.hoard(t)
		written := background(func() error { return write(s.server, []byte("next")) })
		eventually(t, "the Write to wait", func() bool { return worker.IsWriting(s.server) })
		check(t, errors.Join(s.a.Close(), s.server.Close()))
		wantError(t, <-written, net.ErrClosed)
		wantError(t, s.a.Close(), net.ErrClosed)
	})
}

func TestAnOrderlyExitLosesNoParkedBacklog(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"closed backlog", "open backlog", "late backlog, closed again"} {
		t.Run(how, func(t *testing.T) {
			_, process, client, step := startLeaver(t, how)
			check(t, client.tcp.SetReadBuffer(128<<10))
			step()
			want := download()
			expect(t, client, want[:1])
			exited := background(process.Wait)
			notYet(t, exited)
			if got, err := io.ReadAll(client); err != nil || !bytes.Equal(got, want[1:]) {
				t.Fatalf("the client got %d bytes of %d, and %v", len(got)+1, len(want), err)
			}
			check(t, <-exited)
		})
	}
}

// A hub closes its slow clients from the goroutine that serves the others.
func TestAConnsCloseWaitsForNoClientThoughItsListenerIsClosed(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	s.server.Park(func() {})
	sent := random(orderlySize)
	check(t, errors.Join(s.a.Close(), write(s.server, sent)))
	closed := background(s.server.Close)
	eventually(t, "Close to return", func() bool { return len(closed) > 0 })
	check(t, <-closed)
	expect(t, s.client, sent)
}

func TestAParkedBacklogDoesNotKeepCloseForEver(t *testing.T) {
	t.Parallel()
	t.Run("its client takes nothing", func(t *testing.T) {
		s := newScene(t, relay.ListenConfig{Linger: 300 * time.Millisecond}).narrow(t)
		s.server.Park(func() {})
		check(t, errors.Join(write(s.server, random(orderlySize)), s.a.Close()))
	})
	t.Run("its client always lags", func(t *testing.T) {
		s := newScene(t, relay.ListenConfig{}).narrow(t)
		s.server.Park(func() {})
		before := random(orderlySize)
		check(t, write(s.server, before))
		closed := beginClose(t, s.a)
		notYet(t, closed)
		eventually(t, "Close to count the backlog", func() bool { return worker.AwaitsWrites(s.a) })
		check(t, write(s.server, random(orderlySize)))
		expect(t, s.client, before)
		check(t, errors.Join(<-closed, s.client.SetLinger(0), s.client.Close()))
	})
}
