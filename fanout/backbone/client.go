package backbone

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout"
)

const (
	redialDelay = 50 * time.Millisecond
	// PublishTimeout ends retries while the server still knows them for what they are. Whoever
	// publishes an ID again must count it from the first try.
	PublishTimeout = duplicateWindow - time.Minute
	// missingPatience is how long NATS must say that there is no stream. A cluster that is starting may be wrong.
	missingPatience = 10 * time.Second
)

// ErrNoStream says that NATS answers, and does not have the log.
var ErrNoStream = errors.New("backbone: NATS has no stream " + streamName)

// A Client is a process's connection to the backbone. Its calls wait out a
// backbone that has not started yet, is restarting or is cut off.
type Client struct {
	turn    chan struct{} // held while dialling
	ctx     context.Context
	addr    string
	options []nats.Option
	started struct{ log, start uint64 } // the latest that it has seen; guarded by turn
	routes  atomic.Bool                 // Route has been called

	mu         sync.Mutex
	link       *link
	failure    error   // of the latest try to make one
	confirmed  receipt // the latest
	log        uint64
	created    time.Time // of that one
	warned     time.Time
	missedAt   time.Time     // when NATS last said that there is no stream, if it still does
	missingFor time.Duration // how long it has been saying so
}

// NewClient returns a client that lives until ctx ends. addr may list several NATS servers, with commas between.
//
// The embedded log must prove the client's secret: that of [Secret], or else $RELAY_LOG_SECRET. With neither, a client on loopback
// reads the one that the log has made, if it may. A NATS of your own needs TLS, unless it is on loopback and no other login user runs it.
func NewClient(ctx context.Context, addr string, options ...nats.Option) *Client {
	return &Client{ctx: ctx, addr: addr, options: options, turn: make(chan struct{}, 1)}
}

// Publish sequences publications in order, and returns their numbers once they are on disk. After an error, the first few may have been
// sequenced all the same. On a NATS of your own it waits for proof of that, and fails with [ErrNoSync] if a server says that it does not sync,
// or has one of the IDs from before it restarted.
func (c *Client) Publish(ctx context.Context, publications ...Publication) (seqs []uint64, err error) {
	return c.PublishWatched(ctx, func() {}, publications...)
}

// PublishWatched is Publish, and calls progress each time that the log has taken one.
func (c *Client) PublishWatched(ctx context.Context, progress func(), publications ...Publication) (seqs []uint64, err error) {
	pubs := withKeys(publications)
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout)
	defer cancel()
	var log uint64
	var began time.Time // by that log's clock, which is what expires an ID
	var sent time.Time  // the try that got the first of seqs, or zero if NATS already had any
	var obstacle error  // why it is waiting, though the log answers
	for done := len(pubs) == 0; !done; {
		l, err := c.connect(ctx)
		if err != nil {
			return nil, errors.Join(err, obstacle)
		}
		if log != l.log { // the first link, or the first to a log that has lost what this call has sent
			log, seqs, began = l.log, nil, l.clock.at(time.Now())
		} else if l.clock.at(time.Now()).Sub(began) > PublishTimeout {
			return nil, fmt.Errorf("%w: the log's clock has gone forward, so it may no longer know a retry", context.DeadlineExceeded)
		}
		if limit := l.maxPublication(); slices.ContainsFunc(pubs[len(seqs):], func(p keyed) bool { return p.exceeds(limit) }) {
			return nil, fmt.Errorf("%w: this log takes %d bytes", ErrTooLarge, limit)
		}
		if len(seqs) == 0 {
			sent = time.Now()
		}
		if len(seqs) < len(pubs) {
			var more []*jetstream.PubAck
			more, err = l.publish(ctx, pubs[len(seqs):])
			for _, ack := range more {
				c.confirm(receipt{log, ack.Sequence, pubs[len(seqs)].key})
				seqs = append(seqs, ack.Sequence)
				progress()
				if ack.Duplicate {
					sent = time.Time{}
				}
			}
		}
		if err == nil && len(seqs) == len(pubs) {
			err = l.awaitSaved(ctx, seqs, sent)
			done = err == nil
		}
		switch {
		case errors.Is(err, ErrUnfit), errors.Is(err, errUnproved):
			return nil, err
		case errors.Is(err, errFull):
			obstacle = err
			time.Sleep(trimInterval / 4)
		case errors.Is(err, ErrNoSync):
			if obstacle = err; ctx.Err() == nil {
				_ = l.try(func() error { _, err := l.info(); return err }) // the proof may be awaited of a log that has been replaced
			}
		case err != nil:
			l.cancel()
		}
	}
	return seqs, nil
}

