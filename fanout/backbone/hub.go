package backbone

import (
	"context"
	"errors"
	"time"

	"github.com/nats-io/nats.go"

	"github.com/tidewater/relay/fanout"
)

// hubBacklog is how many batches may wait for a hub. Beyond that its session starts again.
const hubBacklog = 4096

var errSessionLost = errors.New("the router's session has ended")

// NewHub returns a hub that is fed for as long as the client lives, once it has
// reached a router. See [fanout.NewHub] for format.
func (c *Client) NewHub(ctx context.Context, format func(fanout.Message) []byte) (*fanout.Hub, error) {
	hub := fanout.NewHub(c, format)
	var patience queuePatience
	go c.retry(c.ctx, func(l *link) error { return c.feed(l, hub, &patience) }) //nolint:errcheck // ends with the client
	select {
	case <-hub.Sync():
		return hub, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// findRouter breaks a link that leads to none, unless the client's own may be catching up on that very link.
func (c *Client) findRouter(l *link) (found *nats.Msg, err error) {
	for found == nil && err == nil {
		err = l.try(func() (err error) {
			routers, err := l.newInquiry(findSubject, nil)
			if err != nil {
				return err
			}
			defer routers.close()
			if found, err = routers.ask(); errors.Is(err, nats.ErrNoResponders) && c.routes.Load() {
				time.Sleep(redialDelay)
				return nil
			}
			return err
		})
	}
	return found, err
}

// A queuePatience is how long a hub waits for a router's first answer. After an outage every hub asks for all of its topics at once.
// One that gives up leaves its request in the queue, and adds another, so with too little patience nobody would ever be served.
type queuePatience struct{ doublings int }

func (p *queuePatience) beats() int { return embeddedBeats << p.doublings }

func (p *queuePatience) learn(answered bool, waited time.Duration) {
	const mostDoublings = 5
	if answered {
		p.doublings = 0
	} else if waited >= time.Duration(p.beats())*beat {
		p.doublings = min(p.doublings+1, mostDoublings)
	}
}

// feed carries one session between a hub and a router, and returns what ended it.
func (c *Client) feed(l *link, hub *fanout.Hub, patience *queuePatience) error {
	found, err := c.findRouter(l)
	if err != nil {
		return err
	}
	var mark fanout.Mark
	if err := mark.UnmarshalText([]byte(found.Header.Get(markHeader))); err != nil {
		return err
	} else if err := hub.Meet(l.ctx, mark); err != nil {
		return err
	}
	router, own, batches := string(found.Data), l.nc.NewInbox(), make(chan *nats.Msg, hubBacklog)
	if _, err := l.nc.ChanSubscribe(own, batches); err != nil {
		return err
	}
	silence, began := l.watch.begin(patience.beats()), time.Now()
	defer silence.end()
	hub.Reset()
	var count numbering
	defer func() { patience.learn(count.received > 0, time.Since(began)) }()
	ask := func() (err error) {
		for _, batch := range hub.Requests() {
			err = errors.Join(err, l.nc.PublishRequest(router, own, count.wrap(batch)))
		}
		return err
	}
	heard := time.Now()
	for poll := time.Tick(pollInterval); err == nil; {
		select {
		case m := <-batches:
			// From now on the router speaks at least every pollInterval.
			if silence.renewFor(linkBeats); time.Since(heard) > pollInterval*3/2 {
				hub.Late()
			}
			heard = time.Now()
			batch, ok := count.unwrap(m.Data)
			if !ok {
				return errSessionLost
			}
			err = hub.Receive(batch)
		case <-hub.Asking():
			err = ask()
		case <-poll:
			hub.Sync()
			err = ask() // even if the last request is unanswered, so that its loss shows
		case <-l.ctx.Done():
			err = l.ctx.Err()
		}
	}
	return err
}
