package agent

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"

	"github.com/tidewater/relay/internal/keeper"
	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// copiesWithin takes half of what loans and the agent's own descriptors leave.
func copiesWithin(limit int) int { return max(limit/4-ownDescriptors, 0) / 2 }

// keepCopies serves a link for copies. After the worker's exit the keeper comes back as that worker,
// with its user and no more rights. To the Node it is a link that was lost and made again.
func (s *workerServer) keepCopies(ctx context.Context, w *worker, keep *workerlink.Keep, table int) {
	inherited := keep.GetProcess() != 0 && w.uid == uint32(os.Geteuid()) // it is from the last agent
	if inherited {
		w.pid, w.uid = int(keep.GetProcess()), keep.GetUser()
		s.quota.charge(w.uid)
		defer s.quota.giveBack(w.uid)
	}
	keep.Process, keep.User = uint32(max(w.pid, 1)), w.uid // a process in another namespace has no ID here
	log := s.log.With("pid", w.pid, "uid", w.uid, "port", keep.GetHello().GetPort())

	_, err := s.greet(w, keep.GetHello(), workerlink.NoFD) // or the keeper would be rejected for ever
	intact, shelved := w.link.(intactLink)
	if err == nil && shelved && !w.barred {
		intact.store()
	}
	// If this agent is stopping there is no answer, and the next one asks.
	if err == nil && call(s.mail, func(l *loop) bool { return !l.mayServe(beacon{port: w.port, uid: w.uid}) }) {
		err = errors.New("the port is not this user's")
	}
	if err == nil {
		agent := keeper.Agent{Log: log, Moves: s.moves, Shelf: intact.shelf, Shelved: shelved, Inherited: inherited && shelved}
		if !shelved && s.newShelf != nil {
			agent.Shelf = s.newShelf()
		}
		agent.Join = func(c *net.UnixConn) {
			kept := s.newWorker(linuxLink{workerlink.New(c), c}, w.pid, w.uid)
			kept.exited = true
			go s.serve(ctx, kept)
		}
		err = s.keeper.Keep(ctx, w.link, keep, table, agent)
	} else {
		s.ops.close(&socket{fd: table})
	}
	if err != nil && s.mail.ctx.Err() == nil {
		s.counters.add(refusedLinks, 1)
		log.Warn("cannot keep a worker's connections if it exits", "error", err)
	}
}

// status does not count a keeper as a listener, or it would hide that the gateway has no worker.
func (l *loop) status() handoff.Status {
	s := l.node.Status()
	for _, w := range l.workers {
		if w.exited {
			s.Listeners--
		}
	}
	return s
}

// noteExits keeps an operator from looking for a process that has gone.
func (l *loop) noteExits(examples map[reason.Reason]handoff.Example) {
	for why, x := range examples {
		for _, w := range l.workers {
			x.Exited = x.Exited || w.exited && x.Process != 0 && w.pid == x.Process
		}
		examples[why] = x
	}
}

func (s *workerServer) moves(o *workerlink.Opened) bool {
	client, clientErr := netip.ParseAddrPort(o.GetClient())
	service, serviceErr := netip.ParseAddrPort(o.GetService())
	return clientErr == nil && serviceErr == nil && s.movable(steering.NewFlow(client, service))
}

// Connections to the host's own addresses, such as health checks, never move. Nor do those from this host.
func (s *workerServer) movable(f steering.Flow) bool {
	return s.layout.Steers(f) && !s.own.has(f.Client.Addr())
}
