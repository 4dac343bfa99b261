//go:build linux

package worker_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/relayhttp"
	"github.com/tidewater/relay/relaytest"
	"github.com/tidewater/relay/relayws"
)

const shortLinger = 100 * time.Millisecond

// outwaitLinger fails if the client's connection ends meanwhile.
func outwaitLinger(t *testing.T, client peer) {
	t.Helper()
	check(t, client.tcp.SetReadDeadline(time.Now().Add(2*time.Second+5*shortLinger)))
	wantError(t, readError(client), os.ErrDeadlineExceeded)
}

func retire(t *testing.T, ln relay.Listener) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	check(t, ln.Retire(ctx))
}

// The application's loop has ended.
func TestAMoveThatFailsLongAfterCloseWaitsForAnotherWorker(t *testing.T) {
	t.Parallel()
	eachPile(t, func(t *testing.T, p pile) {
		f := relaytest.New(t)
		ln := p.over(f.ListenWith(relay.ListenConfig{Linger: shortLinger}))
		client, server := p.connect(t, f, ln)
		h := f.Ask(ln)
		check(t, server.Handoff([]byte("state")))
		closed := beginClose(t, ln)
		client.say(t, "unread")
		time.Sleep(longAfterClose)
		check(t, h.Abort())
		outwaitLinger(t, client)
		notYet(t, closed)

		if server = accept(t, p.over(f.Listen())); string(server.State()) != "state" {
			t.Fatalf("the state is %q", server.State())
		}
		expect(t, server, []byte("unread"))
		check(t, <-closed)
	})
}

func TestInputThatWasNeverAcceptedWaitsForAnotherWorker(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	ln := f.ListenWith(relay.ListenConfig{Linger: shortLinger})
	client := pile{}.greet(t, f.Dial(ln))
	client.say(t, "unread")
	closed := beginClose(t, ln)
	outwaitLinger(t, client)
	notYet(t, closed)
	expect(t, accept(t, f.Listen()), []byte("unread"))
	check(t, <-closed)
}

func TestAClosedListenerPassesOnAConnectionWhoseWriteHasFailed(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	pile{}.greet(t, s.client).say(t, "unread")
	check(t, errors.Join(s.client.SetLinger(0), s.client.Close()))
	eventually(t, "a write to fail", func() bool { return write(s.server, []byte("tick")) != nil })
	s.Count(s.b)
	check(t, s.a.Close())
	retired := background(func() error { return s.a.Retire(t.Context()) })
	<-s.server.Moving()
	check(t, s.server.Handoff(nil))
	retire(t, s.a)
	check(t, <-retired)
	input, err := io.ReadAll(accept(t, s.b))
	if wantError(t, err, unix.ECONNRESET); string(input) != "unread" {
		t.Fatalf("read %q", input)
	}
}

func TestRetireAfterCloseMovesWhatAnAcceptLoopServes(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	serve(echo, s.b)
	s.Count(s.b)
	go echo(s.server)
	check(t, s.a.Close())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	check(t, s.a.Retire(ctx))
	echoes(t, s.client)
}

func TestRetireAfterCloseOffersAgainWhatWasRefused(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	refuse := make(chan error, 1)
	refuse <- errors.New("not this time")
	close(refuse)
	s.b.CheckState(func([]byte) error { return <-refuse })
	serve(echo, s.b)
	s.Count(s.b)
	go echo(s.server)
	check(t, s.a.Close())
	retire(t, s.a)
	echoes(t, s.client)
}

// MaxState keeps a connection where it is served, and here it never would be again.
func TestAClosedListenerPassesOnAStateThatIsOverTheLimit(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{MaxState: 4})
	pile{}.greet(t, s.client).say(t, "unread")
	s.Count(s.b)
	check(t, s.a.Close())
	retired := background(func() error { return s.a.Retire(t.Context()) })
	<-s.server.Moving()
	check(t, s.server.Handoff([]byte("too big")))
	retire(t, s.a)
	check(t, <-retired)
	moved := accept(t, s.b)
	if expect(t, moved, []byte("unread")); string(moved.State()) != "too big" {
		t.Fatalf("the state is %q", moved.State())
	}
}

