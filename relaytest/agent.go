package relaytest

import (
	"context"
	"errors"
	"net"
	"net/netip"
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
	for gone, b := false, new(workerlink.Batch); !gone; {
		m, fd, err := w.link.Next(b)
		if errors.Is(err, workerlink.ErrMalformed) {
			f.t.Errorf("relaytest: %v", err)
		}
		if fd != workerlink.NoFD {
			workerlink.CloseDescriptor(fd)
		}
		gone = err != nil
		f.mu.Lock()
		if w.gone = gone; gone {
			clear(w.sockets)
		}
		f.note(w, m)
		for _, e := range b.Entries {
			f.noteEntry(w, b, e)
		}
		if gone || m != nil && m.GetDeclined() == nil || b.Step == workerlink.StepSuspended {
			f.news++
		}
		f.changed.Broadcast()
		f.mu.Unlock()
	}
}

// noteEntry records what a worker says of one group, and takes over its descriptors.
func (f *Fleet) noteEntry(w *worker, b *workerlink.Batch, e workerlink.Entry) {
	switch p := f.passenger(b.Handoff, e.Socket); {
	case b.Step == workerlink.StepSuspended:
		if s := w.sockets[e.Socket]; s != nil {
			s.handoff = b.Handoff
			f.findVerdict(w, s)
		}
	case p == nil || b.Step != workerlink.StepAnswer:
	case e.Declined:
		p.refusal = errors.New(e.Reason)
	case !e.HasFD:
		p.adopted = true
	case p.refusal == nil && len(p.legs) == len(e.Legs):
		p.loan = e
		return
	}
	closeGroup(e)
}

// note records a worker's message.
func (f *Fleet) note(w *worker, m *workerlink.Message) {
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
	case *workerlink.Message_Abandoned:
		if s := w.sockets[body.Abandoned.GetSocket()]; s != nil {
			f.abandoned = append(f.abandoned, s.client)
		}
	case *workerlink.Message_Retire:
		w.retiring = true
		f.spawn(func() { f.retire(w) })
	case *workerlink.Message_Declined:
		if body.Declined.GetSocket() == noSocket {
			w.caughtUp = body.Declined.GetHandoff()
		}
	}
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
	yield := &workerlink.Yield{Handoff: probe, Socket: noSocket}
	_ = w.link.Send(&workerlink.Message{Body: &workerlink.Message_Yield{Yield: yield}}, workerlink.NoFD)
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

// send is for one group. Those that are sent while the link is corked make one batch.
func (w *worker) send(step workerlink.Step, flags workerlink.Flags, handoff uint64, e workerlink.Entry) {
	_ = w.link.SendBatch(&workerlink.Batch{Step: step, Flags: flags, Handoff: handoff, Entries: []workerlink.Entry{e}})
}

func (w *worker) yield(handoff, cookie uint64) {
	flags := workerlink.Patient // as a drain with no limit is, and an exit is not
	if w.retiring {
		flags = 0
	}
	w.send(workerlink.StepYield, flags, handoff, workerlink.Entry{Socket: cookie})
}

func (w *worker) adopt(handoff uint64, p *passenger) {
	if !w.groups && (len(p.legs) > 0 || p.groupService != "") {
		p.refusal = errors.New("the target's library cannot take connections to backends")
		return
	}
	e := p.loan
	e.Client, e.Service, e.GroupService, e.Legs = address(p.client), address(p.service), address(p.groupService), nil
	for i, lent := range p.loan.Legs {
		leg := p.legs[i].Entry(lent.FD)
		leg.Cargo = lent.Cargo
		e.Legs = append(e.Legs, leg)
	}
	w.send(workerlink.StepAdopt, 0, handoff, e)
}

// address is zero if text is none.
func address(text string) netip.AddrPort {
	a, _ := netip.ParseAddrPort(text)
	return a
}

func (w *worker) resume(handoff uint64, s *socket) {
	s.epoch++
	w.send(workerlink.StepResume, 0, handoff, workerlink.Entry{Socket: s.cookie, Epoch: s.epoch})
}

func (w *worker) release(handoff uint64, s *socket) {
	delete(w.sockets, s.cookie)
	w.send(workerlink.StepRelease, 0, handoff, workerlink.Entry{Socket: s.cookie})
}

// cork is for "defer w.cork()()".
func (w *worker) cork() (uncork func()) {
	w.link.Cork()
	return w.link.Uncork
}
