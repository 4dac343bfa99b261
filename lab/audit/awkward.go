package main

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// bloat sends 3 MB, and reads none of it back for 25 s.
func (c *client) bloat() error {
	c.log.timed = false
	deaf := struct {
		io.Reader
		io.Writer
	}{io.MultiReader(pause(func() { sleep(c.stay, 25*sec) }), c.socket), c.socket}
	return c.converse(deaf, func() bool { return false }, func(send sender) {
		send(now(), c.noise(3<<20))
		c.schedule(func(due instant) { send(due, c.noise(c.size())) })
		_ = c.socket.CloseWrite() // the reader sees any failure
	})
}

// A pause is an empty stream that takes its time.
type pause func()

func (p pause) Read([]byte) (int, error) { p(); return 0, io.EOF }

// dawdle stops for up to 10 s in the middle of its TLS handshake.
func (c *client) dawdle() error {
	c.log.timed, c.tls = false, c.tls.Clone()
	c.tls.VerifyConnection = func(tls.ConnectionState) error { time.Sleep(4*sec + upTo(c.rand, 6*sec)); return nil }
	return c.tidewater()
}

// mute never begins its TLS handshake. No drain without a limit may give it up.
func (c *client) mute() error {
	_ = c.socket.SetReadDeadline(time.Now().Add(25 * sec))
	if _, err := c.socket.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("given up early: %w", err)
	}
	return nil
}

// slowHandshakes drains a gateway whose clients are slow to finish their handshakes, or never do.
func slowHandshakes(r *round) {
	for _, port := range []uint16{tlsPort, wsPort} {
		r.join(60, habit{kind: "dawdling", port: port, pace: sec, talk: (*client).dawdle})
		r.join(30, habit{kind: "mute", port: port, nearby: true, talk: (*client).mute})
	}
	time.Sleep(sec)
	res := r.drain("gw1", "")
	if res.exit == 0 {
		r.fault("kill gw1")
	}
	r.expect("H2", res.exit == 0 && res.to-res.from < 22*sec, "beside mute clients, a drain exited %d after %v", res.exit, res.to-res.from)
	r.add(&r.record.calm, span{from: res.from, to: now()})
}

// bulk echoes up to 5 Mbit/s, and slows down as a download would. That is too much to record, so it compares for itself.
func (c *client) bulk() error {
	sent, got := c.noise(32<<10), make([]byte, 32<<10)
	for n := uint64(0); c.stay.Err() == nil; n++ {
		next := now() + 50*time.Millisecond
		binary.BigEndian.PutUint64(sent, n)
		if _, err := c.socket.Write(sent); err != nil {
			return err
		}
		if _, err := io.ReadFull(c.socket, got); err != nil {
			return err
		}
		if !bytes.Equal(sent, got) {
			return errors.New("wrong bytes")
		}
		sleep(c.stay, next-now())
	}
	return nil
}
