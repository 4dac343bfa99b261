//go:build linux

package worker_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"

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
		var racers testkit.Group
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
		check(t, racers.Wait())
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

// Each handoff starts together with a burst from every client, larger than the
// server's send buffer, so it finds Reads, Writes and flushes in progress.
func TestStreamsSurviveMovesAbortsAndWithdrawals(t *testing.T) {
	t.Run("blocking", func(t *testing.T) { streamsSurvive(t, func(ls ...relay.Listener) { serve(echo, ls...) }) })
	t.Run("parked", func(t *testing.T) { streamsSurvive(t, func(ls ...relay.Listener) { serveParked(parkedEcho, ls...) }) })
}

func streamsSurvive(t *testing.T, serveEcho func(...relay.Listener)) {
	const rounds, bursts, burstSize = 100, 3 * 100, 128 << 10
	f := relaytest.New(t)
	workers := []relay.Listener{f.Listen(), f.Listen()}
	var clients testkit.Group
	var servers []relay.Conn
	var cues [8]chan struct{}
	for i := range cues {
		c, seed := f.Dial(workers[0]), [32]byte{byte(i)}
		server := accept(t, workers[0])
		control(t, server, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, 32<<10) })
		servers = append(servers, server)
		cues[i] = make(chan struct{}, bursts)
		clients.Try(func() error {
			source := rand.NewChaCha8(seed)
			for range cues[i] {
				if _, err := io.CopyN(c, source, burstSize); err != nil {
					return err
				}
			}
			return c.CloseWrite()
		})
		clients.Try(func() error { return compare(c, rand.NewChaCha8(seed), bursts, burstSize) })
	}
	for _, server := range servers {
		check(t, server.Handoff(nil))
	}
	serveEcho(workers...)
	for i := range rounds {
		from, to := workers[i%2], workers[1-i%2]
		for _, handoff := range []func(){
			func() { f.Ask(from).Withdraw() },
			func() { f.Abort(from) },
			func() { f.Move(from, to) },
		} {
			for _, cue := range cues {
				cue <- struct{}{}
			}
			handoff()
		}
	}
	for _, cue := range cues {
		close(cue)
	}
	check(t, clients.Wait())
}

// compare checks that a stream holds the source's first blocks, and no more.
func compare(stream, source io.Reader, blocks, blockSize int) error {
	got, want := make([]byte, blockSize), make([]byte, blockSize)
	for i := range blocks {
		if _, err := io.ReadFull(stream, got); err != nil {
			return fmt.Errorf("block %d: %w", i, err)
		}
		if _, err := io.ReadFull(source, want); err != nil || !bytes.Equal(got, want) {
			return fmt.Errorf("block %d is corrupt", i)
		}
	}
	if rest, err := io.ReadAll(stream); len(rest) > 0 || err != nil {
		return errors.Join(fmt.Errorf("%d bytes followed the last block", len(rest)), err)
	}
	return nil
}
