//go:build linux

package worker_test

import (
	"errors"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/relaytest"
)

// closeOnSilence closes a listener while it waits for the first byte of a handshake.
func closeOnSilence(t *testing.T, f *relaytest.Fleet, p pile) *net.TCPConn {
	ln := p.over(f.Listen())
	heard, _ := overhear(ln)
	tcp := f.Dial(ln)
	p.greet(t, f.Dial(ln)).say(t, "x")
	hear(t, heard) // so the first has been accepted too
	check(t, ln.Close())
	return tcp
}

func TestAClosedListenerPassesOnAClientThatHasYetToBeginItsHandshake(t *testing.T) {
	t.Parallel()
	for _, p := range []pile{{tls: true}, {ws: true}, {true, true}} {
		f := relaytest.New(t)
		next := p.over(f.Listen())
		heard, _ := overhear(next)
		f.Count(next)
		tcp := closeOnSilence(t, f, p)
		eventually(t, "the other worker to have it", func() bool { return f.Count(next) > 0 })
		p.greet(t, tcp).say(t, "x")
		hear(t, heard)
	}
}

func TestASilentClientThatNobodyTakesIsStillClosed(t *testing.T) {
	t.Parallel()
	tcp := closeOnSilence(t, relaytest.New(t), pile{tls: true})
	check(t, tcp.SetDeadline(inAMinute()))
	wantError(t, readError(tcp), io.EOF)
}

// A restored socket has received nothing by the kernel's count, and has what was read before its move put back.
func TestAClientWhoseFirstBytesCameWithItsMoveIsNotSilent(t *testing.T) {
	t.Parallel()
	s := newScene(t, relay.ListenConfig{})
	base := s.server.(interface{ Silent() bool })
	if !base.Silent() {
		t.Fatal("it has sent nothing, and is not silent")
	}
	s.server.Unread([]byte("hello"))
	if expect(t, s.server, []byte("hello")); base.Silent() {
		t.Error("it is taken for silent, so a listener's Close would drop it")
	}
}

// exitAfterClose is a worker that closes its listener when its input ends, and does not wait for Accept to fail.
func exitAfterClose() {
	inner, err := relay.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	ln := pile{ws: true}.over(inner)
	go func() { _ = relay.Serve(ln, echo) }()
	_ = readError(os.Stdin)
	_ = ln.Close()
	os.Exit(0)
}

func TestAnExitStraightAfterCloseGivesUpNoHandshake(t *testing.T) {
	t.Parallel()
	const begun = "GET / HTTP/1.1\r\n"
	for name, sent := range map[string]string{"silent": "", "begun": begun} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := relaytest.New(t)
			next := pile{ws: true}.over(f.Listen())
			heard, _ := overhear(next)
			f.Count(next)
			cmd := exec.Command(os.Args[0])
			cmd.Env = append(cmd.Environ(), "RELAY_TEST_CLOSE=1")
			input, err := cmd.StdinPipe()
			check(t, err)
			worker := f.Start(cmd)
			client := pile{}.greet(t, f.Dial(worker))
			eventually(t, "the handshake to begin", func() bool {
				err := f.Ask(worker).Abort()
				return err != nil && strings.Contains(err.Error(), workerlink.InHandshake)
			})
			client.say(t, sent)
			check(t, input.Close())
			exited := background(worker.Wait)
			time.Sleep(3 * time.Second) // for the exit, if nothing holds it up
			client.say(t, strings.TrimPrefix(begun, sent)+"Host: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
				"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n")
			expect(t, client, []byte("HTTP/1.1 101"))
			check(t, <-exited)
			client.ws = true
			client.say(t, "x")
			hear(t, heard)
		})
	}
}

func TestAHandshakeThatNeverEndsHoldsUpCloseOnlyForAWhile(t *testing.T) {
	t.Parallel()
	f := relaytest.New(t)
	ln := pile{ws: true}.over(f.Listen())
	_, served := overhear(ln)
	client := pile{}.greet(t, f.Dial(ln))
	client.say(t, "GET / HTTP/1.1\r\n")
	check(t, errors.Join(ln.Close(), <-served))
	if err := readError(client); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal(err)
	}
}

// The layer hears of that only from its connections.
func TestClosingTheListenerBeneathALayerLosesNoHandshake(t *testing.T) {
	t.Parallel()
	f, p := relaytest.New(t), pile{true, true}
	inner, next := f.Listen(), p.over(f.Listen())
	heard, _ := overhear(next)
	f.Count(next)
	ln := p.over(inner)
	tcp := f.Dial(ln)
	unaccepted := f.Dial(ln)
	accepted := background(func() error { _, err := ln.AcceptConn(); return err })
	p.greet(t, f.Dial(ln))
	check(t, <-accepted)
	p.greet(t, unaccepted).say(t, "x")
	check(t, inner.Close())
	hear(t, heard)
	p.greet(t, tcp).say(t, "x")
	hear(t, heard)
}

// A wrapped connection cannot be given back.
type wrapping struct{ relay.Listener }

func (l wrapping) AcceptConn() (relay.Conn, error) {
	c, err := l.Listener.AcceptConn()
	return struct{ relay.Conn }{c}, err
}

func TestAHandshakeOnAWrappedConnectionIsServedAfterClose(t *testing.T) {
	t.Parallel()
	f, p := relaytest.New(t), pile{tls: true}
	ln := p.over(wrapping{f.Listen()})
	heard, served := overhear(ln)
	tcp := f.Dial(ln)
	p.greet(t, f.Dial(ln)).say(t, "x")
	hear(t, heard) // so the first has been accepted too
	check(t, ln.Close())
	p.greet(t, tcp).say(t, "x")
	hear(t, heard)
	check(t, <-served)
}
