package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/agent/host"
)

// A workerServer reads each worker's link in a goroutine of its own, checks
// what comes, and passes that to the loop.
type workerServer struct {
	policy   WorkerPolicy
	own      *ownAddrs
	layout   steering.Layout
	table    host.SocketTable
	ops      socketOps
	mail     mailbox
	counters *counters
	log      *slog.Logger
	quota    linkQuota
	lapses   lapses
	lastID   atomic.Uint64
}

func (s *workerServer) run(ctx context.Context, ln host.Workers) error {
	var links sync.WaitGroup
	defer waitBriefly(&links)
	context.AfterFunc(ctx, func() { ln.Close() })
	for {
		link, pid, uid, err := ln.Accept()
		if err != nil && ctx.Err() != nil {
			return ctx.Err()
		} else if err != nil {
			s.counters.add(refusedLinks, 1)
			s.log.Warn("could not accept a worker", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		share := s.quota.take(uid)
		if share == nil {
			s.counters.add(refusedLinks, 1)
			link.Close()
			continue
		}
		links.Go(func() {
			defer s.quota.giveBack(share)
			link.Share(&share.Allowance)
			s.serve(ctx, &worker{id: handoff.WorkerID(s.lastID.Add(1)), link: link, pid: pid, uid: uid}, share)
		})
	}
}

func (s *workerServer) serve(ctx context.Context, w *worker, share *share) {
	defer w.link.Close()
	defer context.AfterFunc(ctx, func() { w.link.Close() })()

	w.pending = new(pending)
	loss := refusedLinks
	var joined handoff.Joined
	m, fd, err := firstMessage(w.link)
	if check := m.GetCheck(); check != nil {
		err = cmp.Or(s.answerCheck(w, check), io.EOF)
	}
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
	r := reader{workerServer: s, unmovable: map[uint64]bool{}, share: share}
	r.tab.Of = &share.Allowance
	for err == nil {
		err = r.hearAll(w)
	}
	w.pending.end()
	_ = r.tab.Set(0, 0)
	share.unmovable.Add(-int64(len(r.unmovable)))
	if s.mail.ctx.Err() == nil && !errors.Is(err, io.EOF) {
		s.counters.add(loss, 1)
		s.log.Warn("dropped a worker's link", "pid", w.pid, "uid", w.uid, "port", w.port, "error", err)
		w.reject(err)
	}
}

// Connections to the host's own addresses, such as health checks, never move. Nor do those from this host.
func (s *workerServer) movable(f steering.Flow) bool {
	return s.layout.Steers(f) && !s.own.has(f.Client.Addr())
}

func (l *loop) join(w *worker, joined handoff.Joined) error {
	if err := l.claimPort(w); err != nil {
		return err
	}
	if err := l.watchBeaconless(w); err != nil {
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
	l.forgetBeaconless(l.workers[left.Worker])
	delete(l.workers, left.Worker)
	for loan, s := range l.suspended {
		if loan.Worker == left.Worker {
			l.ops.closeLater(s)
			delete(l.suspended, loan)
		}
	}
	l.step(left)
	l.lookForDeaths(2 * time.Millisecond)
}

func (l *loop) status() handoff.Status { return l.node.Status() }