// Before Close it would come out of Accept again.
func TestWhatRetireCannotMoveAfterCloseIsStillServed(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "L7c")
	s := newScene(t, relay.ListenConfig{})
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	s.b.CheckState(func([]byte) error {
		giveUp()
		return errors.New("never")
	})
	s.Count(s.b)
	go echo(s.server)
	check(t, s.a.Close())
	wantError(t, s.a.Retire(ctx), context.Canceled)
	check(t, errors.Join(write(s.client, []byte("x")), s.client.SetReadDeadline(time.Now().Add(time.Second))))
	if err := readError(s.client); err != nil {
		bug.Errorf("the client got no answer: %v", err)
		serve(echo, s.a) // the way out that the README gives
		check(t, errors.Join(s.b.Close(), s.client.SetReadDeadline(inAMinute())))
		expect(t, s.client, []byte("x"))
	}
}

// A server may take the call for its start, and close a channel.
func TestNetHTTPAsksForOneBaseContext(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	ln := f.Listen()
	var calls atomic.Int32
	server := &http.Server{Handler: http.NotFoundHandler(), BaseContext: func(net.Listener) context.Context {
		calls.Add(1)
		return t.Context()
	}}
	defer server.Close()
	served := background(func() error { return relayhttp.Serve(server, ln) })
	client := f.Dial(ln)
	check(t, ln.Close())
	wantError(t, <-served, http.ErrServerClosed)
	pile{}.greet(t, client).say(t, "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n")
	expect(t, client, []byte("HTTP/1.1 404"))
	if check(t, client.Close()); calls.Load() != 1 {
		t.Fatalf("%d calls", calls.Load())
	}
}

func TestNetHTTPServesWhatComesBackAfterItsListenerIsClosed(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	upgrader := &relayws.Upgrader{}
	a, b := upgrader.Listener(f.Listen()), f.Listen()
	refused := make(chan struct{}, 1)
	b.CheckState(func([]byte) error {
		select {
		case refused <- struct{}{}:
		default:
		}
		return errors.New("never")
	})
	f.Count(b)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header()["Date"] = nil })}
	served := background(func() error { return relayhttp.Serve(server, a) })
	client := pile{}.greet(t, f.Dial(a))
	ask := func() {
		client.say(t, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
		expect(t, client, []byte("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"))
	}
	ask()
	check(t, a.Close())
	wantError(t, <-served, http.ErrServerClosed)
	go func() { _ = a.Retire(t.Context()) }()
	select {
	case <-refused:
	case <-time.After(20 * time.Second):
		t.Fatal("Retire offered nothing")
	}
	ask()
	check(t, server.Shutdown(t.Context()))
}

// exitInAMove is Go's usual graceful stop, begun just as its one connection is asked to move.
func exitInAMove() {
	ln, err := relay.Listen("tcp", "127.0.0.1:0")
	for err == nil {
		var c relay.Conn
		if c, err = ln.AcceptConn(); err == nil {
			fmt.Fprint(c, "hello")
			<-c.Moving()
			err = errors.Join(c.Handoff(nil), ln.Close())
		}
	}
	if !errors.Is(err, net.ErrClosed) {
		log.Fatal(err)
	}
	os.Exit(0)
}

func TestAnExitWithNoRetireLosesNoMoveThatIsUndecided(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_EXIT=1")
	worker := f.Start(cmd)
	client := pile{}.greet(t, f.Dial(worker))
	expect(t, client, []byte("hello"))
	client.say(t, "unread")
	h := f.Ask(worker)
	exited := background(worker.Wait)
	time.Sleep(longAfterClose)
	notYet(t, exited)
	h.Withdraw()
	check(t, client.SetReadDeadline(time.Now().Add(shortLinger)))
	if err := readError(client); errors.Is(err, unix.ECONNRESET) {
		t.Fatalf("nobody read the client's input: %v", err)
	}
	expect(t, accept(t, f.Listen()), []byte("unread"))
	check(t, <-exited)
}
