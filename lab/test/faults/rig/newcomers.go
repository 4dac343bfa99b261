package rig

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater/relay/server/lab/test/crowd"
)

// Unserved dials n new echo clients at once, and returns how many had no echo within a time.
func (r *Rig) Unserved(n int, within time.Duration) int {
	addrs := crowd.EchoAddrs(r.Fleet)
	ctx, cancel := context.WithTimeout(r.t.Context(), within)
	defer cancel()
	deadline, _ := ctx.Deadline()
	return len(failures(n, func(i int) error {
		c, err := r.DialFrom(ctx, "client1", addrs[i%2].String())
		if err != nil {
			return err
		}
		defer c.Close()
		return echoBy(c, deadline)
	}))
}

// Unanswered has every client send a byte at once, and returns the errors of those that had no echo within a time.
func Unanswered(conns []net.Conn, within time.Duration) []error {
	deadline := time.Now().Add(within)
	return failures(len(conns), func(i int) error { return echoBy(conns[i], deadline) })
}

func echoBy(c net.Conn, deadline time.Time) error {
	_ = c.SetDeadline(deadline)
	if _, err := c.Write([]byte{1}); err != nil {
		return err
	}
	_, err := io.ReadFull(c, make([]byte, 1))
	return err
}

func failures(n int, try func(int) error) []error {
	errs := make([]error, n)
	var failed atomic.Int32
	var volley sync.WaitGroup
	for i := range n {
		volley.Go(func() {
			if err := try(i); err != nil {
				errs[failed.Add(1)-1] = err
			}
		})
	}
	volley.Wait()
	return errs[:failed.Load()]
}
