package agenttest

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	wl "github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// A Worker is an application that answers its agent at once, unless a test says otherwise.
type Worker struct {
	kernel   *kernel
	listener int

	mu        sync.Mutex
	agent     listener
	link      *link
	conns     map[uint64]*conn // by cookie
	policy    Policy
	lastYield *wl.Yield
	listings  int
}

// A Policy says how a Worker misbehaves. The zero Policy does all that is asked.
type Policy struct {
	Hung    bool          // it answers nothing
	Keeps   string        // why it declines to yield
	Rejects string        // why it declines to adopt
	Closes  int           // how many connections it closes when asked for them, before it yields any
	Ends    bool          // it cannot carry on with what arrives
	Delay   time.Duration // how long it takes to answer a poll
	Late    time.Duration // how long it takes to yield
	Paced   time.Duration // how far ahead its sockets always have segments in the link's queue, as under fq
	// BeforeAdopting runs in the agent's loop, so it holds up the target's vote.
	BeforeAdopting func()
}

type conn struct {
	fd        int
	flow      steering.Flow
	state     []byte
	epoch     uint32
	suspended uint64 // for this handoff
	reported  bool   // as suspended, to a new agent
	ticket    []byte
	pinned    bool
}

func newWorker(k *kernel) *Worker {
	return &Worker{kernel: k, listener: k.open(&socket{}), conns: map[uint64]*conn{}}
}

// lock is for "defer w.lock()()".
func (w *Worker) lock() (unlock func()) {
	w.mu.Lock()
	return w.mu.Unlock
}

// Follow replaces the worker's policy.
func (w *Worker) Follow(p Policy) { defer w.lock()(); w.policy = p }

// Pin has the worker keep for good the connections that it has now.
func (w *Worker) Pin() {
	defer w.lock()()
	for _, c := range w.conns {
		c.pinned = true
	}
}

// LastYield returns the agent's last request for a socket, if it has made any.
func (w *Worker) LastYield() *wl.Yield { defer w.lock()(); return w.lastYield }

// Listings counts the polls for which a worker has to look at all its sockets.
func (w *Worker) Listings() int { defer w.lock()(); return w.listings }

// ReachBackends has the worker say whether it reaches any backend.
func (w *Worker) ReachBackends(reaches bool) {
	defer w.lock()()
	w.link.tell(&wl.Message{Body: &wl.Message_Ready{Ready: &wl.Ready{ReachesBackend: &reaches}}}, wl.NoFD)
}

// Unlink ends the worker's link, as its crash would.
func (w *Worker) Unlink() { defer w.lock()(); _ = w.link.Close() }

// Relink ends the worker's link, and makes another to the same agent.
func (w *Worker) Relink() {
	defer w.lock()()
	_ = w.link.Close()
	w.agent.links <- w.newLink()
}

const capacity = 10_000

// listen links the worker to an agent that has just started.
func (w *Worker) listen() host.Workers {
	defer w.lock()()
	w.agent = newListener(w.newLink())
	return w.agent
}

func (w *Worker) newLink() *link {
	w.link = newLink(w)
	hello := &wl.Hello{Version: wl.Version, Port: uint32(Service.Port()), Capacity: capacity, Listening: true}
	w.link.tell(&wl.Message{Body: &wl.Message_Hello{Hello: hello}}, w.listener)
	for cookie, c := range w.conns {
		w.report(cookie, c)
	}
	for cookie, c := range w.conns {
		if c.reported = c.suspended != 0; c.reported {
			w.link.tell(&wl.Message{Body: &wl.Message_Suspended{Suspended: &wl.Suspended{Handoff: c.suspended, Socket: cookie, Ticket: c.ticket}}}, c.fd)
		}
	}
	w.link.tell(&wl.Message{Body: &wl.Message_Ready{Ready: &wl.Ready{}}}, wl.NoFD)
	return w.link
}

func (w *Worker) accept(flow steering.Flow) {
	defer w.lock()()
	s := &socket{flow: flow, unsent: fmt.Append(nil, "bytes for ", flow.Client)}
	c := &conn{fd: w.kernel.open(s), flow: flow, state: fmt.Append(nil, "session of ", flow.Client)}
	w.conns[s.cookie] = c
	w.report(s.cookie, c)
}

// FillLocally uses up the worker's room with connections to its host's own address, until they are closed.
func (w *Worker) FillLocally() (closeAll func()) {
	const firstCookie = 1 << 30
	each := func(message func(cookie uint64) *wl.Message) {
		defer w.lock()()
		for i := range uint64(capacity) {
			w.link.tell(message(firstCookie+i), wl.NoFD)
		}
	}
	each(func(cookie uint64) *wl.Message {
		opened := &wl.Opened{Socket: cookie, Client: fmt.Sprint("127.0.0.1:", 10_000+cookie-firstCookie), Service: fmt.Sprint("127.0.0.1:", Service.Port())}
		return &wl.Message{Body: &wl.Message_Opened{Opened: opened}}
	})
	return func() {
		each(func(cookie uint64) *wl.Message {
			return &wl.Message{Body: &wl.Message_Closed{Closed: &wl.Closed{Socket: cookie}}}
		})
	}
}

func (w *Worker) report(cookie uint64, c *conn) {
	opened := &wl.Opened{Socket: cookie, Client: c.flow.Client.String(), Service: c.flow.Service.String(), Epoch: c.epoch}
	w.link.tell(&wl.Message{Body: &wl.Message_Opened{Opened: opened}}, wl.NoFD)
}

