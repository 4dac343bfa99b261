package backbone

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nats-io/nats.go"
)

// A cluster's member that has lost power refuses nothing, so it would take all of a dial's time. Its turn is therefore shared with the next member's.

// headStart is how long an address may be silent before another is tried beside it.
const headStart = 250 * time.Millisecond

// errTaken has the words for which NATS passes an address over, and keeps no error.
var errTaken = errors.New("connection refused: another try has this address")

// A race is the tries at one link. Each goes through NATS's list of addresses, and leaves out those that another has taken.
type race struct {
	taken   sync.Map
	waiting atomic.Pointer[time.Time] // since when the latest address has been silent; nil once it has greeted or refused
}

// take is called before each address is dialled, and answered once that has spoken or refused.
func (r *race) take(addr string) (answered func(), err error) {
	if _, taken := r.taken.LoadOrStore(addr, nil); taken {
		return nil, errTaken
	}
	since := new(time.Time)
	*since = time.Now()
	r.waiting.Store(since)
	return func() { r.waiting.CompareAndSwap(since, nil) }, nil
}

// needsAnother is true once for each silent address.
func (r *race) needsAnother() bool {
	since := r.waiting.Load()
	return since != nil && time.Since(*since) >= headStart && r.waiting.CompareAndSwap(since, nil)
}

// connectAny returns a link to the first server that answers.
func connectAny(ctx context.Context, addr string, options []nats.Option) (*link, error) {
	type result struct {
		*link
		err error
	}
	var r race
	results, tries := make(chan result), map[*link]bool{}
	start := func() {
		l := newLink(ctx, addr, &r)
		tries[l] = true
		go func() { results <- result{l, l.try(func() error { return l.connect(addr, options) })} }()
	}
	defer func() {
		for l := range tries {
			l.cancel()
			go func() { <-results }()
		}
	}()
	var failure error
	start()
	for looks := time.Tick(headStart / 4); len(tries) > 0; {
		select {
		case <-looks:
			if r.needsAnother() {
				start()
			}
		case try := <-results:
			if delete(tries, try.link); try.err == nil {
				return try.link, nil
			} else if failure == nil || errors.Is(failure, nats.ErrNoServers) || refused(try.err) {
				failure = try.err
			}
		}
	}
	return nil, failure
}
