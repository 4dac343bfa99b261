//go:build linux

package relay_test

import (
	"errors"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/internal/testkit"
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
	bug := testkit.KnownBug(t, "W50b")
	f, p := relaytest.New(t), pile{ws: true}
	next := p.over(f.Listen())
	overhear(next)
	f.Count(next)
	cmd := exec.Command(os.Args[0])
	cmd.Env = append(cmd.Environ(), "RELAY_TEST_CLOSE=1")
	input, err := cmd.StdinPipe()
	check(t, err)
	worker := f.Start(cmd)
	client := f.Dial(worker)
	eventually(t, "the handshake to begin", func() bool {
		err := f.Ask(worker).Abort()
		return err != nil && strings.Contains(err.Error(), workerlink.InHandshake)
	})
	// A silent client is lost too, unless the host is so busy that the exit comes a second late.
	pile{}.greet(t, client).say(t, "GET / HTTP/1.1\r\n")
	check(t, errors.Join(input.Close(), worker.Wait(), client.SetDeadline(inAMinute())))
	if err := readError(client); errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) {
		bug.Errorf("the client was given up, with another worker ready: %v", err)
	}
}
