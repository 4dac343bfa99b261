package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/server/lab/labtest"
	"github.com/tidewater/relay/server/lab/test/crowd"
)

// sendAndReset returns once TCP has acknowledged all of input, and the client has gone.
func sendAndReset(t *testing.T, c *net.TCPConn, input []byte, finFirst bool) {
	must(c.Write(input))
	if finFirst {
		check(t, c.CloseWrite())
	}
	eventually(t, "it was acknowledged", func() bool { return must(unix.IoctlGetInt(descriptor(c), unix.SIOCOUTQ)) == 0 })
	check(t, crowd.Reset(c))
}

func (f fleet) dialApp(family int, d net.Dialer) (c *net.TCPConn) {
	address := netip.AddrPortFrom(crowd.EchoAddrs(f.Fleet)[family].Addr(), appPort)
	check(f.t, f.Enter("client1", func() error {
		conn, err := d.Dial("tcp", address.String())
		c, _ = conn.(*net.TCPConn)
		return err
	}))
	f.t.Cleanup(func() { c.Close() })
	return c
}

// A lastInput is what a server read of a connection, and how that ended.
type lastInput struct {
	client string
	bytes  []byte
	err    error
}

// stuckUntil is a server that can read nothing until free is closed, and hands off meanwhile.
func stuckUntil(free <-chan struct{}, read chan<- lastInput) func(relay.Listener) {
	return func(ln relay.Listener) {
		_ = relay.Serve(ln, func(c relay.Conn) {
			select {
			case <-c.Moving():
				_ = c.Handoff([]byte("state"))
			case <-free:
				input, err := io.ReadAll(c)
				read <- lastInput{c.RemoteAddr().String(), append(c.State(), input...), err}
			}
		})
	}
}

func TestAConnectionThatWasResetMovesWithItsInput(t *testing.T) {
	f := startOnOne(t)
	free, read := make(chan struct{}), make(chan lastInput, 100)
	f.listenOn("gw1", stuckUntil(free, read))
	f.listenOn("gw2", stuckUntil(free, read))
	want := map[string]lastInput{}
	for family := range 2 {
		for _, size := range []int{0, 1, 30_000} {
			for _, err := range []error{nil, syscall.ECONNRESET} {
				c, input := f.dialApp(family, net.Dialer{}), bytes.Repeat([]byte{'a' + byte(len(want))}, size)
				want[c.LocalAddr().String()] = lastInput{bytes: append([]byte("state"), input...), err: err}
				sendAndReset(t, c, input, err == nil)
			}
		}
	}
	eventually(t, "all were reported", func() bool { return f.gateway("gw1").Connections == len(want) })

	for _, step := range []string{"drain gw1", "undrain gw1", "drain gw2"} {
		if p := words(step); p[0] == "undrain" {
			f.MustRelay(p...)
		} else if moved := f.operate(p...).Moved; moved != len(want) {
			t.Fatalf("%s moved %d of %d", step, moved, len(want))
		}
	}
	f.powerOff("gw2")
	close(free)
	for range len(want) {
		got := <-read
		if w := want[got.client]; !bytes.Equal(got.bytes, w.bytes) || !errors.Is(got.err, w.err) {
			t.Errorf("%s gave %d bytes and %v, want %d and %v", got.client, len(got.bytes), got.err, len(w.bytes), w.err)
		}
		delete(want, got.client)
	}
}

func TestAConnectionThatBothEndsHaveClosedMovesWithItsInput(t *testing.T) {
	f := startOnOne(t)
	free, read := make(chan struct{}), make(chan lastInput, 1)
	f.listenOn("gw1", func(ln relay.Listener) {
		_ = relay.Serve(ln, func(c relay.Conn) {
			_ = c.(interface{ CloseWrite() error }).CloseWrite()
			<-c.Moving()
			_ = c.Handoff(nil)
		})
	})
	f.listenOn("gw2", stuckUntil(free, read))
	c := f.dialApp(0, net.Dialer{})
	must(io.ReadAll(c))
	must(c.Write([]byte("order")))
	check(t, c.Close())
	timeWaits := func() string {
		return labtest.Run(t, f.Command("gw1", "ss", "-Htn", "state", "time-wait", "sport", "=", fmt.Sprint(":", appPort))).Stdout
	}
	eventually(t, "it was in TIME_WAIT", func() bool { return timeWaits() != "" })

	f.MustRelay("drain", "gw1")
	if left := timeWaits(); left != "" {
		t.Errorf("this would answer for the tuple's next connection: %s", left)
	}
	close(free)
	if got := <-read; string(got.bytes) != "order" || got.err != nil {
		t.Errorf("it read %q and %v", got.bytes, got.err)
	}
}

func TestAConnectionThatWasResetDoesNotTakeItsSuccessorsPackets(t *testing.T) {
	f := startOnOne(t)
	free, read := make(chan struct{}), make(chan lastInput, 100)
	f.listenOn("gw1", stuckUntil(free, read))
	f.listenOn("gw2", stuckUntil(free, read))
	first := f.dialApp(0, net.Dialer{})
	sendAndReset(t, first, []byte("first"), false)
	second := f.dialApp(0, net.Dialer{LocalAddr: first.LocalAddr()})

	eventually(t, "a dry run named it", func() bool {
		return strings.Contains(f.Relay("drain", "gw1", "--dry-run").Stdout, "an earlier connection from its address and port has ended")
	})
	f.fails(1, words("drain gw1 --within 3s"), "have a new connection")
	must(second.Write([]byte("second")))
	check(t, second.CloseWrite())
	close(free)
	one, other := <-read, <-read
	if string(one.bytes) == "second" {
		one, other = other, one
	}
	if !bytes.HasSuffix(one.bytes, []byte("first")) || string(other.bytes) != "second" || other.err != nil {
		t.Errorf("it read %q, and then %q and %v", one.bytes, other.bytes, other.err)
	}
	second.Close()
	f.MustRelay("drain", "gw1")
}

func TestADrainWaitsForAClientThatResetInAnAcceptQueue(t *testing.T) {
	f := startOnOne(t, appPort)
	ln := f.listenOnBoth()
	sendAndReset(t, f.dialApp(0, net.Dialer{}), []byte("order"), false)
	f.listenAs(alice, "gw1", ":7151") // the gate lets no client in there, so its queue does not count
	check(t, f.Enter("gw1", func() error {
		c, err := net.Dial("tcp", "127.0.0.1:7151")
		t.Cleanup(func() { c.Close() })
		return err
	}))

	const why = "the server on port 7150 has yet to accept 1 clients"
	f.expectBlockers(why)
	f.fails(1, words("drain gw1 --within 4s"), why)
	server := f.acceptAs(alice, ln)
	if input, _ := io.ReadAll(server); string(input) != "order" {
		t.Errorf("it read %q", input)
	}
	check(t, server.Close())
	f.MustRelay("drain", "gw1")
}
