package relaytest

import (
	"errors"
	"fmt"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
)

var errNothingToMove = errors.New("the worker holds no connection")

// Move hands every connection of one worker to another. Like the real agent,
// it tries again while a connection is kept by Stay. It fails the test if there
// is nothing to move, if the target refuses, or if the application closes a
// connection instead of handing it off. Handlers must be running on other
// goroutines; to play one from the test itself, use Ask.
func (f *Fleet) Move(from, to Endpoint) {
	f.t.Helper()
	f.must(f.persist(from, func(h *Handoff) error { return h.moveTo(f.worker(to)) }))
}

// Abort is a Move that fails after the application has called Handoff, so every
// connection comes out of the same worker's Accept again.
func (f *Fleet) Abort(at Endpoint) {
	f.t.Helper()
	f.must(f.persist(at, (*Handoff).abort))
}

// TryMove makes one attempt at a Move. The error gives the reason for each
// connection that stayed.
func (f *Fleet) TryMove(from, to Endpoint) error {
	f.t.Helper()
	return f.Ask(from).MoveTo(to)
}

// persist repeats a handoff for the connections that their source kept.
func (f *Fleet) persist(at Endpoint, finish func(*Handoff) error) error {
	f.t.Helper()
	h := f.Ask(at)
	f.mu.Lock()
	defer f.mu.Unlock()
	for began := time.Now(); ; {
		err := finish(h)
		if len(h.kept) == 0 || h.refused || h.source.stationary || time.Since(began) > patience {
			return err
		}
		f.awaitNews()
		if h = f.ask(h.source, func(s *socket) bool { return h.kept[s.origin] }); len(h.passengers) == 0 {
			_ = h.abort()
			return nil // they have ended meanwhile
		}
	}
}

// A Handoff is a move in progress. It ends with MoveTo, Abort or Withdraw.
type Handoff struct {
	target     *worker // once it has been offered them, and so is owed a verdict
	fleet      *Fleet
	id         uint64
	source     *worker
	passengers map[uint64]*passenger
	kept       map[uint64]bool // the origins of sockets that the source did not yield
	refused    bool            // trying again would not help
}

// A passenger is one socket of a handoff, with its legs.
type passenger struct {
	*socket
	loan    workerlink.Entry // once yielded
	adopted bool
	refusal error
}

// Ask asks a worker for all its connections. When it returns, their Reads
// return relay.ErrMoving.
func (f *Fleet) Ask(at Endpoint) *Handoff {
	f.t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	w := f.worker(at)
	f.must(f.catchUp(w))
	h := f.ask(w, everySocket)
	f.must(f.catchUp(w))
	return h
}

func everySocket(*socket) bool { return true }

// ask starts a handoff of the chosen sockets, but for those in another.
func (f *Fleet) ask(w *worker, chosen func(*socket) bool) *Handoff {
	f.lastHandoff++
	h := &Handoff{fleet: f, id: f.lastHandoff, source: w, passengers: map[uint64]*passenger{}, kept: map[uint64]bool{}}
	f.handoffs[h.id] = h
	defer w.cork()()
	for cookie, s := range w.sockets {
		if chosen(s) && f.handoffs[s.handoff] == nil {
			s.handoff = h.id
			h.passengers[cookie] = &passenger{socket: s}
			w.yield(h.id, cookie)
		}
	}
	return h
}

func (f *Fleet) passenger(handoff, cookie uint64) *passenger {
	if h := f.handoffs[handoff]; h != nil {
		return h.passengers[cookie]
	}
	return nil
}

// MoveTo waits for the application to call Handoff, and offers each connection
// to another worker. The error gives the reason for each one that stayed.
func (h *Handoff) MoveTo(to Endpoint) error {
	h.fleet.t.Helper()
	h.fleet.mu.Lock()
	defer h.fleet.mu.Unlock()
	return h.moveTo(h.fleet.worker(to))
}

// Abort waits for the application to call Handoff, and gives the connections
// back. The error gives the reason for each one that was never given up.
func (h *Handoff) Abort() error {
	h.fleet.mu.Lock()
	defer h.fleet.mu.Unlock()
	return h.abort()
}

// Withdraw gives up without waiting, as the agent does when the application is late.
func (h *Handoff) Withdraw() {
	h.fleet.mu.Lock()
	defer h.fleet.mu.Unlock()
	_ = h.decide(nil)
}

func (h *Handoff) abort() error { return errors.Join(h.awaitYields(), h.decide(nil)) }

func (h *Handoff) moveTo(target *worker) error {
	late := h.awaitYields()
	h.target = target
	uncork := target.cork()
	for _, p := range h.passengers {
		if p.loan.HasFD && h.fleet.handoffs[h.id] != nil {
			target.adopt(h.id, p)
		}
	}
	uncork()
	unanswered := h.awaitEach("the target to check the state", target, func(p *passenger) bool {
		return p.adopted || !p.loan.HasFD
	})
	return errors.Join(late, unanswered, h.decide(target))
}

func (h *Handoff) awaitYields() error {
	if len(h.passengers) == 0 {
		return errNothingToMove
	}
	return h.awaitEach("the application to call Handoff", h.source, func(p *passenger) bool {
		return p.loan.HasFD
	})
}

func (h *Handoff) awaitEach(what string, w *worker, done func(*passenger) bool) error {
	for _, p := range h.passengers {
		if err := h.fleet.await(what, func() bool { return done(p) || p.refusal != nil || w.gone }); err != nil {
			return err
		}
	}
	return nil
}

// decide gives each socket its verdict, and returns once those have taken effect.
func (h *Handoff) decide(target *worker) error {
	if h.fleet.handoffs[h.id] == nil {
		return errors.New("the handoff has already ended")
	}
	delete(h.fleet.handoffs, h.id)
	h.fleet.changed.Broadcast()
	var errs []error
	uncork := h.source.cork()
	for _, p := range h.passengers {
		if p.refusal != nil {
			errs = append(errs, fmt.Errorf("client %s: %w", p.client, p.refusal))
		}
		h.settle(p, target)
	}
	uncork()
	errs = append(errs, h.fleet.catchUp(h.source))
	for _, client := range h.fleet.abandoned {
		h.refused = true
		errs = append(errs, fmt.Errorf("client %s was closed instead of handed off, which would stop a drain", client))
	}
	h.fleet.abandoned = nil
	if target != nil {
		errs = append(errs, h.fleet.catchUp(target))
	}
	return errors.Join(errs...)
}

func (h *Handoff) settle(p *passenger, target *worker) {
	if closeGroup(p.loan); !p.loan.HasFD {
		h.kept[p.origin] = true
	}
	if p.adopted {
		h.source.release(h.id, p.socket)
		target.sockets[p.cookie] = p.socket
		target.resume(h.id, p.socket)
		return
	}
	if target != nil && p.loan.HasFD {
		h.refused = true
		if target != h.source {
			target.release(h.id, p.socket)
		}
	}
	h.source.resume(h.id, p.socket)
}
