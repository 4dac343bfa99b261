package wire_test

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"reflect"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

type outcome struct {
	id  handoff.ID
	err error
}

// A pair is alice's streams and bob's server, joined in memory.
type pair struct {
	*wire.Streams
	alice    *pki.Identity
	listener *bufconn.Listener
	dials    atomic.Int32
	down     atomic.Bool
	resets   atomic.Int32 // so many large writes break their connections
	slow     atomic.Bool

	arrived  chan handoff.Message // bob reads no more until the last is taken
	finished chan outcome
	sending  atomic.Int32
}

func (p *pair) Finished(m handoff.Message, err error) { p.finished <- outcome{m.ID, err} }
func (p *pair) WatchLink(netip.Addr) func() bool      { return p.slow.Load }
func (p *pair) Sending(handoff.ID)                    { p.sending.Add(1) }

type resettable struct {
	net.Conn
	resets *atomic.Int32
}

func (c resettable) Write(p []byte) (int, error) {
	if len(p) > 8<<10 && c.resets.Add(-1) >= 0 {
		c.Close()
	}
	return c.Conn.Write(p)
}

const unwelcome handoff.ID = 666

// identities returns alice's and bob's. Each is a gateway unless it is given other roles.
func identities(t testing.TB, roles ...fleet.Roles) (ids [2]*pki.Identity) {
	roles = append(roles, fleet.GatewayRole, fleet.GatewayRole)
	authority, err := pki.NewAuthority()
	for i, addr := range []netip.Addr{alice.Addr, bob.Addr} {
		dir := t.TempDir()
		if err = errors.Join(err, authority.IssueFor(pki.Lifetime, roles[i], dir, addr.String(), addr)); err == nil {
			ids[i], err = pki.Load(dir)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return ids
}

func newPair(t testing.TB, ids [2]*pki.Identity) *pair {
	p := &pair{alice: ids[0], listener: bufconn.Listen(64 << 10), arrived: make(chan handoff.Message), finished: make(chan outcome, 4096)}
	server := wire.NewServer(ids[1], bob.Addr)
	server.TakeStreams(t.Context(), wire.Inbox{Buckets: buckets, Refused: func(handoff.ID, error) {}, Receive: func(m handoff.Message) error {
		if m.ID == unwelcome {
			return errors.New("not that one")
		}
		select {
		case p.arrived <- m:
		case <-t.Context().Done():
		}
		return nil
	}})
	go func() { _ = server.Serve(p.listener) }()
	p.Streams = wire.NewStreams(p.alice, func(ctx context.Context, _ string) (net.Conn, error) {
		if p.dials.Add(1); p.down.Load() {
			return nil, syscall.ECONNREFUSED
		}
		conn, err := p.listener.DialContext(ctx)
		return resettable{conn, &p.resets}, err
	}, p)
	t.Cleanup(func() { p.Close(); server.Stop() })
	return p
}

// withPair runs test on a clock that moves only while everything waits.
func withPair(t *testing.T, test func(*testing.T, *pair), roles ...fleet.Roles) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // for the last timers
		test(t, newPair(t, identities(t, roles...)))
	})
}

func (p *pair) send(id handoff.ID, body handoff.Body) handoff.Message {
	m := handoff.Message{From: alice, To: bob, ID: id, Body: body}
	p.Send(m)
	return m
}

func (p *pair) expect(t *testing.T, id handoff.ID, failure string) {
	t.Helper()
	if got := <-p.finished; got.id != id || (got.err == nil) != (failure == "") || got.err != nil && !strings.Contains(got.err.Error(), failure) {
		t.Fatalf("message %d finished with %v; want message %d, with %q", got.id, got.err, id, failure)
	}
}

func TestSmallMessagesKeepTheirOrderOnOneStreamThatLasts(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		for range 3 {
			for id := range handoff.ID(500) {
				p.send(id, bodies[int(id)%len(bodies)])
			}
			for id := range handoff.ID(500) {
				if got := <-p.arrived; got.ID != id || !reflect.DeepEqual(got.Body, bodies[int(id)%len(bodies)]) {
					t.Fatalf("message %d is %+v", id, got)
				}
			}
			for id := range handoff.ID(500) {
				p.expect(t, id, "")
			}
			time.Sleep(time.Hour)
		}
		if n := p.dials.Load(); n != 1 {
			t.Errorf("it dialled %d times", n)
		}
	})
}

func TestAHugeSnapshotHoldsUpNoOtherMessage(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.send(9, handoff.Ack{})
		huge := p.send(2, prepareOf(1, 8<<20))
		synctest.Wait() // until it has filled the pipe
		large := p.send(1, prepareOf(48, 4000))
		small := p.send(0, handoff.Vote{})
		<-p.arrived
		for _, want := range []handoff.Message{small, large, huge} {
			if got := <-p.arrived; !reflect.DeepEqual(got, want) {
				t.Fatalf("message %d came in place of %d, or is not whole", got.ID, want.ID)
			}
		}
		for _, id := range []handoff.ID{9, 0, 1, 2} {
			p.expect(t, id, "")
		}
	})
}

