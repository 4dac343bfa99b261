package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater/relay/internal/workerlink"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/daemon/drain"
	"github.com/tidewater/relay/server/internal/kernel/sockdiag"
)

func (g drainGateway) Inventories(ctx context.Context) func() drain.Inventory {
	byKernel, unknown := g.unmovableFlows(ctx)
	begun, fence := time.Now(), g.gate.CheckFence()
	var queues acceptQueues
	unclosed := g.lastingUnclosed()
	return func() drain.Inventory {
		q := &handoff.Inquiry{StayedFor: time.Since(begun)}
		g.mail.post(q)
		g.mail.await(ctx, probeTimeout, func(*loop) bool { return len(q.Unheard()) == 0 })
		return call(g.mail, func(l *loop) drain.Inventory {
			inv := drain.Inventory{
				Inventory: l.node.Inventory(q.Kept, byKernel), Passing: l.node.Passing(),
				Absent: l.silentWorkers(q), Unaccepted: l.unaccepted(&queues), Fence: fence, Unknown: unknown, OpenPorts: l.listedPorts,
			}
			inv.Unclosed, inv.Delivering = unclosed(l, inv.Inventory, queues), q.Delivering
			return inv
		})
	}
}

// unmovableFlows does not wait for ever, since the kernel takes each socket's lock to answer.
func (g drainGateway) unmovableFlows(ctx context.Context) (map[steering.Flow]reason.Reason, error) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	flows, done := map[steering.Flow]reason.Reason{}, make(chan error, 1)
	go func() {
		done <- g.repair.ListUnmovable(func(s sockdiag.Socket, why error) {
			flows[steering.NewFlow(s.Remote, s.Local)] = reason.Socket.For(why)
		})
	}()
	select {
	case err := <-done:
		return flows, err
	case <-ctx.Done():
		return nil, errLocked
	}
}

// poll asks for socket 0. No worker holds that, and it must say so.
func (w *worker) poll(p handoff.Poll) {
	ask := &workerlink.Yield{Handoff: uint64(p.ID), Unhurried: true, ListKept: p.ListKept, StayedFor: int64(p.StayedFor)}
	for _, socket := range p.Arrived {
		ask.Arrived = append(ask.Arrived, cookieOf(socket))
	}
	w.send(&workerlink.Message{Body: &workerlink.Message_Yield{Yield: ask}}, workerlink.NoFD)
}

func (l *loop) hearDeclined(w *worker, d *workerlink.Declined) {
	if d.GivenUp {
		l.step(handoff.GivenUp{Worker: w.id, Socket: socketID(w.port, d.Socket)})
		return
	}
	kept := map[handoff.SocketID]reason.Reason{}
	for _, k := range d.Kept {
		why := reason.Other.Because(workerlink.Sendable(k.Reason))
		if k.ForNow {
			why = reason.Busy.Becausef("the server on port %d has kept them here since the dry run began, as for a long request", w.port)
		}
		for _, cookie := range k.Sockets {
			kept[socketID(w.port, cookie)] = why
		}
	}
	a := handoff.Answered{Loan: w.loan(d.Handoff, d.Socket), Declined: declinedBecause(d.Reason), Kept: kept, Resuming: int(d.Resuming), Waiting: int(d.Waiting)}
	for _, cookie := range d.Delivering {
		a.Delivering = append(a.Delivering, socketID(w.port, cookie))
	}
	l.step(a)
}

// silentWorkers names those that have no link, or have not answered q.
func (l *loop) silentWorkers(q *handoff.Inquiry) []string {
	names := l.absentWorkers(l.node.Unlinked)
	for _, id := range q.Unheard() {
		if w := l.workers[id]; w != nil {
			names = append(names, fmt.Sprintf("%d/pid-%d", w.port, w.pid))
		}
	}
	slices.Sort(names)
	return names
}
