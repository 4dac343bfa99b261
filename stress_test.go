package relay_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/relaytest"
)

// Every Write is whole or absent, and says which, however Handoff and Close fall.
func TestWritesRacingWithHandoff(t *testing.T) {
	const writers, size = 4, 100 << 10
	s := newScene(t, relay.ListenConfig{}).narrow(t)
	var written, received [writers]atomic.Int64
	read := background(func() error {
		for p := make([]byte, size); ; {
			if _, err := io.ReadFull(s.client, p); err != nil {
				return err
			}
			if bytes.Count(p, p[:1]) != size {
				return errors.New("two Writes were interleaved")
			}
			received[p[0]].Add(1)
		}
	})
	server, here, there := s.server, s.a, s.b
	for range 200 {
		var racers sync.WaitGroup
		for i := range writers {
			racers.Go(func() {
				n, err := server.Write(bytes.Repeat([]byte{byte(i)}, size))
				if err == nil {
					written[i].Add(1)
				} else if n != 0 || !errors.Is(err, net.ErrClosed) {
					t.Errorf("wrote %d bytes: %v", n, err)
				}
			})
		}
		racers.Go(func() { _ = readError(server) })
		h := s.Ask(here)
		check(t, server.Handoff(nil))
		racers.Go(func() { _ = server.Close() })
		check(t, h.MoveTo(there))
		racers.Wait()
		server, here, there = accept(t, there), there, here
	}
	check(t, server.Close())
	wantError(t, <-read, io.EOF)
	for i := range writers {
		if written[i].Load() != received[i].Load() {
			t.Errorf("writer %d wrote %d, and %d arrived", i, written[i].Load(), received[i].Load())
		}
	}
}

func TestStreamsSurviveMovesAbortsAndWithdrawals(t *testing.T) {
	f := relaytest.New(t)
	workers := []relay.Listener{f.Listen(), f.Listen()}
	serve(echo, workers...)
	var clients errgroup.Group
	var enough atomic.Bool
	for seed := range byte(8) {
		c := f.Dial(workers[0])
		clients.Go(func() error {
			for source := rand.NewChaCha8([32]byte{seed}); !enough.Load(); {
				if _, err := io.CopyN(c, source, 50<<10); err != nil {
					return err
				}
			}
			return c.CloseWrite()
		})
		clients.Go(func() error { return compare(c, rand.NewChaCha8([32]byte{seed}), 50<<10) })
	}
	for i := range 100 {
		from, to := workers[i%2], workers[1-i%2]
		f.Ask(from).Withdraw()
		f.Abort(from)
		f.Move(from, to)
	}
	enough.Store(true)
	check(t, clients.Wait())
}

// compare reads whole blocks until the stream ends, and checks each.
func compare(stream, source io.Reader, blockSize int) error {
	got, want := make([]byte, blockSize), make([]byte, blockSize)
	for {
		if _, err := io.ReadFull(stream, got); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := io.ReadFull(source, want); err != nil || !bytes.Equal(got, want) {
			return errors.New("the stream was corrupted")
		}
	}
}
