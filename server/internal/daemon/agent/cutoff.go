package agent

import (
	"context"
	"net/netip"
	"time"

	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/handoff"
	"github.com/tidewater/relay/server/internal/daemon/drain"
)

// Arrivals polls the workers first. A link keeps order, so whatever they have abandoned is known by then.
func (s *server) Arrivals(ctx context.Context, source *wire.Peer) (*wire.ArrivalsReport, error) {
	from, _ := netip.AddrFromSlice(source.GetAddr())
	q := &handoff.Inquiry{StayedFor: time.Hour} // those that stay are of no interest
	s.mail.post(q)
	s.mail.await(ctx, probeTimeout/2, func(*loop) bool { return len(q.Unheard()) == 0 })
	return call(s.mail, func(l *loop) *wire.ArrivalsReport {
		why, at := l.node.LastCutOff(from)
		return &wire.ArrivalsReport{Resuming: uint32(q.Resuming), CutOff: wire.EncodeReason(why), AgeNs: int64(now() - at)}
	}), s.mail.ctx.Err()
}

func (g drainGateway) Arrivals(ctx context.Context, target netip.Addr) (drain.Arrivals, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var r *wire.ArrivalsReport
	err := g.peers.Call(target, func(conn grpc.ClientConnInterface) (err error) {
		r, err = wire.NewAgentClient(conn).Arrivals(ctx, wire.EncodePeer(g.self))
		return err
	})
	return drain.Arrivals{Resuming: int(r.GetResuming()), CutOff: wire.DecodeReason(r.GetCutOff()), At: time.Now().Add(-time.Duration(r.GetAgeNs()))}, err
}
