package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/tidewater/relay"
	"github.com/tidewater/relay/fanout"
)

const (
	// loginTimeout is how long a connection may stay without logging in.
	loginTimeout = 2 * time.Minute
	// lingerTimeout is how long a dismissed client may take nothing. It is slow, and has much to read before it learns why.
	lingerTimeout = 15 * time.Minute
	// steps is in how many deadlines each is counted, so that a pause of this process uses up only one.
	steps = 12
)

// These end a connection. Their text is what follows "ERR".
var (
	errSlow    = errors.New("slow")
	errLost    = errors.New("messages lost")
	errTooLong = errors.New("line too long")
)

// A client is one connection, for as long as it is on this worker.
type client struct {
	server *Server
	conn   relay.Conn
	in     input
	out    outbox
	topics *fanout.Subscriber

	id        string
	session   string
	closing   bool
	lingering bool
	finishing bool
	waited    int // steps, for its login or for it to take more
	owed      int // bytes, at the last of those
	// synced says that the hub has every message that was sequenced before the
	// buffered requests were sent.
	synced bool
	// publishingSince is when the next request, a PUB, was first tried on any worker.
	publishingSince time.Time
}

// Ready does all that can be done without waiting for the client.
func (c *client) Ready() error {
	if c.closing {
		return c.linger()
	}
	err := c.serve()
	for errors.Is(err, os.ErrDeadlineExceeded) && c.session == "" && c.waited < steps {
		c.waited++
		err = cmp.Or(c.awaitLogin(), c.serve()) // a LOGIN may have come in time, and not been read
	}
	if errors.Is(err, relay.ErrWouldBlock) && c.session == "" && c.waited == steps {
		err = os.ErrDeadlineExceeded
	}
	if errors.Is(err, io.EOF) {
		err = c.finish()
	}
	switch {
	case c.topics.Slow():
		c.dismiss(c.whySlow())
	case errors.Is(err, errTooLong):
		c.dismiss(errTooLong)
	default:
		return cmp.Or(c.out.flush(), err)
	}
	return c.linger()
}

func (c *client) awaitLogin() error {
	return c.conn.SetReadDeadline(time.Now().Add(c.server.loginTimeout / steps))
}

// Close is called if the connection ends here.
func (c *client) Close() error {
	defer c.topics.Leave()
	return c.out.stop()
}

// serve carries out requests, one after another.
func (c *client) serve() error {
	defer c.in.rest()
	for drained := false; ; {
		if c.out.waitingReplies() >= maxReplies {
			if err := c.out.flush(); err != nil || c.out.waitingReplies() > 0 {
				return cmp.Or(err, relay.ErrWouldBlock)
			}
		}
		if !c.in.hasLine() {
			if drained {
				return relay.ErrWouldBlock // whatever has come since will have Ready called again
			}
			err := c.in.fill(c.conn)
			if !c.in.hasLine() {
				return err
			}
			c.synced, drained = false, errors.Is(err, relay.ErrWouldBlock) // any other error will come again
		}
		before := c.in
		if err := c.handle(c.in.next()); err != nil {
			c.in = before // not done, so not read
			return err
		}
	}
}

// finish sends a client that has half-closed all that it is owed so far, and then returns io.EOF.
func (c *client) finish() error {
	if isReset(c.conn) {
		return io.EOF // nothing can reach it
	}
	if !c.finishing {
		c.finishing, c.synced = true, false
	}
	for _, topic := range c.topics.Topics() {
		if err := c.endTopic(topic); err != nil {
			return err
		}
	}
	if err := c.out.flush(); err != nil || c.conn.Backlog() > 0 || c.out.waitingReplies() > 0 {
		return cmp.Or(err, relay.ErrWouldBlock)
	}
	return io.EOF
}

func (c *client) whySlow() error {
	if c.topics.Lost() {
		return errLost
	}
	return errSlow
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
	if !c.lingering {
		c.lingering, c.waited = true, 0
		c.in.discard()
		if err := errors.Join(c.out.stop(), c.conn.CloseWrite(), c.awaitProgress()); err != nil {
			return err
		}
	}
	for {
		_, err := io.Copy(io.Discard, c.conn)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return cmp.Or(err, io.EOF)
		}
		c.waited++
		if err := c.awaitProgress(); err != nil {
			return err
		}
	}
}

// awaitProgress fails once a dismissed client has taken nothing for lingerTimeout.
func (c *client) awaitProgress() error {
	if owed := undelivered(c.conn); owed != c.owed {
		c.owed, c.waited = owed, 0
	} else if c.waited >= steps {
		return os.ErrDeadlineExceeded
	}
	return c.conn.SetReadDeadline(time.Now().Add(lingerTimeout / steps))
}

// await waits for ready, unless the connection has to move first.
func (c *client) await(ready <-chan struct{}) error {
	if err := c.out.flush(); err != nil {
		return err
	}
	select {
	case <-ready:
		return nil
	case <-c.conn.Moving():
		return relay.ErrMoving
	}
}

// call waits for work, and abandons it if the connection has to move.
func (c *client) call(work func(context.Context)) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		defer cancel()
		work(ctx)
	}()
	return c.await(ctx.Done())
}
