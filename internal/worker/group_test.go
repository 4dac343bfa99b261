//go:build linux

package worker_test

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/tidewater/relay"
)

// A dialing is a script with one client, whose agent dials. Its leg is socket 88.
type dialing struct {
	*script
	backend net.Listener
	client  net.Conn
	server  relay.Conn
	id      uint64
}

func newBackend(t *testing.T) net.Listener {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = ln.Close() })
	return ln
}

func acceptLeg(t *testing.T, backend net.Listener) *net.TCPConn {
	far, err := backend.Accept()
	check(t, err)
	t.Cleanup(func() { _ = far.Close() })
	check(t, far.SetDeadline(inAMinute()))
	return far.(*net.TCPConn)
}

func newDialing(t *testing.T) dialing {
	d := dialing{script: newScript(t), backend: newBackend(t)}
	d.client, d.server, d.id = d.open()
	t.Cleanup(func() { _ = d.server.Close() })
	d.send("vips{dials:true}")
	return d
}

func (d dialing) dial(ctx context.Context) <-chan error {
	return background(func() error {
		_, err := relay.Dial(ctx, d.server, d.backend.Addr().String())
		return err
	})
}

func (d dialing) expectDial(request int) {
	d.t.Helper()
	d.expect("dial{request:%d socket:%d backend:%q}", request, d.id, d.backend.Addr())
}

// grant answers a Dial with a leg, and returns the backend's end.
func (d dialing) grant(request int) *net.TCPConn { return d.grantAs(request, 88) }

func (d dialing) grantAs(request int, socket uint64) *net.TCPConn {
	near := dial(d.t, d.backend.Addr().String())
	defer near.Close()
	m := d.parse("dialed{request:%d leg{socket:%d backend:%q egress:%q}}", request, socket, near.RemoteAddr(), near.LocalAddr())
	control(d.t, near, func(fd int) error { return d.link.Send(m, fd) })
	return acceptLeg(d.t, d.backend)
}

func (d dialing) pair() (leg relay.Conn, far *net.TCPConn) {
	done := d.dial(d.t.Context())
	d.expectDial(1)
	far = d.grant(1)
	check(d.t, <-done)
	return relay.Legs(d.server)[0], far
}

func (d dialing) expectYielded(first uint64, legs ...uint64) {
	d.t.Helper()
	for _, leg := range legs {
		if got := d.next(); got.GetLeg().GetSocket() != leg {
			d.t.Fatalf("got %v, want leg %d", got, leg)
		}
	}
	if got := d.next(); got.GetYielded().GetSocket() != first {
		d.t.Fatalf("got %v, want socket %d to be yielded", got, first)
	}
}

func TestADialThatCrossesAYieldReportsTheMove(t *testing.T) {
	d := newDialing(t)
	done := d.dial(t.Context())
	d.expectDial(1)
	d.send("yield{handoff:1 socket:%d}", d.id)
	wantError(t, <-done, relay.ErrMoving)
	check(t, d.server.Handoff(nil))
	d.expectYielded(d.id)

	// The move is aborted before the agent reads the Dial. Nobody is waiting for that leg.
	d.send("resume{handoff:1 socket:%d}", d.id)
	back := accept(t, d.ln)
	defer back.Close()
	wantError(t, readError(d.grant(1)), io.EOF)
	if legs := relay.Legs(back); len(legs) > 0 {
		t.Fatalf("it has the legs %v", legs)
	}
}

func TestADialAsksAgainIfNoYieldComes(t *testing.T) {
	d := newDialing(t)
	done := d.dial(t.Context())
	d.expectDial(1)
	d.send("dialed{request:1 refusal:MOVING}")
	d.expectDial(2)
	far := d.grant(2)
	check(t, <-done)
	converse(t, far, relay.Legs(d.server)[0])
}

func TestALegThatComesAfterItsContextHasEndedIsClosed(t *testing.T) {
	d := newDialing(t)
	ctx, cancel := context.WithCancel(t.Context())
	done := d.dial(ctx)
	d.expectDial(1)
	cancel()
	wantError(t, <-done, context.Canceled)
	far := d.grant(1)
	wantError(t, readError(far), io.EOF)
	check(t, far.Close())
	d.expect("closed{socket:88}")
	converse(t, d.client, d.server)
}

func TestALegThatComesAfterItsClientHasGoneIsClosed(t *testing.T) {
	d := newDialing(t)
	done := d.dial(t.Context())
	d.expectDial(1)
	check(t, errors.Join(d.server.Close(), d.client.Close()))
	wantError(t, <-done, net.ErrClosed)
	d.expect("closed{socket:%d}", d.id)
	_, _ = io.Copy(io.Discard, d.grant(1))
	d.expect("closed{socket:88}")
}

