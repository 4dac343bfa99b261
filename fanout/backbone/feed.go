package backbone

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tidewater/relay/fanout"
)

// pollInterval bounds how long the loss of the very last message goes
// unnoticed. Any other loss shows when the next one arrives.
const pollInterval = 500 * time.Millisecond

// storedBacklog is how many messages may wait for a feed. It fetches those that it had no room for.
const storedBacklog = 1 << 15

var errFeedLost = errors.New("the log no longer has what the feed has delivered")

// A Feed delivers every message of every topic once, in order, as a router needs. It skips only messages that
// the backbone discarded before the feed could reach them.
type Feed struct {
	client  *Client
	ctx     context.Context
	stop    context.CancelFunc
	deliver func(fanout.Message)
	expire  func(seq uint64)
	last    fanout.Mark   // of the latest message delivered
	unseen  int64         // bytes delivered since the last survey
	wanted  chan struct{} // someone waits for next

	mu    sync.Mutex
	next  chan struct{}   // what Sync returns, until the backbone is asked
	asked []chan struct{} // what it returned before
}

// Follow calls deliver with each message after the given one, from one goroutine, until the feed is Done.
func (c *Client) Follow(after uint64, deliver func(fanout.Message)) *Feed {
	f := c.newFeed(fanout.Mark{Seq: after})
	f.deliver = deliver
	go f.follow()
	return f
}

func (c *Client) newFeed(after fanout.Mark) *Feed {
	f := &Feed{client: c, last: after, expire: func(uint64) {}, wanted: make(chan struct{}, 1), next: make(chan struct{})}
	f.ctx, f.stop = context.WithCancel(c.ctx)
	return f
}

// Done is closed when the client ends, or if the log has lost the latest message that was
// delivered. It may then have come back empty or older, so its numbers mean something else.
func (f *Feed) Done() <-chan struct{} { return f.ctx.Done() }

// Sync returns a channel that is closed once the feed has delivered all that
// was sequenced before this call. Concurrent callers share one round trip.
func (f *Feed) Sync() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	select {
	case f.wanted <- struct{}{}:
	default:
	}
	return f.next
}

// release frees those who wait for a feed that is Done.
func (f *Feed) release() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range append(f.asked, f.next) {
		close(c)
	}
	f.asked = nil
}

func (f *Feed) follow() {
	defer f.stop()
	_ = f.client.retry(f.ctx, func(l *link) error {
		if err := f.run(l); !errors.Is(err, errFeedLost) {
			return err
		}
		return nil
	})
}

// A survey is how far the feed should have got.
type survey struct {
	head uint64
	err  error
}

// run reads only from l, and only once that has shown that it leads to the same log.
func (f *Feed) run(l *link) error {
	stored := make(chan *nats.Msg, storedBacklog)
	sub, err := l.nc.ChanSubscribe(storedSubject, stored)
	if err != nil {
		return err
	}
	defer sub.Unsubscribe() //nolint:errcheck // fails only on a broken link
	f.last.Log = cmp.Or(f.last.Log, l.log)
	err = f.check(l, f.last)
	surveys, ticks, retention := make(chan survey, 1), time.Tick(pollInterval), retentionOf(l.stream.CachedInfo().Config)
	for asking, wanted, due := false, true, false; err == nil; {
		if due = due || retention > 0 && f.unseen > retention/8; !asking && (wanted || due) {
			f.ask(l, due, surveys)
			asking, wanted, due = true, false, false
		}
		select {
		case m := <-stored:
			err = f.receive(l, m)
		case s := <-surveys:
			asking, err = false, f.reach(l, s, stored)
		case <-f.wanted:
			wanted = true
		case <-ticks:
			due = true
		case <-l.ctx.Done():
			err = l.ctx.Err()
		case <-f.ctx.Done():
			return nil
		}
	}
	return err
}

// ask has the backbone surveyed while the feed carries on.
func (f *Feed) ask(l *link, thorough bool, answer chan<- survey) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ctx.Err() != nil {
		return
	} else if thorough {
		f.unseen = 0
	}
	f.asked, f.next = append(f.asked, f.next), make(chan struct{})
	go func(last fanout.Mark) {
		var s survey
		s.err = l.try(func() (err error) {
			s.head, err = l.head()
			return err
		})
		if s.err == nil && (thorough || s.head < last.Seq) {
			s.err = f.check(l, last)
		}
		answer <- s
	}(f.last)
}

// reach delivers all that a survey found, and tells those who waited for it.
func (f *Feed) reach(l *link, s survey, stored <-chan *nats.Msg) error {
	for s.err == nil && f.last.Seq < s.head && len(stored) > 0 {
		s.err = f.receive(l, <-stored)
	}
	if s.err != nil {
		return s.err
	} else if err := f.fetchThrough(l, s.head); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.asked {
		close(c)
	}
	f.asked = nil
	return nil
}

// check fails if the log has lost the marked message.
func (f *Feed) check(l *link, last fanout.Mark) error {
	var held bool
	err := l.try(func() (err error) {
		var info *jetstream.StreamInfo
		if held, info, err = l.holds(last); held {
			f.expire(expiring(info))
		}
		return err
	})
	if err == nil && !held {
		return errFeedLost
	}
	return err
}

// expiring estimates the latest message that has had half of its time in the log.
func expiring(info *jetstream.StreamInfo) uint64 {
	discarded, half := max(info.State.FirstSeq, 1)-1, retentionOf(info.Config)/2
	if half <= 0 || info.State.Bytes <= uint64(half) {
		return discarded
	}
	return discarded + uint64(float64(info.State.Msgs)*(1-float64(half)/float64(info.State.Bytes)))
}

func (f *Feed) receive(l *link, stored *nats.Msg) error {
	m, err := decode(stored)
	if err != nil || m.Seq <= f.last.Seq && m.Stamp > f.last.Stamp { // word of a loss, or a number that is used again
		return f.check(l, f.last)
	} else if err := f.fetchThrough(l, m.Seq-1); err != nil {
		return err
	}
	f.advance(m)
	return nil
}

// fetchThrough fills the gap up to seq.
func (f *Feed) fetchThrough(l *link, seq uint64) error {
	for f.last.Seq < seq {
		var page []fanout.Message
		err := l.try(func() (err error) {
			page, err = l.fetch(f.last.Seq)
			return err
		})
		if err == nil {
			err = f.check(l, f.last) // or the page may be of another history
		}
		if err != nil {
			return err
		}
		for _, m := range page {
			f.advance(m)
		}
	}
	return nil
}

func (f *Feed) advance(m fanout.Message) {
	if m.Seq > f.last.Seq {
		f.last.Seq, f.last.Stamp, f.unseen = m.Seq, m.Stamp, f.unseen+int64(len(m.Payload))
		f.deliver(m)
	}
}