// Fetch returns one or more of the messages that follow the given one, which
// must not be the latest. If those are no longer kept, it returns the oldest
// that are.
func (c *Client) Fetch(ctx context.Context, after uint64) (page []fanout.Message, err error) {
	err = c.call(ctx, func(l *link) (err error) {
		page, err = l.fetch(after)
		return err
	})
	return page, err
}

// Head returns the number of the latest message.
func (c *Client) Head(ctx context.Context) (head uint64, err error) {
	err = c.call(ctx, func(l *link) (err error) {
		head, err = l.head()
		return err
	})
	return head, err
}

// Created returns when the log was made, which tells it from one that has replaced it. It fails with [ErrNoStream] if none has.
func (c *Client) Created(ctx context.Context) (time.Time, error) {
	for {
		try, cancel := context.WithTimeout(ctx, time.Second)
		var created time.Time
		err := c.call(try, func(l *link) error {
			info, err := l.info()
			if err == nil {
				created = c.firstSaid(l.log, info.Created)
			}
			return err
		})
		cancel()
		if err == nil || ctx.Err() != nil || c.ctx.Err() != nil {
			return created, err
		} else if c.missing() {
			return created, ErrNoStream
		}
	}
}

// firstSaid keeps to one answer for one identity, whichever member of a cluster gives it.
func (c *Client) firstSaid(log uint64, created time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.log != log {
		c.log, c.created = log, created
	}
	return c.created
}

func (c *Client) missing() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.missingFor > missingPatience
}

// call is retry for something that should be quick.
func (c *Client) call(ctx context.Context, op func(*link) error) error {
	return c.retry(ctx, func(l *link) error { return l.try(func() error { return op(l) }) })
}

// retry repeats op, on a new link each time, until it succeeds or ctx ends.
func (c *Client) retry(ctx context.Context, op func(*link) error) error {
	for {
		l, err := c.connect(ctx)
		if err != nil {
			return err
		}
		if op(l) == nil {
			return nil
		}
		l.cancel()
	}
}

// connect returns a link that is not known to be broken.
func (c *Client) connect(ctx context.Context) (*link, error) {
	return c.connectUnless(ctx, func(error) bool { return false })
}

func (c *Client) connectUnless(ctx context.Context, final func(error) bool) (*link, error) {
	for ctx.Err() == nil {
		if l := c.current(); l != nil {
			return l, nil
		}
		select {
		case c.turn <- struct{}{}:
			c.redial()
			<-c.turn
			if err := c.lastFailure(); final(err) {
				return nil, err
			}
		case <-ctx.Done():
		case <-c.ctx.Done():
			return nil, c.ctx.Err()
		}
	}
	if err := c.lastFailure(); err != nil {
		return nil, fmt.Errorf("%w: %s", context.Cause(ctx), err.Error()) // which may be of a context too, and must not pass for this one
	}
	return nil, context.Cause(ctx)
}

func (c *Client) lastFailure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.failure
}

func (c *Client) current() *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil || c.link.ctx.Err() != nil {
		return nil
	}
	return c.link
}

func (c *Client) redial() {
	if c.current() != nil {
		return
	}
	time.Sleep(redialDelay)
	l, err := dial(c.ctx, c.addr, c.options)
	if err == nil {
		err = l.try(func() error { return c.testify(l) })
	}
	if err == nil {
		err = l.try(func() error { return c.recognise(l) })
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ctx.Err() == nil { // or this try says nothing about the log
		c.failure = err
	}
	if !errors.Is(err, jetstream.ErrStreamNotFound) {
		c.missedAt, c.missingFor = time.Time{}, 0
	} else {
		if !c.missedAt.IsZero() {
			c.missingFor += min(time.Since(c.missedAt), linkTimeout) // any more was a pause of this process
		}
		c.missedAt = time.Now()
	}
	switch {
	case refused(err) && time.Since(c.warned) > time.Minute:
		c.warned = time.Now()
		slog.Error("cannot use the backbone", "addr", Redact(c.addr), "err", err)
	case err != nil:
		slog.Debug("cannot reach the backbone", "addr", Redact(c.addr), "err", err)
	default:
		slog.Info("connected to the backbone", "addr", l.nc.ConnectedAddr())
		c.link = l
		context.AfterFunc(l.ctx, c.standBy)
	}
}
