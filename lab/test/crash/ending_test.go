package crash

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/testkit/sabotage"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// dropLinksOnSignal runs in a clerk. It says so when it has.
func dropLinksOnSignal() {
	asked := make(chan os.Signal, 1)
	signal.Notify(asked, syscall.SIGUSR1)
	for range asked {
		for fd := 3; fd < 256; fd++ {
			peer, _ := unix.Getpeername(fd)
			if _, isLink := peer.(*unix.SockaddrUnix); isLink {
				_ = unix.Shutdown(fd, unix.SHUT_RDWR)
			}
		}
		_, _ = os.Stdout.WriteString("dropped\n")
	}
}

// An office has a clerk on each gateway, and one client at a time.
type office struct {
	*stage
	clerks map[string]*clerk
	said   chan string
	conn   *net.TCPConn
}

func newOffice(t *testing.T, manner string) *office {
	o := &office{stage: newStage(t, 2), clerks: map[string]*clerk{}, said: make(chan string, 100)}
	for _, g := range []string{o.source, o.target} {
		o.employ(g, manner)
	}
	return o
}

func (o *office) employ(gateway, manner string) {
	c := o.hire(gateway, manner)
	o.clerks[gateway] = c
	go func() {
		for line, err := c.stdout.ReadString('\n'); err == nil; line, err = c.stdout.ReadString('\n') {
			o.said <- strings.TrimSpace(line)
		}
	}()
}

// interrupt connects a client, which sends first, and drains until an agent comes to the order's point with it.
func (o *office) interrupt(first, gateway string, order sabotage.Order) *sabotage.Trap {
	o.conn = crowd.Dial(o.t, o.Fleet, netip.AddrPortFrom(o.MustStatus().VIP4, clerkPort))
	if _, err := o.conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		o.Check(err)
	}
	o.send(first)
	order.Port = clerkPort
	trap := o.set(gateway, order)
	if !sprung(trap, o.inBackground(o.startDrain)) {
		o.t.Fatalf("%s was never reached", order.At)
	}
	return trap
}

// send returns when the client has seen text acknowledged.
func (o *office) send(text string) {
	_, err := o.conn.Write([]byte(text))
	o.Check(err)
	o.awaitAcknowledged()
}

func (o *office) awaitAcknowledged() {
	raw, _ := o.conn.SyscallConn()
	o.Eventually("the bytes were acknowledged", func() bool {
		var left int
		_ = raw.Control(func(fd uintptr) { left, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		return left == 0
	})
}

func (o *office) finish() { o.Check(o.conn.CloseWrite()) }
func (o *office) reset()  { o.Check(o.conn.SetLinger(0)); o.Check(o.conn.Close()) }

func (o *office) sendAndEnd(text string, end func(), gateway string) {
	o.send(text)
	end()
	o.Eventually("the connection ended", func() bool { return !o.isConnected(gateway) })
}

func (o *office) expect(want string) {
	o.t.Helper()
	select {
	case got := <-o.said:
		if got != want {
			o.t.Fatalf("a clerk said %q, want %q", got, want)
		}
	case <-time.After(30 * time.Second):
		o.t.Fatalf("no clerk said %q", want)
	}
}

func (o *office) endOnADormantTarget(end func()) {
	o.interrupt("a dormant", o.target, sabotage.Order{At: "after-activate"}).Lift()
	o.sendAndEnd(" socket", end, o.target)
	o.Do("restart-agent", o.target)
	o.expect("a dormant socket")
	o.turn()
}

func (o *office) endOnAFrozenSource(end func()) {
	o.interrupt("a frozen", o.source, sabotage.Order{At: "before-prepare"}).Lift()
	o.clerks[o.source].pause()
	o.Do("restart-agent", o.source)
	o.sendAndEnd(" socket", end, o.source)
	o.clerks[o.source].signal(syscall.SIGCONT)
	o.expect("a frozen socket")
	o.turn()
}

func TestInputSurvivesAResetDuringARecovery(t *testing.T) {
	o := newOffice(t, thorough)

	trap := o.interrupt("a dropped", o.source, sabotage.Order{At: "before-record", Hang: true})
	o.clerks[o.source].signal(syscall.SIGUSR1)
	o.expect("dropped")
	o.sendAndEnd(" link", o.reset, o.source)
	trap.Lift()
	o.expect("a dropped link")
	o.turn()

	o.endOnAFrozenSource(o.reset)
	o.endOnADormantTarget(o.reset)

	// The copy that a commit left behind looks much the same, and must not be read.
	o.interrupt("only", o.source, sabotage.Order{At: "after-commit"}).Lift()
	o.Do("restart-agent", o.source)
	o.turn()
	o.send(" once")
	o.finish()
	o.expect("only once")
}

// Here ss ends the source's copy, as a reset would that had passed the gate just before the hold.
func TestInputIsNotReadTwiceFromACopyThatEndedAfterItsDump(t *testing.T) {
	o := newOffice(t, thorough)
	o.interrupt("only", o.source, sabotage.Order{At: "after-commit"}).Lift()
	if len(o.sockets(o.source, "established")) == 0 {
		t.Fatal("the source has no copy")
	}
	labtest.Run(t, o.Command(o.source, "ss", "-Kt", "state", "established", "sport", "=", fmt.Sprint(":", clerkPort)))
	o.Do("restart-agent", o.source)
	o.turn()
	o.send(" once")
	o.finish()
	o.expect("only once")
}

func TestInputSurvivesAFINDuringARecovery(t *testing.T) {
	o := newOffice(t, curt)
	o.endOnAFrozenSource(o.finish)
	o.endOnADormantTarget(o.finish)
}

func (o *office) isConnected(gateway string) bool {
	return o.sockets(gateway, "established")+o.sockets(gateway, "fin-wait-1")+o.sockets(gateway, "fin-wait-2")+o.sockets(gateway, "closing") != ""
}