// hear takes a message from the agent, and fd with it.
func (w *Worker) hear(m *wl.Message, fd int) {
	defer w.lock()()
	if w.policy.Hung {
		if _, lent := m.Body.(*wl.Message_Adopt); lent {
			w.kernel.Close(fd)
		}
		return
	}
	switch body := m.Body.(type) {
	case *wl.Message_Yield:
		if w.policy.Late > 0 {
			time.AfterFunc(w.policy.Late, func() { defer w.lock()(); w.yield(body.Yield) })
			return
		}
		w.yield(body.Yield)
	case *wl.Message_Adopt:
		w.adopt(body.Adopt, fd)
	case *wl.Message_Resume:
		if c := w.conns[body.Resume.Socket]; c != nil && c.suspended == body.Resume.Handoff {
			if w.kernel.peek(c.fd).dumping {
				w.kernel.fail("%v is given back in the middle of its dump", c.flow)
			}
			c.suspended, c.reported, c.ticket, c.epoch = 0, false, nil, body.Resume.Epoch
			if w.policy.Ends {
				w.link.tell(&wl.Message{Body: &wl.Message_Abandoned{Abandoned: &wl.Abandoned{Socket: body.Resume.Socket, Arrived: true}}}, wl.NoFD)
				w.close(body.Resume.Socket)
			}
		}
	case *wl.Message_Release:
		if c := w.conns[body.Release.Socket]; c != nil && c.suspended == body.Release.Handoff {
			delete(w.conns, body.Release.Socket)
			w.kernel.Close(c.fd)
		}
	}
}

func (w *Worker) yield(y *wl.Yield) {
	if y.ListKept && len(y.Arrived) == 0 {
		w.listings++
	}
	if y.Socket == 0 && w.policy.Delay > 0 {
		time.AfterFunc(w.policy.Delay, func() { defer w.lock()(); w.decline(y.Handoff, 0, "no such socket") })
		return
	}
	c := w.conns[y.Socket]
	if c != nil {
		w.lastYield = y
	}
	if c == nil || w.policy.Keeps != "" {
		w.decline(y.Handoff, y.Socket, cmp.Or(w.policy.Keeps, "no such socket"))
		return
	}
	if c.pinned {
		w.decline(y.Handoff, y.Socket, "a long request is under way")
		return
	}
	if c.reported {
		w.decline(y.Handoff, y.Socket, "it is part of another handoff")
		return
	}
	if w.policy.Closes > 0 {
		w.policy.Closes--
		w.link.tell(&wl.Message{Body: &wl.Message_Abandoned{Abandoned: &wl.Abandoned{Socket: y.Socket}}}, wl.NoFD)
		w.decline(y.Handoff, y.Socket, "it was closed")
		w.close(y.Socket)
		return
	}
	c.suspended = y.Handoff
	unlock := w.kernel.lock()
	w.kernel.at(c.fd).departs = time.Now().Add(w.policy.Paced)
	unlock()
	w.link.tell(&wl.Message{Body: &wl.Message_Yielded{Yielded: &wl.Yielded{Handoff: y.Handoff, Socket: y.Socket, Cargo: &wl.Cargo{State: c.state}}}}, c.fd)
}

func (w *Worker) adopt(a *wl.Adopt, fd int) {
	if w.policy.BeforeAdopting != nil {
		w.policy.BeforeAdopting()
	}
	if w.policy.Rejects != "" {
		w.kernel.Close(fd)
		w.decline(a.Handoff, a.Socket, w.policy.Rejects)
		return
	}
	w.conns[a.Socket] = &conn{fd: fd, flow: w.kernel.peek(fd).flow, state: a.Cargo.GetState(), suspended: a.Handoff, ticket: a.Ticket}
	w.link.tell(&wl.Message{Body: &wl.Message_Adopted{Adopted: &wl.Adopted{Handoff: a.Handoff, Socket: a.Socket}}}, wl.NoFD)
}

func (w *Worker) decline(handoff, cookie uint64, why string) {
	w.link.tell(&wl.Message{Body: &wl.Message_Declined{Declined: &wl.Declined{Handoff: handoff, Socket: cookie, Reason: why}}}, wl.NoFD)
}

// serving leaves out the connections that are suspended, stopped or fenced.
func (w *Worker) serving() map[steering.Flow]string {
	defer w.lock()()
	all := map[steering.Flow]string{}
	for _, c := range w.conns {
		if s := w.kernel.peek(c.fd); c.suspended == 0 && s.state == running && w.kernel.machine.gate.canSend(c.flow) {
			all[c.flow] = fmt.Sprintf("%s; %s", c.state, s.unsent)
		}
	}
	return all
}

func (w *Worker) borrowed() int {
	defer w.lock()()
	defer w.kernel.lock()()
	return len(w.kernel.fds) - len(w.conns) - 1 // the listener
}

// CloseOne closes some connection that is being served, if there is one.
func (w *Worker) CloseOne() {
	defer w.lock()()
	for cookie, c := range w.conns {
		if c.suspended == 0 {
			w.close(cookie)
			return
		}
	}
}

func (w *Worker) close(cookie uint64) {
	w.kernel.Close(w.conns[cookie].fd)
	delete(w.conns, cookie)
	w.link.tell(&wl.Message{Body: &wl.Message_Closed{Closed: &wl.Closed{Socket: cookie}}}, wl.NoFD)
}
