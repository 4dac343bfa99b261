package client

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/server/lab/judge/history"
)

// maxRedials bounds a client's search for a gateway other than the avoided ones.
const maxRedials = 5000

// settle connects a client that will stay for the whole run.
func (p *Process) settle(client int, role history.Role, avoid []string) (*conn, error) {
	for redials := range maxRedials {
		c := p.newConn(client, role)
		c.history.Logins = redials
		err := c.join((*history.History).Follow)
		if err == nil && !slices.Contains(avoid, c.history.Gateway) {
			p.attend(c)
			return c, nil
		}
		if err == nil {
			err = c.leave()
		}
		c.close()
		if err != nil && redials >= p.config.Retries {
			return nil, fmt.Errorf("client %d (%s from %s): %w", client, c.history.Protocol, c.history.Local, err)
		}
	}
	return nil, fmt.Errorf("client %d reached %s %d times running", client, avoid, maxRedials)
}

func (c *conn) join(follow func(*history.History) []byte) error {
	if err := c.connect(); err != nil {
		return err
	}
	if err := c.handshake(); err != nil {
		return err
	}
	h := c.history
	var lines [][]byte
	if h.Role != history.Echoer {
		lines = append(lines, h.Login(history.Untimed))
	}
	if h.Role == history.Subscriber && c.process.plan.Quiet == 0 {
		lines = append(lines, follow(h), h.SubscribeOwn(history.Untimed))
	}
	if err := c.exchange(append(lines, h.Ping(history.Untimed))...); err != nil {
		return err
	}
	if h.Problem != "" {
		return errors.New(h.Problem)
	}
	return c.socket.SetDeadline(time.Time{})
}

// await waits until each connection is done or has ended, or patience runs out.
func (p *Process) await(conns []*conn, done func(*history.History) bool) {
	deadline := time.Now().Add(p.config.patience())
	for _, c := range conns {
		for c.awaits(done) && time.Now().Before(deadline) {
			time.Sleep(5 * time.Millisecond)
		}
	}
}
