//go:build linux

package relay_test

import (
	"io"
	"net"
	"testing"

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
