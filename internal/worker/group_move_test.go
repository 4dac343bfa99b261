//go:build linux

package worker_test

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/tidewater/relay"
)

func addLeg(t *testing.T, client relay.Conn) (leg relay.Conn, far *net.TCPConn) {
	backend := newBackend(t)
	leg, err := relay.Dial(t.Context(), client, backend.Addr().String())
	check(t, err)
	return leg, acceptLeg(t, backend)
}

type wrapper struct{ relay.Conn }

func (w wrapper) NetConn() relay.Conn { return w.Conn }

func TestEachLegMovesWithItsOwnInputBacklogEndAndState(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	first, firstFar := addLeg(t, wrapper{s.server})
	second, secondFar := addLeg(t, s.server)
	upload := random(6 << 20)
	written := scene{client: firstFar, server: first}.narrow(t).startBlockedWrite(t, upload)
	check(t, errors.Join(write(secondFar, []byte("late")), secondFar.CloseWrite()))
	second.Unread([]byte("early "))

	h := s.Ask(s.a)
	check(t, <-written)
	wantError(t, readError(second), relay.ErrMoving)
	<-first.Moving()
	check(t, errors.Join(first.CloseWrite(), second.Handoff([]byte("keys")), s.server.Handoff(nil), first.Close(), h.Abort()))
	wantError(t, write(first, []byte("x")), net.ErrClosed)
	back := accept(t, s.a)
	h = s.Ask(s.a)
	check(t, errors.Join(back.Handoff(nil), h.MoveTo(s.b)))

	moved := accept(t, s.b)
	legs := relay.Legs(wrapper{moved})
	if len(legs) != 2 || legs[0].State() != nil || string(legs[1].State()) != "keys" || s.Count(s.a) != 0 || s.Count(s.b) != 1 {
		t.Fatalf("it came with the legs %v", legs)
	}
	expect(t, firstFar, upload)
	wantError(t, readError(firstFar), io.EOF)
	expect(t, legs[1], []byte("early late"))
	wantError(t, readError(legs[1]), io.EOF)
	converse(t, s.client, moved)
	check(t, moved.Close())
	wantError(t, readError(secondFar), io.EOF)
}

func TestAGroupThatIsRefusedComesBackWhole(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	_, far := addLeg(t, s.server)
	s.b.CheckState(func([]byte) error { return errors.New("not here") })
	h := s.Ask(s.a)
	check(t, s.server.Handoff(nil))
	wantReason(t, h.MoveTo(s.b), "not here")
	converse(t, far, relay.Legs(accept(t, s.a))[0])
}

func TestALegCanKeepItsGroup(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	leg, far := addLeg(t, s.server)
	release := leg.Stay()
	wantReason(t, s.TryMove(s.a, s.b), "for now")
	leg.Pin("a secret")
	release()
	wantReason(t, s.TryMove(s.a, s.b), "a secret")
	converse(t, far, leg)
	converse(t, s.client, s.server)
}

func TestAClosedClientsLegDeliversItsBacklogAfterAMove(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	leg, far := addLeg(t, s.server)
	scene{client: far, server: leg}.narrow(t)
	upload := random(4 << 20)
	leg.Park(func() {})
	check(t, errors.Join(write(leg, upload), s.server.Close(), s.client.Close()))
	s.Move(s.a, s.b)
	if s.Count(s.a) != 0 || s.Count(s.b) != 1 {
		t.Fatal("it has not moved")
	}
	expect(t, far, upload)
	wantError(t, readError(far), io.EOF)
}

func TestAPairCarriesEveryByteThroughManyMoves(t *testing.T) {
	s := newScene(t, relay.ListenConfig{})
	_, far := addLeg(t, s.server)
	go func() { _, _ = io.Copy(far, io.TeeReader(far, io.Discard)) }() // splice would keep its pipes
	check(t, s.server.Handoff(nil))
	serve(func(c relay.Conn) {
		leg := relay.Legs(c)[0]
		up := background(func() error { _, err := io.Copy(leg, c); return err })
		if _, err := io.Copy(c, leg); errors.Is(errors.Join(err, <-up), relay.ErrMoving) {
			_ = c.Handoff(nil)
		}
	}, s.a, s.b)
	for range 30 {
		p := random(300 << 10)
		written := background(func() error { return write(s.client, p) })
		s.Move(s.a, s.b)
		s.Abort(s.b)
		s.Ask(s.b).Withdraw()
		s.Move(s.b, s.a)
		expect(t, s.client, p)
		check(t, <-written)
	}
}
