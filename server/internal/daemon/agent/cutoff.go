package agent

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// Arrivals polls the workers first, unless it is routine. A link keeps order, so whatever they have abandoned is known by then.
func (s *server) Arrivals(ctx context.Context, r *wire.ArrivalsRequest) (*wire.ArrivalsReport, error) {
	audit, err := wire.DecodeQuestions(r)
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	q := &handoff.Inquiry{StayedFor: time.Hour, Bare: r.GetReadsFindings()} // those that stay are of no interest
	if !r.GetRoutine() {
		s.mail.post(q)
		s.mail.await(ctx, probeTimeout/2, func(*loop) bool { return len(q.Unheard()) == 0 })
	}
	seeks := slices.ContainsFunc(audit.Handoffs, func(q handoff.Question) bool { return len(q.Flows) > 0 })
	return call(s.mail, func(l *loop) *wire.ArrivalsReport {
		l.findSurvivors()
		audit.Absent = (seeks || l.node.JustStarted()) && len(l.absentWorkers(l.node.Unlinked)) > 0
		l.step(audit)
		doubt, since := l.node.LastInDoubt(audit.Source)
		if audit.Absent {
			doubt, since = reason.Restart.Because("its agent has restarted, and has yet to hear from its servers"), now()
		}
		report := wire.EncodeStatement(audit.Statement)
		report.Resuming, report.Doubt, report.DoubtAgeNs = uint32(q.Resuming), wire.EncodeReason(doubt), int64(now()-since)
		return report
	}), s.mail.ctx.Err()
}

func (l *loop) findSurvivors() {
	if !l.node.MissesWorkers() {
		return
	}
	if beacons, err := l.beaconNames(); err == nil {
		l.step(handoff.Survivors{Beacons: beacons})
	}
}

// lookForDeaths stops a drain that would go on to feed the next worker. A process that exits may lose its link before its beacon.
func (l *loop) lookForDeaths(pause time.Duration) {
	if l.findSurvivors(); l.node.MissesWorkers() && pause < time.Minute {
		time.AfterFunc(pause, func() { l.mail.do(func(l *loop) { l.lookForDeaths(2 * pause) }) })
	}
}

// An auditor puts a source's questions to its targets, and brings the Node their answers.
type auditor struct {
	peers *wire.Pool
	mail  mailbox
}

func (a auditor) ask(ctx context.Context, target netip.Addr, request *wire.ArrivalsRequest) (r *wire.ArrivalsReport, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := a.peers.Call(target, func(conn grpc.ClientConnInterface) (err error) {
		r, err = wire.NewAgentClient(conn).Arrivals(ctx, request)
		return err
	})
	if err == nil {
		a.mail.post(handoff.Stated{Target: target, Statement: wire.DecodeStatement(r)})
	}
	return r, err
}

// ask ignores a failure, since the Node asks again.
func (l *loop) ask(q handoff.Ask) {
	request := wire.EncodeQuestions(l.self, q.Questions)
	request.Routine = true
	l.background.Go(func() { _, _ = l.auditor.ask(l.mail.ctx, q.Target, request) })
}

func (g drainGateway) Arrivals(ctx context.Context, target netip.Addr) (drain.Arrivals, error) {
	q := ask(g.mail, func(n *handoff.Node) handoff.Questions { return n.Questions(target) })
	r, err := auditor{g.peers, g.mail}.ask(ctx, target, wire.EncodeQuestions(g.self, q))
	ago := func(ns int64) time.Time { return time.Now().Add(-time.Duration(ns)) }
	a := drain.Arrivals{
		CutOff: wire.DecodeReason(r.GetCutOff()), At: ago(r.GetAgeNs()),
		Doubt: wire.DecodeReason(r.GetDoubt()), DoubtSince: ago(r.GetDoubtAgeNs()),
	}
	if r.GetIncarnation() == 0 { // any other has findings instead
		a.Resuming = int(r.GetResuming())
	}
	return a, err
}

func (g drainGateway) Bars() map[netip.Addr]reason.Reason { return ask(g.mail, (*handoff.Node).Bars) }

func (g drainGateway) Blame(target netip.Addr, why reason.Reason) {
	g.mail.post(handoff.Blame{Target: target, Why: why})
}
