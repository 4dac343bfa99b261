package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
)

// requests are one step's questions to the workers of a handoff. Their replies go to whoever waits, and not to the loop.
type requests struct {
	step    workerlink.Step
	flags   workerlink.Flags
	handoff handoff.ID
	all     []*request
}

// A request is one worker's part. Its replies' lock guards it while it is pending.
type request struct {
	worker  *worker // nil if it has left
	sockets []handoff.SocketID
	replies []answer // for each socket; one that names none has not come
	missing int
	next    int // where the next reply is likely to belong
	done    chan struct{}
}

type requestKey struct {
	handoff handoff.ID
	reply   workerlink.Step
}

// pending has a link's requests.
type pending struct {
	mu       sync.Mutex
	requests map[requestKey]*request
	ended    bool
}

func (rs *requests) key() requestKey { return requestKey{rs.handoff, rs.step.Reply()} }

func (rs *requests) to(w *worker) *request {
	for _, r := range rs.all {
		if r.worker == w {
			return r
		}
	}
	return nil
}

func (rs *requests) add(w *worker, socket handoff.SocketID) {
	r := rs.to(w)
	if r == nil {
		r = &request{worker: w, done: make(chan struct{})}
		rs.all = append(rs.all, r)
	}
	r.sockets = append(r.sockets, socket)
}

func (rs *requests) send() {
	for _, r := range rs.all {
		r.replies, r.missing = make([]answer, len(r.sockets)), len(r.sockets)
		if r.worker == nil || !r.worker.pending.begin(rs.key(), r) {
			close(r.done)
			continue
		}
		inParts(rs.step, r.sockets, func(sockets []handoff.SocketID) {
			r.worker.sendBatch(workerlink.Batch{Step: rs.step, Flags: rs.flags, Handoff: uint64(rs.handoff)}, len(sockets), func(i int) workerlink.Entry {
				return workerlink.Entry{Socket: cookieOf(sockets[i])}
			})
		})
	}
}

// await ends the requests, once all have their replies or have lost their links, or when its patience is over.
func (rs *requests) await(patience time.Duration) {
	// In two halves, so that a pause of the whole agent leaves the workers one.
	timer, halves := time.NewTimer(patience/2), 2
	defer timer.Stop()
	for _, r := range rs.all {
		for waiting := true; waiting && halves > 0; {
			select {
			case <-r.done:
				waiting = false
			case <-timer.C:
				halves--
				timer.Reset(patience / 2)
			}
		}
		if r.worker != nil {
			r.worker.pending.withdraw(rs.key())
		}
	}
}

// replyFor returns nil if none has come. It is for after await.
func (rs *requests) replyFor(w *worker, socket handoff.SocketID) (_ *answer, asked bool) {
	r := rs.to(w)
	if r == nil {
		return nil, false
	}
	i := r.find(socket)
	if i < 0 || r.replies[i].socket == 0 {
		return nil, i >= 0
	}
	return &r.replies[i], true
}

// find is quick if it is called in order.
func (r *request) find(socket handoff.SocketID) int {
	i := r.next % len(r.sockets)
	if r.sockets[i] != socket {
		i = slices.Index(r.sockets, socket)
	}
	r.next = i + 1
	return i
}

func (p *pending) begin(key requestKey, r *request) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended {
		return false
	} else if p.requests == nil {
		p.requests = map[requestKey]*request{}
	}
	p.requests[key] = r
	return true
}

func (p *pending) withdraw(key requestKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.requests, key)
}

// take reports whether the reply was still wanted.
func (p *pending) take(key requestKey, a answer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.requests[key]
	if r == nil {
		return false
	}
	i := r.find(a.socket)
	if i < 0 || r.replies[i].socket != 0 {
		return false
	}
	r.replies[i] = a
	if r.missing--; r.missing == 0 {
		delete(p.requests, key)
		close(r.done)
	}
	return true
}

// end is for a link that has.
func (p *pending) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.requests {
		close(r.done)
	}
	p.requests, p.ended = nil, true
}
