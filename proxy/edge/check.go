package edge

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"time"
)

const (
	// checksToTurn is how many checks in a row make a backend down, or up again.
	checksToTurn = 2
	// checkTimeout lets one SYN be lost.
	checkTimeout = 2 * time.Second
)

func (r *route) keepChecking(ctx context.Context, c *candidate) {
	ticker := time.NewTicker(r.CheckInterval)
	defer ticker.Stop()
	up, contrary := c.up.Err() == nil, 0 // only this goroutine changes c.up
	if !up {
		c.metrics.down.Inc()
	}
	for ctx.Err() == nil {
		if err := r.check(c); (err == nil) == up {
			contrary = 0
		} else if contrary++; contrary == checksToTurn {
			up, contrary = !up, 0
			r.turn(c, err)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
	if !up {
		c.metrics.down.Dec()
	}
}

// check connects from the host's own address, and goes as far as a pair would before its client's first byte.
func (r *route) check(c *candidate) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.address)
	if err != nil {
		return err
	}
	defer conn.Close()
	if r.ProxyProtocol {
		_, err = conn.Write([]byte(localHeader))
	}
	if err != nil || r.BackendTLS == nil {
		return err
	}
	secure := tls.Client(conn, r.tlsTo(c.address))
	defer secure.Close()
	return secure.HandshakeContext(ctx)
}

// turn marks a backend down for a failure, or up for none.
func (r *route) turn(c *candidate, failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure != nil {
		slog.Warn("a backend is down", "listen", r.Listen, "backend", c.address, "error", failure)
		c.metrics.down.Inc()
		c.markDown()
		return
	}
	slog.Info("a backend is up again", "listen", r.Listen, "backend", c.address)
	c.metrics.down.Dec()
	c.up, c.markDown = context.WithCancel(context.Background())
	c.avoidUntil = time.Time{}
}

func (r *route) isDown(b *backend) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.candidates, func(c *candidate) bool { return c.backend == b && c.up.Err() != nil })
}
