package relaytest

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/tidewater/relay"
	library "github.com/tidewater/relay/internal/worker"
	"github.com/tidewater/relay/internal/workerlink"
)

// A worker is what the fake agent knows of one link. The fleet's lock guards it.
type worker struct {
	link                  *workerlink.Link
	port                  int
	ready, retiring, gone bool
	stationary, groups    bool
	sockets               map[uint64]*socket // the first of each group
	lentLegs              []lentLeg          // of its next Yielded or Suspended
	clients               map[string]bool    // accepted, and not yet noticed by Dial
	caughtUp              uint64             // the latest probe that it has answered
}

type socket struct {
	cookie          uint64
	origin          uint64 // its first cookie: a leg takes the place of a client that ends
	client, service string
	handoff         uint64 // its latest
	epoch           uint32
	legs            []*workerlink.Leg
	groupService    string
}

func (f *Fleet) acceptWorkers() {
	for {
		c, err := f.agent.AcceptUnix()
		if err != nil {
			return
		}
		f.admit(c)
	}
}

func (f *Fleet) admit(c *net.UnixConn) {
	w := &worker{link: workerlink.New(c), sockets: map[uint64]*socket{}, clients: map[string]bool{}}
	f.mu.Lock()
	f.workers = append(f.workers, w)
	if f.ended {
		_ = w.link.Close()
	}
	f.mu.Unlock()
	f.spawn(func() { f.listenTo(w) })
}

func (f *Fleet) listenTo(w *worker) {
	defer w.link.Close()
	for gone := false; !gone; {
		m, fd, err := w.link.Receive()
		if errors.Is(err, workerlink.ErrMalformed) {
			f.t.Errorf("relaytest: %v", err)
		}
		gone = err != nil
		f.mu.Lock()
		if w.gone = gone; gone {
			clear(w.sockets)
			closeLegs(w.takeLegs())
		} else if kept := f.note(w, m, fd); !kept && fd != workerlink.NoFD {
			workerlink.CloseDescriptor(fd)
		}
		if m.GetDeclined() == nil && m.GetYielded() == nil && m.GetAdopted() == nil {
			f.news++
		}
		f.changed.Broadcast()
		f.mu.Unlock()
	}
}

// note records a worker's message, and reports whether it kept the descriptor.
func (f *Fleet) note(w *worker, m *workerlink.Message, fd int) bool {
	switch body := m.GetBody().(type) {
	case *workerlink.Message_Hello:
		w.port = int(body.Hello.GetPort())
		w.retiring, w.stationary = !body.Hello.GetListening(), body.Hello.GetStationary()
		if w.groups = body.Hello.GetGroups(); w.groups {
			_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Vips{Vips: &workerlink.Vips{Dials: true}}}, workerlink.NoFD)
		}
	case *workerlink.Message_Ready:
		w.ready = true
	case *workerlink.Message_Opened:
		o := body.Opened
		w.sockets[o.GetSocket()] = &socket{
			cookie: o.GetSocket(), client: o.GetClient(), service: o.GetService(), epoch: o.GetEpoch(),
			origin: o.GetSocket(), legs: o.GetLegs(), groupService: o.GetGroupService(),
		}
		w.clients[o.GetClient()] = true
		f.accepted++
	case *workerlink.Message_Closed:
		f.noteClosed(w, body.Closed.GetSocket())
	case *workerlink.Message_Dial:
		f.dial(w, body.Dial)
	case *workerlink.Message_Leg:
		w.lentLegs = append(w.lentLegs, lentLeg{body.Leg.GetCargo(), fd})
		return true
	case *workerlink.Message_Abandoned:
		if s := w.sockets[body.Abandoned.GetSocket()]; s != nil {
			f.abandoned = append(f.abandoned, s.client)
		}
	case *workerlink.Message_Retire:
		w.retiring = true
		f.spawn(func() { f.retire(w) })
	case *workerlink.Message_Yielded:
		if p := f.passenger(body.Yielded.GetHandoff(), body.Yielded.GetSocket()); p != nil && p.refusal == nil && len(p.legs) == len(w.lentLegs) {
			p.fd, p.cargo, p.lentLegs = fd, body.Yielded.GetCargo(), w.takeLegs()
			return true
		}
		closeLegs(w.takeLegs())
	case *workerlink.Message_Suspended:
		closeLegs(w.takeLegs())
		if s := w.sockets[body.Suspended.GetSocket()]; s != nil {
			s.handoff = body.Suspended.GetHandoff()
			f.findVerdict(w, s)
		}
	case *workerlink.Message_Adopted:
		if p := f.passenger(body.Adopted.GetHandoff(), body.Adopted.GetSocket()); p != nil {
			p.adopted = true
		}
	case *workerlink.Message_Declined:
		if body.Declined.GetSocket() == noSocket {
			w.caughtUp = body.Declined.GetHandoff()
		} else if p := f.passenger(body.Declined.GetHandoff(), body.Declined.GetSocket()); p != nil {
			p.refusal = errors.New(body.Declined.GetReason())
		}
	}
	return false
}

