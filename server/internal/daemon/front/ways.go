package front

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	// listenFor is time for several probes of each way, since some may go to a front whose daemon is stopped.
	listenFor = 4 * reviewEvery
	maxTags   = 4096
	// sessionsLast is how long a list of BGP sessions is used. To make one, the kernel looks at every socket of the host.
	sessionsLast = 5 * time.Second
	// answerWithin is long, since a call that times out costs a new connection, which makes the next one slower still.
	answerWithin = 4 * time.Second
)

// A proof is what a leaving front has learnt since it last got a packet.
type proof struct {
	heard     map[routing.Way]bool
	solicited map[netip.Addr]time.Time // when it asked whether a silent router is still there
	tries     int
}

func newProof() *proof {
	return &proof{heard: map[routing.Way]bool{}, solicited: map[netip.Addr]time.Time{}}
}

// sessions keeps that list between a front's tries.
type sessions struct {
	at      time.Time
	routers []netip.Addr
}

func (s *sessions) list() ([]netip.Addr, error) {
	if time.Since(s.at) > sessionsLast {
		routers, err := announce.Routers()
		if err != nil {
			return nil, err
		}
		s.at, s.routers = time.Now(), routers
	}
	return s.routers, nil
}

// A reliefServer answers a front that is leaving.
type reliefServer struct {
	wire.UnimplementedReliefServer
	link      string
	announcer *announcer
	lastHops  func(renew bool) ([]datapath.LastHop, error)
}

func (s reliefServer) Listen(ctx context.Context, r *wire.ListenRequest) (*wire.ListenReply, error) {
	if len(r.Tags) > maxTags {
		return nil, status.Errorf(codes.InvalidArgument, "a front listens for %d probes at most", maxTags)
	}
	heard, err := announce.Listen(ctx, s.link, r.Tags, listenFor)
	if err != nil {
		return nil, err
	}
	reply := &wire.ListenReply{Announcement: uint32(s.announcer.state().Announced), Tags: heard}
	hops, err := s.lastHops(false)
	for _, hop := range hops {
		if hop.Ago < time.Duration(r.IdleNs) {
			reply.Ways = append(reply.Ways, &wire.Way{Router: hop.Addr.String(), To: hop.To.String()})
		}
	}
	return reply, err
}

// doubtRoutes probes by each router that may send here, while its peers listen. It returns why it must not withdraw, or "".
// Under keepalived its BGP sessions, if it has any, are not for the VIPs.
func (f *front) doubtRoutes(ctx context.Context, pool *wire.Pool, peers []fleet.Front, p *proof, byKeepalived bool) string {
	layout := f.memo.Load().Layout
	survey := routing.Survey{Addrs: probed(layout), RouteServers: f.RouteServers, Heard: p.heard}
	hops, err := f.lastHops(p.tries > 0)
	if err == nil && !byKeepalived {
		survey.Sessions, err = f.sessions.list()
	}
	if err != nil {
		return fmt.Sprint("it cannot list its routers: ", err)
	} else if len(hops)+len(survey.Sessions) == 0 {
		return ""
	}
	prober, err := announce.OpenProber(f.Link, f.Addr, layout.Prefixes())
	if err != nil {
		return fmt.Sprint("it cannot probe its routers: ", err)
	}
	defer prober.Close()
	if survey.Used = p.usedWays(hops, prober); survey.Doubt() == "" {
		return ""
	}
	p.tries++

	ways, request := map[uint32]routing.Way{}, &wire.ListenRequest{IdleNs: int64(f.announcer.state().Idle)}
	for _, way := range survey.Unproven() {
		tag := rand.Uint32()
		ways[tag], request.Tags = way, append(request.Tags, tag)
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	replies := askToListen(ctx, pool, peers, request)
	tick := time.NewTicker(reviewEvery / 2)
	defer tick.Stop()
	for left := len(peers); left > 0 && survey.Doubt() != ""; {
		select {
		case <-tick.C:
			for tag, way := range ways {
				if p.heard[way] {
					continue
				}
				// A ping takes one path of several, so it is proof only where an address is in one place.
				if prober.Send(way, tag, f.path.LastPort()); byKeepalived {
					prober.Ping(way, tag)
				}
			}
		case r := <-replies:
			left--
			p.hear(r, ways)
		}
	}
	return survey.Doubt()
}

// hear takes the answer of a front, which counts only if that stays.
func (p *proof) hear(r *wire.ListenReply, ways map[uint32]routing.Way) {
	if routing.Announcement(r.GetAnnouncement()) <= routing.Leaving {
		return
	}
	for _, tag := range r.Tags {
		if way, ours := ways[tag]; ours {
			p.heard[way] = true
		}
	}
	for _, way := range r.Ways {
		router, _ := netip.ParseAddr(way.Router)
		to, _ := netip.ParseAddr(way.To)
		p.heard[routing.Way{Router: router, To: to}] = true
	}
}

// askToListen sends each front's answer as it comes, or nil for one that has given none by the end of ctx.
func askToListen(ctx context.Context, pool *wire.Pool, peers []fleet.Front, r *wire.ListenRequest) <-chan *wire.ListenReply {
	replies := make(chan *wire.ListenReply, len(peers))
	for _, p := range peers {
		go func() {
			var reply *wire.ListenReply
			_ = pool.Call(p.Addr, func(c grpc.ClientConnInterface) (err error) {
				reply, err = wire.NewReliefClient(c).Listen(ctx, r)
				return err
			})
			replies <- reply
		}()
	}
	return replies
}
