package agent

import (
	"context"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/core/reason"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// Arrivals polls the workers first. A link keeps order, so whatever they have abandoned is known by then.
func (s *server) Arrivals(ctx context.Context, source *wire.Peer) (*wire.ArrivalsReport, error) {
	from, _ := netip.AddrFromSlice(source.GetAddr())
	q := &handoff.Inquiry{StayedFor: time.Hour} // those that stay are of no interest
	s.mail.post(q)
	s.mail.await(ctx, probeTimeout/2, func(*loop) bool { return len(q.Unheard()) == 0 })
	return call(s.mail, func(l *loop) *wire.ArrivalsReport {
		l.findSurvivors()
		why, at := l.node.LastCutOff(from)
		doubt, since := l.node.LastInDoubt(from)
		if l.node.JustStarted() && len(l.absentWorkers(l.node.Unlinked)) > 0 {
			doubt, since = reason.Restart.Because("its agent has restarted, and has yet to hear from its servers"), now()
		}
		return &wire.ArrivalsReport{
			Resuming: uint32(q.Resuming), CutOff: wire.EncodeReason(why), AgeNs: int64(now() - at),
			Doubt: wire.EncodeReason(doubt), DoubtAgeNs: int64(now() - since),
		}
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

func (g drainGateway) Arrivals(ctx context.Context, target netip.Addr) (drain.Arrivals, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var r *wire.ArrivalsReport
	err := g.peers.Call(target, func(conn grpc.ClientConnInterface) (err error) {
		r, err = wire.NewAgentClient(conn).Arrivals(ctx, wire.EncodePeer(g.self))
		return err
	})
	if status.Code(err) == codes.Unimplemented {
		return drain.Arrivals{}, nil // an agent of the last release, whose drains an upgrade needs
	}
	ago := func(ns int64) time.Time { return time.Now().Add(-time.Duration(ns)) }
	return drain.Arrivals{
		Resuming: int(r.GetResuming()), CutOff: wire.DecodeReason(r.GetCutOff()), At: ago(r.GetAgeNs()),
		Doubt: wire.DecodeReason(r.GetDoubt()), DoubtSince: ago(r.GetDoubtAgeNs()),
	}, err
}
