package gateway

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/examples/tidewater/fanout"
)

const (
	// loginTimeout is how long a connection may stay without logging in.
	loginTimeout = 2 * time.Minute
	// lingerTimeout is how long a dismissed client has to read why.
	lingerTimeout = 2 * time.Minute
)

// These end a connection. Their text is what follows "ERR".
var (
	errSlow    = errors.New("slow")
	errTooLong = errors.New("line too long")
)

// A client is one connection, for as long as it is on this worker.
type client struct {
	server *Server
	conn   relay.Conn
	in     input
	out    outbox
	topics *fanout.Subscriber

	id      string
	session string
	closing bool
	// synced says that the hub has every message that was sequenced before the
	// buffered requests were sent.
	synced bool
}

func (s *Server) newClient(conn relay.Conn) *client {
	c := &client{server: s, conn: conn}
	c.topics = s.hub.NewSubscriber(func() { s.flushers.schedule(&c.out) })
	c.out = outbox{conn: conn, topics: c.topics, progress: make(chan struct{}, 1)}
	return c
}

func (c *client) run() {
	defer c.topics.Leave()
	err := c.restore()
	if err == nil {
		err = c.converse()
	}
	if errors.Is(err, relay.ErrMoving) {
		err = c.handOff()
	}
	if err != nil {
		slog.Debug("connection ended", "client", c.conn.RemoteAddr(), "err", err)
	}
}

// converse returns when the connection is finished, or has to move.
func (c *client) converse() error {
	if !c.closing {
		err := c.serve()
		if errors.Is(err, io.EOF) {
			err = c.finish()
		}
		switch {
		case c.topics.Slow():
			c.dismiss(errSlow)
		case errors.Is(err, errTooLong):
			c.dismiss(errTooLong)
		default:
			return err
		}
	}
	return c.linger()
}

// serve carries out requests, one after another.
func (c *client) serve() error {
	if c.session == "" {
		_ = c.conn.SetReadDeadline(time.Now().Add(loginTimeout))
	}
	for {
		if err := c.awaitOutbox(c.out.hasRoom); err != nil {
			return err
		}
		if !c.in.hasLine() {
			c.synced = false
			if err := c.in.fill(c.conn); err != nil {
				return err
			}
		}
		before := c.in
		if err := c.handle(c.in.next()); err != nil {
			c.in = before // not done, so not read
			return err
		}
	}
}

// finish sends a client that has half-closed all that it is owed so far.
func (c *client) finish() error {
	for _, topic := range c.topics.Topics() {
		if err := c.endTopic(topic); err != nil {
			return err
		}
	}
	return c.awaitOutbox(c.out.idle)
}

// dismiss queues the connection's last line.
func (c *client) dismiss(reason error) {
	if !c.closing {
		c.closing = true
		c.topics.Leave()
		c.out.reply("ERR %v\n", reason)
	}
}

// linger waits for a dismissed client to hang up. To close on unread input
// would send a reset, which could overtake the reason.
func (c *client) linger() error {
	c.in.discard()
	c.out.closeBy(time.Now().Add(lingerTimeout))
	if _, err := io.Copy(io.Discard, c.conn); err != nil {
		return err
	}
	return c.awaitOutbox(c.out.idle)
}

// awaitOutbox waits until done holds. A move or a failure comes first.
func (c *client) awaitOutbox(done func() bool) error {
	for {
		select {
		case <-c.conn.Moving():
			return relay.ErrMoving
		default:
		}
		if err := c.out.failure(); err != nil || done() {
			return err
		}
		select {
		case <-c.out.progress:
		case <-c.conn.Moving():
		}
	}
}

// await waits for ready, unless the connection has to move first.
func (c *client) await(ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-c.conn.Moving():
		return relay.ErrMoving
	}
}

// call waits for work, and abandons it if the connection has to move. Work has
// its own goroutine, which also keeps the client's stack small.
func (c *client) call(work func(context.Context)) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		work(ctx)
	}()
	return c.await(ctx.Done())
}
