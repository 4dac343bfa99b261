package hold

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/proxy/internal/awake"
)

// What the backend says has a place in the log. A subscription begins at the head that the log gave before the request.
// A reply, an unsubscription or a close follows the first head that the log gives after it is read:
//
//	look, request, ..., answer, look
//
// So a client misses nothing that is published while the backend is dealing with it. No place is exact,
// since a publication just before an answer and one just after it can reach the proxy alike.

// How long the log may be silent before a request goes ahead without its head.
const (
	longPatience  = 15 * time.Second       // if its answer is likely to subscribe, or a client is closing. That outlasts a cluster's election
	shortPatience = 4 * time.Second        // if not. That outlasts a restart
	plainPatience = 500 * time.Millisecond // for a plain request, which seldom needs the log, and can often be made again
)

// tolerance is how long after its answer a channel may end.
const tolerance = time.Second

var errStartInDoubt = errNoLog.because(errors.New("a new channel has a message that may be older than its request"))

var errEndInDoubt = errDoubt.because(errors.New("the log or the client was slow, and it has a message that may be newer than the answer that ends it"))

// A sighting is the log's head as the hub knew it.
type sighting struct {
	head  fanout.Position
	stale bool            // the log may have had more
	asked fanout.Position // see wait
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
	known fanout.Position // is older than the answer
	due   awake.Limit     // a pause does not count, as it does not if the answer comes during one
	head  uint64          // the log's, once the answer's last order to end something had been read
	heard bool
	late  bool // that head came after it was due
}

func (p *Proxy) arrive() arrival {
	return arrival{known: p.hub.Latest(), due: awake.After(tolerance)}
}

// hear places an order of a long answer as soon as it is read, though it is obeyed only after the last part.
func (a *arrival) hear(p *Proxy) {
	s := p.look(shortPatience, nil)
	a.head, a.heard, a.late = s.head.After, !s.stale, a.due.Passed()
}

// placeOfEnd returns where topics end. It fails if that is too long after a, and one of them has a message in between.
func (p *Proxy) placeOfEnd(a arrival, topics []string) (head uint64, err error) {
	if head = a.head; !a.heard {
		head, err = p.placeNow()
		a.late = a.due.Passed()
	}
	if err != nil || head == a.known.After || len(topics) == 0 || !a.late {
		return head, err
	}
	found, err := p.hasMessage(topics, a.known, head)
	if found {
		err = errEndInDoubt
	}
	return head, err
}

// unplaced is the place of a reply until the log answers. It waits in the queue, so the client's messages still reach the backend.
const unplaced = math.MaxUint64

func (p *Proxy) placeOfReply() uint64 {
	if s := p.look(shortPatience, nil); !s.stale {
		return s.head.After
	}
	return unplaced
}

// askForPlace needs the lock.
func (s *socket) askForPlace() {
	if s.Through == unplaced {
		s.head, s.placeBy = s.proxy.hub.Sync(), awake.After(s.proxy.Timeout)
	}
}

// placeReplies needs the lock.
func (o *outbox) placeReplies() {
	if o.head == nil || !isClosed(o.head) {
		return
	}
	latest := o.proxy.hub.Latest().After
	for i := range o.replies {
		o.replies[i].after = min(o.replies[i].after, latest)
	}
	o.head = nil
}

func (o *outbox) awaitsLog() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.head != nil
}
