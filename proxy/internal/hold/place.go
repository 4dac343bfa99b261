package hold

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/fanout/backbone"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// What the backend says of a client's channels has a place in the log. A subscription begins
// at the head that the log gave before the request. An unsubscription, or a close, comes at its head when the answer arrived:
//
//	look, request, ..., answer, placeOfEnd
//
// So a client misses nothing that is published while the backend is dealing with it.

// How long the log may be silent before a request goes ahead without its head.
const (
	longPatience  = 15 * time.Second       // if its answer is likely to subscribe, or a client is closing. That outlasts a cluster's election
	shortPatience = 4 * time.Second        // if not. That outlasts a restart
	plainPatience = 500 * time.Millisecond // for a plain request, which seldom needs the log, and can often be made again
)

// prompt is how soon the log must give its head for that to be an answer's place.
const prompt = 25 * time.Millisecond

// clockMargin is more than a reading of the log's clock runs ahead, which is by the way there.
const clockMargin = 100 * time.Millisecond

var errStartInDoubt = errNoLog.because(errors.New("a new channel has a message that may be older than its request"))

var errEndInDoubt = errNoLog.because(errors.New("its clock was set, and a channel has a message that may be newer than the answer that ends it"))

// A logClock is a backbone.Clock, which a test may watch.
type logClock interface {
	Now() backbone.Moment
	HeadAt(ctx context.Context, m backbone.Moment, low, high uint64) (least, most uint64, err error)
}

// A sighting is the log's head as the hub knew it.
type sighting struct {
	head  fanout.Position
	stale bool            // the log may have had more
	asked fanout.Position // see wait
	sent  arrival         // of the request, if it is stale
}

// mend finds the head that a stale sighting has missed, by the log's clock. It fails if a message of topics is too near to tell.
func (s *sighting) mend(p *Proxy, topics []string) (err error) {
	if !s.stale {
		return nil
	}
	earlier, surely := s.sent, s.head
	earlier.at.Time = earlier.at.Add(-clockMargin)
	if surely.After, err = p.placeOfEnd(earlier, topics); err != nil {
		return err
	} else if s.head.After, err = p.placeOfEnd(s.sent, topics); err != nil {
		return err
	}
	s.asked.After = max(s.asked.After, s.head.After)
	found, err := p.hasMessage(topics, surely, s.head.After)
	if found {
		err = errStartInDoubt
	}
	return err
}

// A question is the oldest that the log may have yet to answer.
type question struct {
	asked    awake.Limit
	answered <-chan struct{}
}

// look waits for the log's head until the log has been silent for patience. So an outage holds requests up only as it begins.
func (p *Proxy) look(patience time.Duration, moving <-chan struct{}) sighting {
	synced := p.hub.Sync()
	for answering := true; answering && !isClosed(synced); answering = p.awaitLog(patience, moving) {
		if q := p.question.Load(); q == nil || isClosed(q.answered) {
			p.question.CompareAndSwap(q, &question{awake.After(0), synced})
		}
	}
	stale := !isClosed(synced)
	return sighting{head: p.hub.Latest(), stale: stale}
}

// look comes before a socket's turn, so that it can move while it waits.
func (s *socket) look() sighting {
	switch {
	case !s.Controlled || s.closing() != nil:
		return sighting{}
	case s.proxy.joins.Load():
		return s.proxy.look(longPatience, s.ws.Moving())
	}
	return s.proxy.look(shortPatience, s.ws.Moving())
}

// awaitLog reports whether the oldest question is answered within patience.
func (p *Proxy) awaitLog(patience time.Duration, moving <-chan struct{}) bool {
	q := p.question.Load()
	if q == nil || isClosed(q.answered) {
		return true
	}
	late := make(chan struct{})
	defer awake.AfterFunc(q.asked.Left()+patience, func() { close(late) }).Stop()
	select {
	case <-q.answered:
		return true
	case <-late:
	case <-moving:
	}
	return false
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// placeOf returns where topics begin, for a request that followed s. If s is stale, a later message
// may be from before the request or after it. So it fails unless those topics have none.
func (p *Proxy) placeOf(s sighting, topics []string) (fanout.Position, error) {
	if !s.stale || len(topics) == 0 {
		return s.head, nil
	}
	found, err := p.hasMessage(topics, s.head, math.MaxUint64)
	if found {
		err = errStartInDoubt
	}
	return s.head, err
}

// hasMessage reports whether any of topics has one after from, and up to through.
func (p *Proxy) hasMessage(topics []string, from fanout.Position, through uint64) (bool, error) {
	var positions []fanout.Position
	for _, from.Topic = range topics {
		positions = append(positions, from)
	}
	scout := p.hub.NewSubscriber(positions, func() {})
	defer scout.Leave()
	head, err := p.placeNow()
	return err == nil && scout.Owed(min(head, through)), err
}

// placeNow returns the last message that has been published.
func (p *Proxy) placeNow() (uint64, error) {
	ctx, cancel := awake.WithTimeout(context.Background(), p.Timeout)
	defer cancel()
	select {
	case <-p.hub.Sync():
		return p.hub.Latest().After, nil
	case <-ctx.Done():
		return 0, errNoLog
	}
}

// An arrival is an answer's, or that of a long one's first part.
type arrival struct {
	known fanout.Position
	at    backbone.Moment
	head  uint64    // the log's next
	heard time.Time // when that came; zero if it has not
}

func (p *Proxy) arrive() arrival {
	return arrival{known: p.hub.Latest(), at: p.clock.Now()} // in this order, or a pause between them would let a later message in
}

// arriveInPart is for an answer that may yet end a channel.
func (p *Proxy) arriveInPart() arrival {
	a := p.arrive()
	if s := p.look(shortPatience, nil); !s.stale {
		a.head, a.heard = s.head.After, time.Now()
	}
	return a
}

// placeOfEnd is the head that followed a, less what was published while it waited for a slow log. It fails if a message of topics is in doubt.
func (p *Proxy) placeOfEnd(a arrival, topics []string) (_ uint64, err error) {
	if a.heard.IsZero() {
		a.head, err = p.placeNow()
		a.heard = time.Now()
	}
	known, head := a.known, a.head
	if err != nil || head == known.After || a.heard.Sub(a.at.Time) < prompt {
		return head, err
	}
	ctx, cancel := awake.WithTimeout(context.Background(), p.Timeout)
	defer cancel()
	if known.After, head, err = p.clock.HeadAt(ctx, a.at, known.After, head); err != nil {
		return 0, errNoLog
	} else if known.After == head {
		return head, nil
	}
	found, err := p.hasMessage(topics, known, head)
	if found {
		err = errEndInDoubt
	}
	return head, err
}