func TestABackendsRefusalIsAnErrorOfDial(t *testing.T) {
	d := newDialing(t)
	done := d.dial(t.Context())
	d.expectDial(1)
	d.send(`dialed{request:1 reason:"no" errno:%d}`, int(syscall.ECONNREFUSED))
	wantError(t, <-done, syscall.ECONNREFUSED)
	for _, backend := range []string{"", "127.0.0.1", ":80", "127.0.0.1:0", "127.0.0.1:65536"} {
		if _, err := relay.Dial(t.Context(), d.server, backend); !errors.As(err, new(*net.AddrError)) {
			t.Errorf("%q gave %v", backend, err)
		}
	}
}

func TestALegFromTheHostPinsItsClientUntilItHasEnded(t *testing.T) {
	d := newDialing(t)
	done := d.dial(t.Context())
	d.expectDial(1)
	d.send(`dialed{request:1 refusal:NO_ADDRESS reason:"all are taken"}`)
	check(t, <-done)
	far, leg := acceptLeg(t, d.backend), d.next().GetOpened().GetSocket()
	converse(t, far, relay.Legs(d.server)[0])

	// A drain must wait for the leg, though the client is done.
	check(t, errors.Join(d.server.Close(), d.client.Close()))
	wantError(t, readError(far), io.EOF)
	d.send("yield{handoff:1 socket:%d}", d.id)
	wantReason(t, errors.New(d.next().GetDeclined().GetReason()), "host's own address, because all are taken")
	check(t, far.Close())
	if a, b := d.next().GetClosed().GetSocket(), d.next().GetClosed().GetSocket(); a+b != leg+d.id {
		t.Fatalf("it closed %d and %d", a, b)
	}
}

func TestDialNeedsNoAgent(t *testing.T) {
	for name, fault := range map[string]func(dialing) <-chan error{
		"too old": func(d dialing) <-chan error {
			d.send("vips{}")
			d.catchUp()
			return d.dial(t.Context())
		},
		"stopped": func(d dialing) <-chan error { return d.dial(t.Context()) },
		"dead before its answer": func(d dialing) <-chan error {
			done := d.dial(t.Context())
			d.expectDial(1)
			check(d.t, errors.Join(d.socket.Close(), d.link.Close()))
			return done
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDialing(t)
			check(t, <-fault(d))
			converse(t, acceptLeg(t, d.backend), relay.Legs(d.server)[0])
		})
	}
}

func TestANewAgentLearnsOfASuspendedGroup(t *testing.T) {
	d := newDialing(t)
	_, far := d.pair()
	d.send("yield{handoff:1 socket:%d}", d.id)
	d.catchUp()
	check(t, d.server.Handoff(nil))
	d.expectYielded(d.id, 88)
	d.relink()
	d.expect("opened{socket:%d client:%q service:%q legs{socket:88 backend:%q egress:%q}}",
		d.id, d.client.LocalAddr(), d.client.RemoteAddr(), far.LocalAddr(), far.RemoteAddr())
	d.expect("leg{socket:88}")
	d.expect("suspended{handoff:1 socket:%d}", d.id)
	d.expect("ready{}")
	d.send("resume{handoff:1 socket:%d}", d.id)
	back := accept(t, d.ln)
	defer back.Close()
	converse(t, far, relay.Legs(back)[0])
}

func TestALegsEndWithdrawsAYield(t *testing.T) {
	d := newDialing(t)
	leg, far := d.pair()
	d.send("yield{handoff:1 socket:%d}", d.id)
	d.catchUp()
	check(t, errors.Join(leg.Close(), far.Close()))
	d.expect("closed{socket:88}")
	converse(t, d.client, d.server)
}

func TestALegThatOutlastsItsClientMovesByItsOwnName(t *testing.T) {
	d := newDialing(t)
	_, far := d.pair()
	check(t, errors.Join(d.server.Close(), d.client.Close()))
	d.expect("closed{socket:%d}", d.id)
	d.relink()
	d.expect("opened{socket:88 client:%q service:%q group_service:%q}", far.LocalAddr(), far.RemoteAddr(), d.ln.Addr())
	d.expect("ready{}")
	d.send("yield{handoff:1 socket:%d}", d.id)
	d.expect(`declined{handoff:1 socket:%d reason:"the worker does not hold this socket"}`, d.id)
	d.send("yield{handoff:2 socket:88}")
	d.expect("yielded{handoff:2 socket:88 cargo{resumed:true write_closed:true closed:true untouched:true}}")
	d.send("release{handoff:2 socket:88}")
	d.catchUp()
}

func TestAGroupIsAdoptedWholeOrNotAtAll(t *testing.T) {
	d := newDialing(t)
	near := dial(t, d.backend.Addr().String())
	control(t, near, func(fd int) error { return d.link.Send(d.parse(`leg{socket:88 backend:"nowhere"}`), fd) })
	check(t, near.Close())
	wantError(t, readError(d.offer()), io.EOF)
	wantError(t, readError(acceptLeg(t, d.backend)), io.EOF)
	if m := d.next(); m.GetDeclined().GetSocket() != 77 {
		t.Fatalf("got %v", m)
	}
}