func TestARefusalFailsOnlyItsOwnMessage(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.send(1, handoff.Ack{})
		p.send(unwelcome, handoff.Ack{})
		p.send(2, nil)
		p.Send(handoff.Message{From: bob, To: bob, ID: 3, Body: handoff.Decision{Commit: true}})
		p.send(4, handoff.Ack{})
		if first, second := <-p.arrived, <-p.arrived; first.ID != 1 || second.ID != 4 {
			t.Fatalf("messages %d and %d were delivered", first.ID, second.ID)
		}
		p.expect(t, 1, "")
		p.expect(t, unwelcome, "not that one")
		p.expect(t, 2, "no body")
		p.expect(t, 3, "certificate is not for 10.0.0.2")
		p.expect(t, 4, "")
	})
}

func TestASilentPeerFailsItsMessagesAndIsDialledAfresh(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		begun := time.Now()
		p.send(1, handoff.Ack{})
		p.send(2, prepareOf(1, 1<<20))
		p.expect(t, 1, "not answered")
		p.expect(t, 2, "not answered")
		if took := time.Since(begun); took != 2*time.Second || p.sending.Load() > 0 {
			t.Errorf("that took %v, with %d signs of a slow link", took, p.sending.Load())
		}
		p.send(3, handoff.Ack{})
		for (<-p.arrived).ID != 3 {
			continue
		}
		p.expect(t, 3, "")
	})
}

func TestASlowLinkIsWaitedFor(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.slow.Store(true)
		p.send(1, handoff.Ack{})
		p.send(2, prepareOf(1, 1<<20))
		time.Sleep(time.Minute + time.Millisecond)
		if got, want := p.sending.Load(), int32(time.Minute/wire.LookInterval); got != want {
			t.Errorf("the source got %d signs of its Prepare, not %d", got, want)
		}
		_, _ = <-p.arrived, <-p.arrived
		p.expect(t, 1, "")
		p.expect(t, 2, "")
	})
}

func TestAPeerThatIsAwayIsNotDialledForEachMessage(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.down.Store(true)
		for id := range handoff.ID(500) {
			p.send(id, handoff.Query{})
			time.Sleep(time.Millisecond)
		}
		for id := range handoff.ID(500) {
			p.expect(t, id, "refused")
		}
		if n := p.dials.Load(); n > 12 {
			t.Errorf("it dialled %d times in half a second", n)
		}
		p.down.Store(false)
		p.send(500, handoff.Query{})
		<-p.arrived
		p.expect(t, 500, "")
	})
}

// A host that has lost its power closes nothing, so only the next message finds that it has booted since.
func TestAMessageOutlivesOneBrokenStream(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.send(1, handoff.Ack{})
		<-p.arrived
		p.expect(t, 1, "")
		p.resets.Store(1)
		p.send(2, prepareOf(1, 1<<20))
		select {
		case <-p.arrived:
			p.expect(t, 2, "")
		case got := <-p.finished:
			t.Fatalf("it failed: %v", got.err)
		}
		p.resets.Store(100)
		p.send(3, prepareOf(1, 1<<20))
		if p.expect(t, 3, "broke"); p.dials.Load() != 3 {
			t.Errorf("it dialled %d times", p.dials.Load())
		}
	})
}

func TestAStreamGoesOnlyToTheGatewayThatItNames(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Send(handoff.Message{From: alice, To: alice, ID: 1, Body: handoff.Ack{}})
		p.expect(t, 1, "certificate is valid for 10.0.0.2, not 10.0.0.1")
	})
}

func TestOnlyGatewaysHaveStreams(t *testing.T) {
	const others = fleet.AllRoles &^ fleet.GatewayRole
	for _, roles := range [][]fleet.Roles{{others}, {fleet.GatewayRole, others}} {
		withPair(t, func(t *testing.T, p *pair) {
			p.send(1, handoff.Ack{})
			p.expect(t, 1, "this takes gateway")
		}, roles...)
	}
}

func (p *pair) dialRaw(t testing.TB) net.Conn {
	raw, err := p.listener.DialContext(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { raw.Close() })
	config := p.alice.Client()
	config.ServerName, config.NextProtos = bob.Addr.String(), wire.StreamProtocols()
	return tls.Client(raw, config)
}

func frame(tag, size uint32, piece int) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, tag), size), make([]byte, piece)...)
}

func TestAStreamThatAsksForTooMuchIsToldWhyAndEnded(t *testing.T) {
	const piece = 32 << 10
	var many []byte
	for tag := range uint32(4097) {
		many = append(many, frame(tag, piece+1, piece)...)
	}
	for want, frames := range map[string][]byte{
		"too large":           frame(0, 256<<20+1, 0),
		"has become one of 9": append(frame(0, piece+1, piece), frame(0, 9, 0)...),
		"no room for another": many,
	} {
		withPair(t, func(t *testing.T, p *pair) {
			conn := p.dialRaw(t)
			if _, err := conn.Write(frames); err != nil {
				t.Fatal(err)
			}
			if answers, _ := io.ReadAll(conn); !strings.Contains(string(answers), want) {
				t.Errorf("got %q, want %q", answers, want)
			}
		})
	}
}

// BenchmarkAHandoffsMessages sends as many as both ends of one handoff do.
func BenchmarkAHandoffsMessages(b *testing.B) {
	p := newPair(b, identities(b))
	go func() {
		for range p.finished {
			continue
		}
	}()
	all := []handoff.Body{bodies[0], bodies[1], prepareOf(48, 500), handoff.Vote{}, handoff.Decision{Commit: true}, handoff.Ack{}, handoff.Receipt{}}
	for b.Loop() {
		for _, body := range all {
			p.send(1, body)
			<-p.arrived
		}
	}
}
