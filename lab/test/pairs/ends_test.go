package pairs

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

// A habit is what one direction of a pair does.
type habit int

const (
	chats  habit = iota // until the test is over
	ends                // after one message
	stalls              // nothing is read until the test is over, so every buffer on the way is full
	habits
)

// A stream is one direction of a pair.
type stream struct {
	habit      habit
	seed       [32]byte
	sent, read atomic.Int64
}

// A pair's number decides its IP family, its port and both its habits.
type pair struct {
	number   uint32
	up, down stream
	legs     atomic.Int32
	backend  chan error // how it ended there
}

const kindsOfPair = 2 * 2 * int(habits*habits)

func newPair(number uint32) *pair {
	p := &pair{number: number, backend: make(chan error, 1)}
	p.up.habit, p.down.habit = habit(number/4)%habits, habit(number/4)/habits%habits
	binary.BigEndian.PutUint32(p.up.seed[:], 2*number)
	binary.BigEndian.PutUint32(p.down.seed[:], 2*number+1)
	return p
}

type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func (s *stream) send(c halfCloser, over <-chan struct{}) error {
	source := rand.NewChaCha8(s.seed)
	for size := [habits]int64{chats: 500, ends: 500, stalls: 8 << 20}[s.habit]; ; {
		n, err := io.CopyN(c, source, size)
		if s.sent.Add(n); err != nil || s.habit != chats {
			return errors.Join(err, c.CloseWrite())
		}
		select {
		case <-over:
			return c.CloseWrite()
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func (s *stream) check(c net.Conn, over <-chan struct{}) error {
	if s.habit == stalls {
		<-over
	}
	source, got, want := rand.NewChaCha8(s.seed), make([]byte, 16<<10), make([]byte, 16<<10)
	for {
		n, err := c.Read(got)
		if _, _ = source.Read(want[:n]); !bytes.Equal(got[:n], want[:n]) {
			return fmt.Errorf("wrong bytes after %d", s.read.Load())
		}
		if s.read.Add(int64(n)); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (w *world) converse(c halfCloser, out, in *stream) error {
	sent := make(chan error)
	go func() { sent <- out.send(c, w.over) }()
	return errors.Join(in.check(c, w.over), <-sent)
}

func (w *world) playClient(p *pair) error {
	port := [2]uint16{plainPort, tlsPort}[p.number/2%2]
	c, err := w.DialFrom(w.t.Context(), "client1", netip.AddrPortFrom(w.vips[p.number%2], port).String())
	if err != nil {
		return err
	}
	defer w.limit(c)()
	if port == tlsPort {
		c = tls.Client(c, &tls.Config{InsecureSkipVerify: true})
	}
	if err := binary.Write(c, binary.BigEndian, p.number); err != nil {
		return err
	}
	if err := w.converse(c.(halfCloser), &p.up, &p.down); err != nil {
		return fmt.Errorf("at the client: %w", err)
	}
	if p.legs.Load() != 1 {
		return fmt.Errorf("it reached the backend %d times", p.legs.Load())
	}
	if err := <-p.backend; err != nil {
		return fmt.Errorf("at the backend: %w", err)
	}
	for name, s := range map[string]*stream{"backend": &p.up, "client": &p.down} {
		if s.read.Load() != s.sent.Load() {
			return fmt.Errorf("the %s read %d of %d bytes", name, s.read.Load(), s.sent.Load())
		}
	}
	return nil
}

func (w *world) playBackend(c net.Conn) {
	defer w.limit(c)()
	var number uint32
	if binary.Read(c, binary.BigEndian, &number) != nil {
		return // a leg that came too late, and was closed unused
	}
	w.mu.Lock()
	p := w.pairs[number]
	w.mu.Unlock()
	if p.legs.Add(1) == 1 {
		p.backend <- w.converse(c.(halfCloser), &p.down, &p.up)
	}
}