// findVerdict is for a socket that was suspended when its link ended.
func (f *Fleet) findVerdict(w *worker, s *socket) {
	f.spawn(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for f.handoffs[s.handoff] != nil && !f.ending {
			f.changed.Wait()
		}
		if slices.ContainsFunc(f.workers, func(other *worker) bool { return other.port != w.port && other.sockets[s.cookie] != nil }) {
			w.release(s.handoff, s)
		} else {
			w.resume(s.handoff, s)
		}
	})
}

// worker returns an endpoint's worker, waiting for its link if need be.
func (f *Fleet) worker(e Endpoint) *worker {
	f.t.Helper()
	if ln, ok := f.listeners[port(e)].(library.Starter); ok {
		ln.Start() // the test may not have called Accept yet
	}
	var found *worker
	f.must(f.await("the worker at "+e.Addr().String()+" to greet the agent", func() bool {
		for _, w := range f.workers {
			if w.ready && w.port == port(e) {
				found = w
			}
		}
		return found != nil
	}))
	return found
}

// noSocket is a cookie that the kernel never gives out.
const noSocket = 0

// catchUp returns once the worker has handled all that was sent to it, and all
// that it had sent has arrived. A Yield that it must decline is the probe.
func (f *Fleet) catchUp(w *worker) error {
	f.lastHandoff++
	probe := f.lastHandoff
	w.yield(probe, noSocket)
	return f.await("the worker to answer the agent", func() bool { return w.caughtUp >= probe || w.gone })
}

// retire hands a worker's connections to the latest worker that will have them.
func (f *Fleet) retire(w *worker) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for !w.gone && !f.ending {
		if next := f.successor(); next == nil || len(w.sockets) == 0 {
			f.changed.Wait()
		} else if f.ask(w, everySocket).moveTo(next) != nil {
			f.awaitNews()
		}
	}
}

func (f *Fleet) successor() *worker {
	for _, next := range slices.Backward(f.workers) {
		if next.ready && !next.retiring && !next.gone {
			return next
		}
	}
	return nil
}

// askAgainAfter is for the obstacles whose end no worker reports, such as a target's refusal or a client that does not read.
const askAgainAfter = 50 * time.Millisecond

// awaitNews returns when a move that has failed is worth trying again.
func (f *Fleet) awaitNews() {
	seen := f.news
	f.awaitFor(askAgainAfter, func() bool { return f.news != seen })
}

// releaseAll makes a closed listener drop its sockets.
func (f *Fleet) releaseAll(ln relay.Listener) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	for began := time.Now(); ln.Retire(over) != nil && time.Since(began) < patience; f.awaitNews() {
		for _, w := range f.workers {
			for _, s := range w.sockets {
				if w.port == port(ln) {
					w.release(s.handoff, s)
					for _, leg := range s.legs { // in case their client has just ended
						w.release(0, &socket{cookie: leg.GetSocket()})
					}
				}
			}
		}
	}
}

func (w *worker) yield(handoff, cookie uint64) {
	yield := &workerlink.Yield{Handoff: handoff, Socket: cookie, Patient: true} // as a drain with no limit does
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Yield{Yield: yield}}, workerlink.NoFD)
}

func (w *worker) adopt(handoff uint64, p *passenger) {
	if !w.groups && (len(p.legs) > 0 || p.groupService != "") {
		p.refusal = errors.New("the target's library cannot take connections to backends")
		return
	}
	for i, lent := range p.lentLegs {
		leg := &workerlink.Leg{Socket: p.legs[i].GetSocket(), Backend: p.legs[i].GetBackend(), Egress: p.legs[i].GetEgress(), Cargo: lent.cargo}
		_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Leg{Leg: leg}}, lent.fd)
	}
	adopt := &workerlink.Adopt{Handoff: handoff, Socket: p.cookie, Client: p.client, Service: p.service, Cargo: p.cargo, GroupService: p.groupService}
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Adopt{Adopt: adopt}}, p.fd)
}

func (w *worker) resume(handoff uint64, s *socket) {
	s.epoch++
	resume := &workerlink.Resume{Handoff: handoff, Socket: s.cookie, Epoch: s.epoch}
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Resume{Resume: resume}}, workerlink.NoFD)
}

func (w *worker) release(handoff uint64, s *socket) {
	delete(w.sockets, s.cookie)
	release := &workerlink.Release{Handoff: handoff, Socket: s.cookie}
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Release{Release: release}}, workerlink.NoFD)
}
