package hold

import (
	"context"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// What the backend says of a client's channels has a place in the log. A subscription begins
// where the log was before the request. An unsubscription, or a close, comes where it was at the answer:
//
//	look, request, ..., answer, placeNow
//
// So a client misses nothing that is published while the backend is dealing with it.

const (
	// lookPatience is how long a request waits for the log. Most have no need of it.
	lookPatience = 100 * time.Millisecond
	// prompt is how soon the log must give its head for that to count as the head when it was asked.
	prompt = 20 * time.Millisecond
)

// A sighting is a time, and the log's head as the hub then knew it.
type sighting struct {
	at    time.Time
	head  fanout.Position
	stale bool   // the log may have had more
	given uint64 // the last that the client had been sent, perhaps by another proxy, and of a log that has gone
}

// look does not wait for a log that has yet to answer an earlier question.
func (p *Proxy) look() sighting {
	overdue := p.overdue.Load()
	stale := overdue != nil && !isClosed(*overdue)
	if !stale {
		synced := p.hub.Sync()
		select {
		case <-synced:
		case <-time.After(lookPatience):
			stale = true
			p.overdue.Store(&synced)
		}
	}
	return sighting{at: time.Now(), head: p.hub.Latest(), stale: stale}
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// placeOf returns the position of the last message that was published before s.
func (p *Proxy) placeOf(s sighting) (fanout.Position, error) {
	if !s.stale {
		return s.head, nil
	}
	ctx, cancel := awake.WithTimeout(context.Background(), p.Timeout)
	defer cancel()
	head, err := p.catchUp(ctx)
	if err == nil && head.Mark.Log != s.head.Mark.Log {
		return s.head, nil // the log has lost messages since, which its subscriber will be told
	} else if err == nil {
		var least, most uint64
		least, most, err = p.archive.HeadAt(ctx, s.at, s.head.After, head.After)
		head.After = min(max(least, s.given), most) // or a channel that the client has just left would repeat
	}
	if err != nil {
		return head, errNoLog
	}
	return head, nil
}

// placeNow returns the last message that has been published. Unless it must be exact, it may return a later one.
func (p *Proxy) placeNow(exact bool) (uint64, error) {
	ctx, cancel := awake.WithTimeout(context.Background(), p.Timeout)
	defer cancel()
	known, asked := p.hub.Latest().After, time.Now()
	head, err := p.catchUp(ctx)
	if err == nil && exact && time.Since(asked) > prompt {
		_, head.After, err = p.archive.HeadAt(ctx, asked, known, head.After)
	}
	if err != nil {
		return 0, errNoLog
	}
	return head.After, nil
}

func (p *Proxy) catchUp(ctx context.Context) (head fanout.Position, err error) {
	select {
	case <-p.hub.Sync():
		return p.hub.Latest(), nil
	case <-ctx.Done():
		return head, ctx.Err()
	}
}
