package edge

import (
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay"
)

func TestBothStreamsSurviveMovesAtAnyMoment(t *testing.T) {
	eachKind(t, func(t *testing.T, w *world) {
		client, backend := w.dial(), w.accept()
		carries(t, client, backend)
		go func() { _, _ = io.Copy(backend, backend) }()
		for size := 1; size < 4<<20; size = size*3 + 1 {
			sent, got := noise(size), make([]byte, size)
			var both errgroup.Group
			both.Go(func() error { _, err := client.Write(sent); return err })
			both.Go(func() error { _, err := io.ReadFull(client, got); return err })
			w.move()
			if check(t, both.Wait()); !slices.Equal(got, sent) {
				t.Fatalf("%d bytes came back changed", size)
			}
		}
	})
}

func TestAHalfCloseIsPassedOnAndMoves(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, one, other peer) {
		send(t, one, []byte("last"))
		check(t, errors.Join(one.CloseWrite(), one.tcp.CloseWrite()))
		expect(t, other, []byte("last"))
		expectEnd(t, other, io.EOF)
		w.move()
		carries(t, other, one)
		check(t, other.Close())
		expectEnd(t, one, io.EOF)
		w.awaitEmpty()
	})
}

// backlog is what the only pair holds for its peers.
func (w *world) backlog() (n int) {
	for _, p := range w.here.edge.pairs.all() {
		n += p.client.conn.Backlog()
		for _, leg := range relay.Legs(p.client.conn) {
			n += leg.Backlog()
		}
	}
	return n
}

func TestAPeerThatDoesNotReadHoldsUpTheOther(t *testing.T) {
	sent := noise(24 << 20) // more than the kernel's buffers take
	eachWay(t, func(t *testing.T, w *world, one, other peer) {
		carries(t, one, other)
		var writer errgroup.Group
		writer.Go(func() error { _, err := one.Write(sent); return errors.Join(err, one.CloseWrite()) })
		for range 3 {
			await(t, "a backlog", func() bool { return w.backlog() > 0 })
			if carries(t, other, one); w.backlog() > bufferSize+1024 {
				t.Fatalf("the edge holds %d bytes", w.backlog())
			}
			w.move()
		}
		expect(t, other, sent)
		expectEnd(t, other, io.EOF)
		check(t, writer.Wait())
	})
}

func TestAResetIsPassedOn(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, one, other peer) {
		carries(t, one, other)
		one.reset()
		expectEnd(t, other, syscall.ECONNRESET)
		w.awaitEmpty()
	})
}

func TestAResetAfterAHalfCloseEndsASilentPair(t *testing.T) {
	eachWay(t, func(t *testing.T, w *world, one, other peer) {
		check(t, errors.Join(one.CloseWrite(), one.tcp.CloseWrite()))
		expectEnd(t, other, io.EOF)
		w.move()
		one.reset()
		w.awaitEmpty()
	})
}

func TestAStreamCutInsideARecordIsNotPassedOffAsWhole(t *testing.T) {
	w := newWorld(t, kind{client: tls.VersionTLS13}).start()
	client, backend := w.dial(), w.accept()
	carries(t, client, backend)
	send(t, client.tcp, []byte{23, 3, 3, 0, 100, 1})
	check(t, client.tcp.CloseWrite())
	expectEnd(t, backend, syscall.ECONNRESET)
}

func TestAStateOfAnotherBuildIsRefused(t *testing.T) {
	good := state{backend: "a:1", legTLS: 1, client: progress{ended: true}, leg: progress{failed: true}}
	if got, err := decodeState(good.encode()); err != nil || got != good {
		t.Fatal(got, err)
	}
	for _, bad := range [][]byte{nil, good.encode()[:20], state{legTLS: 99}.encode(), format.Wrap([]byte{9}, nil)} {
		if _, err := decodeState(bad); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}
