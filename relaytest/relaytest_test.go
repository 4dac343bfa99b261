package relaytest_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/tidewater/relay/internal/testkit"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

func TestMain(m *testing.M) { testkit.RunWithoutLeaks(m) }

// count answers each byte with the worker's name and the connection's bytes so far.
func count(name string) func(relay.Conn) {
	return func(c relay.Conn) {
		seen := c.State()
		for b := make([]byte, 1); ; {
			_, err := c.Read(b)
			if errors.Is(err, relay.ErrMoving) {
				_ = c.Handoff(seen)
			}
			if err != nil {
				return
			}
			seen = append(seen, b...)
			fmt.Fprintf(c, "%s %s\n", name, seen)
		}
	}
}

func serve(f *relaytest.Fleet, name string) relay.Listener {
	ln := f.Listen()
	go func() { _ = relay.Serve(ln, count(name)) }()
	return ln
}

func exchange(t *testing.T, c net.Conn, send, want string) {
	t.Helper()
	fmt.Fprint(c, send)
	if got, err := bufio.NewReader(c).ReadString('\n'); got != want+"\n" {
		t.Fatalf("got %q, %v; want %q", got, err, want)
	}
}

func TestMoveAndAbortKeepState(t *testing.T) {
	f := relaytest.New(t)
	a, b := serve(f, "a"), serve(f, "b")
	c := f.Dial(a)
	exchange(t, c, "1", "a 1")
	f.Move(a, b)
	exchange(t, c, "2", "b 12")
	f.Abort(b)
	exchange(t, c, "3", "b 123")
	f.Move(b, a)
	exchange(t, c, "4", "a 1234")
	if atA, atB := f.Count(a), f.Count(b); atA != 1 || atB != 0 {
		t.Fatalf("a holds %d and b holds %d", atA, atB)
	}
}

func TestTryMoveGivesTheTargetsReason(t *testing.T) {
	f := relaytest.New(t)
	a, b := serve(f, "a"), f.Listen()
	b.CheckState(func([]byte) error { return errors.New("too new") })
	c := f.Dial(a)
	exchange(t, c, "1", "a 1")
	if err := f.TryMove(a, b); err == nil || !strings.Contains(err.Error(), "too new") {
		t.Fatalf("got %v", err)
	}
	exchange(t, c, "2", "a 12")
}

func TestMovingNothingIsAnError(t *testing.T) {
	f := relaytest.New(t)
	if f.TryMove(f.Listen(), f.Listen()) == nil {
		t.Fatal("a move of no connections passed")
	}
}

func TestMoveOutlastsStay(t *testing.T) {
	f := relaytest.New(t)
	a, b := f.Listen(), serve(f, "b")
	c := f.Dial(a)
	server, err := a.AcceptConn()
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		<-server.Moving()
		server.Stay()() // declines the first attempt
		_ = server.Handoff([]byte("0"))
	}()
	f.Move(a, b)
	exchange(t, c, "1", "b 01")
}

// goleak finds the fault here: the cleanup must end what a test leaves behind.
func TestCleanupEndsUnfinishedWork(t *testing.T) {
	f := relaytest.New(t)
	queued, lent := f.Listen(), f.Listen()
	f.Dial(queued)
	f.Dial(lent)
	f.Ask(lent)
}

func TestAcceptedCountsAClientAsSoonAsItIsServed(t *testing.T) {
	f := relaytest.New(t)
	ln := serve(f, "a")
	f.Dial(ln)
	for want := 2; want <= 200; want++ {
		c, err := net.Dial("tcp", ln.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		exchange(t, c, "x", "a x")
		got := f.Accepted()
		if _ = c.Close(); got != want {
			t.Fatalf("%d clients were served, and %d counted", want, got)
		}
	}
}
