package agent

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/internal/keeper"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A workerServer reads each worker's link in a goroutine of its own, checks
// what comes, and passes that to the loop.
type workerServer struct {
	policy   WorkerPolicy
	own      *ownAddrs
	layout   steering.Layout
	table    SocketTable
	ops      socketOps
	mail     mailbox
	counters *counters
	log      *slog.Logger
	keeper   *keeper.Keeper
	newShelf func() func(*net.UnixConn) error // as in [Host]
	quota    linkQuota
	lastID   atomic.Uint64
}

// run ends the links only when it has stopped accepting copies, so that what is sent from then on is left for the next agent.
func (s *workerServer) run(ctx context.Context, copies, workers Workers) error {
	serving, stop := context.WithCancel(context.WithoutCancel(ctx))
	var links sync.WaitGroup
	defer waitBriefly(&links)
	context.AfterFunc(ctx, func() {
		if copies != nil {
			copies.Close()
		}
		stop()
		workers.Close()
	})
	if copies != nil {
		links.Go(func() { s.accept(ctx, serving, copies, &links) })
	}
	s.accept(ctx, serving, workers, &links)
	return ctx.Err()
}

func (s *workerServer) accept(ctx, serving context.Context, ln Workers, links *sync.WaitGroup) {
	for {
		link, pid, uid, err := ln.Accept()
		if err != nil && ctx.Err() != nil {
			return
		} else if err != nil {
			s.counters.add(refusedLinks, 1)
			s.log.Warn("could not accept a worker", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if left, ok := link.(inheritedLink); ok {
			links.Go(func() { s.serve(serving, s.newWorker(left.Link, pid, uid)) })
			continue
		}
		if !s.quota.take(uid) {
			s.counters.add(refusedLinks, 1)
			link.Close()
			continue
		}
		links.Go(func() {
			defer s.quota.giveBack(uid)
			s.serve(serving, s.newWorker(link, pid, uid))
		})
	}
}

func (s *workerServer) newWorker(link Link, pid int, uid uint32) *worker {
	return &worker{id: handoff.WorkerID(s.lastID.Add(1)), link: link, pid: pid, uid: uid}
}

func (s *workerServer) serve(ctx context.Context, w *worker) {
	defer w.link.Close()
	if intact, ok := w.link.(intactLink); ok {
		defer func() {
			if ctx.Err() == nil { // or else it is for the next agent
				_ = intact.shelf(nil)
			}
		}()
	} else {
		defer context.AfterFunc(ctx, func() { endInput(w.link) })()
	}

	loss := refusedLinks
	var joined handoff.Joined
	m, fd, err := firstMessage(w.link)
	if m.GetKeep() != nil {
		s.keepCopies(ctx, w, m.GetKeep(), fd)
		return
	}
	defer context.AfterFunc(ctx, func() { w.link.Close() })()
	if err == nil {
		joined, err = s.greet(w, m.GetHello(), fd)
	}
	if err == nil && m.GetHello().GetWantsVips() {
		w.tellVIPs(s.layout.VIPs)
	}
	if err == nil {
		err = call(s.mail, func(l *loop) error { return l.join(w, joined) })
	}
	if err == nil {
		loss = dropLinks
		defer func() {
			left := handoff.Left{Worker: w.id, Starved: errors.Is(err, syscall.EMFILE)}
			s.mail.do(func(l *loop) { l.forgetWorker(left) })
		}()
	}
	for r := (reader{workerServer: s, unmovable: map[uint64]bool{}}); err == nil; {
		err = r.hearAll(w)
	}
	if s.mail.ctx.Err() == nil && !errors.Is(err, io.EOF) {
		s.counters.add(loss, 1)
		s.log.Warn("dropped a worker's link", "pid", w.pid, "uid", w.uid, "port", w.port, "error", err)
		w.reject(err)
	}
}

// endInput lets what has arrived be read, since it may be the copies of a worker that has exited.
func endInput(link Link) {
	if real, ok := link.(linuxLink); !ok || real.conn.CloseRead() != nil {
		link.Close()
	}
}

func (l *loop) join(w *worker, joined handoff.Joined) error {
	if err := l.claimPort(w); err != nil {
		return err
	}
	l.workers[w.id] = w
	l.step(joined)
	if !w.proven {
		l.step(handoff.Retiring{Worker: w.id}) // it may give sockets up, but gets none
	}
	return nil
}

func (l *loop) forgetWorker(left handoff.Left) {
	delete(l.workers, left.Worker)
	for loan, s := range l.suspended {
		if loan.Worker == left.Worker {
			l.ops.closeLater(s)
			delete(l.suspended, loan)
		}
	}
	l.step(left)
}
