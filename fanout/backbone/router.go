package backbone

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout"
)

const (
	// flushInterval is the least time between two batches to a worker, unless one is full.
	// Waking every worker for every message would cost more than serving clients.
	flushInterval = 5 * time.Millisecond
	// sessionTimeout ends the session of a worker that has gone silent.
	sessionTimeout = 10 * time.Second
	// preloaded is how many messages a new router starts with, so that workers
	// which come to it from another need not each read the archive.
	preloaded = 4096

	routersQueue = "routers"
	markHeader   = "Fanout-Mark"
)

// Route runs a router for as long as the client lives, and returns once it has
// caught up. A server runs one itself. Each reads every message, and a worker uses any one.
// Routers also discard the log's oldest messages.
func (c *Client) Route(ctx context.Context) error {
	c.routes.Store(true)
	serve, err := c.newRouter(ctx)
	if err != nil {
		c.routes.Store(false)
		return err
	}
	go c.keepTrimming()
	go func() {
		for err := error(nil); err == nil; serve, err = c.newRouter(c.ctx) {
			serve()
		}
	}()
	return nil
}

// newRouter returns once a router has caught up. serve runs it until the log loses messages, or the client ends.
func (c *Client) newRouter(ctx context.Context) (serve func(), err error) {
	for {
		var start fanout.Mark
		err := c.call(ctx, func(l *link) error {
			info, err := l.info()
			if err != nil {
				return err
			}
			head, err := l.head()
			gone := max(info.State.FirstSeq, 1) - 1 // a log that has lost all its messages goes on from their numbers
			start = fanout.Mark{Log: l.log, Seq: max(gone, head-min(head, preloaded))}
			return err
		})
		if err != nil {
			return nil, err
		}
		feed, added := c.newFeed(start), make(chan struct{}, 1)
		router := fanout.NewRouterOf(start.Log, start.Seq, feed.Sync)
		feed.expire, feed.deliver = router.Expire, func(m fanout.Message) {
			router.Add(m)
			select {
			case added <- struct{}{}:
			default:
			}
		}
		synced := feed.Sync()
		go feed.follow()
		select {
		case <-synced:
			return func() {
				go keepFlushing(feed.ctx, router, added)
				_ = c.retry(feed.ctx, func(l *link) error { return l.serveHubs(feed, router) })
				feed.release()
			}, nil
		case <-feed.Done():
		case <-ctx.Done():
			feed.stop()
			return nil, ctx.Err()
		}
	}
}

func keepFlushing(ctx context.Context, router *fanout.Router, added <-chan struct{}) {
	for {
		select {
		case <-added:
			router.Flush()
			time.Sleep(flushInterval)
		case <-ctx.Done():
			return
		}
	}
}

// A numbering puts a count before each batch, so that a lost one shows.
type numbering struct {
	sent, received uint64
	buffer         []byte
}

func (n *numbering) wrap(batch []byte) []byte {
	n.sent++
	n.buffer = append(binary.BigEndian.AppendUint64(n.buffer[:0], n.sent), batch...)
	return n.buffer
}

// unwrap fails for a batch that is out of turn, or empty.
func (n *numbering) unwrap(data []byte) (batch []byte, ok bool) {
	if n.received++; len(data) <= 8 || binary.BigEndian.Uint64(data) != n.received {
		return nil, false
	}
	return data[8:], true
}

type hubSession struct {
	*fanout.Session
	numbering
	heard time.Time
}

// serveHubs runs until the link breaks or the feed ends. A hub is known by the subject at which it
// listens. Its first request goes to any router, and the answer says where the rest go.
func (l *link) serveHubs(feed *Feed, router *fanout.Router) error {
	ctx := feed.ctx
	select {
	case <-feed.Sync(): // or what a cut has kept from the router would reach subscribers all at once, and make them slow
	case <-l.ctx.Done():
		return l.ctx.Err()
	case <-ctx.Done():
		return nil
	}
	requests, own := make(chan *nats.Msg, 1<<16), l.nc.NewInbox()
	inbox, err := l.nc.ChanSubscribe(own, requests)
	if err != nil {
		return err
	}
	defer inbox.Unsubscribe() //nolint:errcheck // fails only on a broken link
	finder, err := l.nc.QueueSubscribe(findSubject, routersQueue, func(m *nats.Msg) {
		mark, _ := router.Mark().MarshalText()
		_ = m.RespondMsg(&nats.Msg{Data: []byte(own), Header: nats.Header{markHeader: {string(mark)}}})
	})
	if err != nil {
		return err
	}
	sessions := map[string]*hubSession{}
	end := func(hub string) {
		sessions[hub].Close()
		delete(sessions, hub)
	}
	for sweep := time.Tick(pollInterval); l.ctx.Err() == nil && ctx.Err() == nil; {
		select {
		case m := <-requests:
			s := sessions[m.Reply]
			if s == nil {
				s = new(hubSession)
				s.Session = router.Open(func(batch []byte) { _ = l.nc.Publish(m.Reply, s.wrap(batch)) }) // the hub notices a loss
				sessions[m.Reply] = s
			}
			if batch, ok := s.unwrap(m.Data); ok {
				s.heard = time.Now()
				s.Receive(batch)
			} else {
				end(m.Reply)
			}
		case <-sweep:
			for hub, s := range sessions {
				if len(requests) > 0 { // its own may be among them. A hub that gave up would only ask for everything again
					s.Receive(nil)
				} else if time.Since(s.heard) > sessionTimeout {
					end(hub)
				}
			}
		case <-l.ctx.Done():
		case <-ctx.Done():
		}
	}
	_ = finder.Unsubscribe()
	for hub := range sessions {
		end(hub)
	}
	return l.ctx.Err()
}
