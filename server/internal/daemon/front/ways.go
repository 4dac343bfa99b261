package front

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidewater/relay/server/internal/control/wire"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
)

const (
	// listenFor is time for several probes of each way, since some may go to a front whose daemon is stopped.
	listenFor = 4 * reviewEvery
	maxTags   = 4096
	// sessionsLast is how long a list of BGP sessions is used. To make one, the kernel looks at every socket of the host.
	sessionsLast = 5 * time.Second
	// answerWithin is long, since a call that times out costs a new connection, which makes the next one slower still.
	answerWithin = 4 * time.Second
	// Probes nearly always settle it. The peers' sessions are asked for after routersAfter tries,
	// and silence is put down to the network once all have answered in silentAfter.
	routersAfter, silentAfter = 2, 5
)

// A proof is what a leaving front has learnt since it last got a packet.
type proof struct {
	heard        map[routing.Way]bool
	tries, whole int // and those in which every peer answered
}

// sessions shares that list among the fronts that ask for it, and among their tries.
type sessions struct {
	mu      sync.Mutex
	at      time.Time
	routers []netip.Addr
}

func (s *sessions) list() ([]netip.Addr, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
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
	sessions  *sessions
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
	if !r.WantsRouters || routing.Announcement(reply.Announcement) <= routing.Leaving {
		return reply, nil
	}
	routers, err := s.sessions.list()
	for _, router := range routers {
		reply.Routers = append(reply.Routers, router.String())
	}
	return reply, err
}

// doubtRoutes probes by each of this front's BGP routers while its peers listen. It returns why it must not withdraw, or "".
func (f *front) doubtRoutes(ctx context.Context, pool *wire.Pool, peers []fleet.Front, p *proof) string {
	routers, err := f.sessions.list()
	if err != nil {
		return fmt.Sprint("it cannot list its BGP sessions: ", err)
	} else if len(routers) == 0 {
		return ""
	}
	layout := f.memo.Load().Layout
	prober, err := announce.OpenProber(f.Link, f.Addr, layout.Prefixes())
	if err != nil {
		return fmt.Sprint("it cannot probe its routers: ", err)
	}
	defer prober.Close()
	survey := routing.Survey{Routers: routers, Addrs: probed(layout), Sent: map[routing.Way]bool{}}
	ways, request := map[uint32]routing.Way{}, &wire.ListenRequest{WantsRouters: p.tries >= routersAfter}
	for _, router := range append(slices.Clone(routers), netip.Addr{}) {
		for _, addr := range survey.Addrs {
			tag := rand.Uint32()
			ways[tag], request.Tags = routing.Way{Router: router, To: addr}, append(request.Tags, tag)
		}
	}

	send := func() {
		for tag, way := range ways {
			if p.heard[way] || prober.Send(way, tag, f.path.LastPort()) {
				survey.Sent[way] = p.heard[way]
			}
		}
	}
	if send(); survey.Proven() {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	replies := askToListen(ctx, pool, peers, request)
	tick := time.NewTicker(reviewEvery / 2)
	defer tick.Stop()
	whole := true
	for left := len(peers); left > 0 && !survey.Proven(); {
		select {
		case <-tick.C:
			send()
		case r := <-replies:
			left--
			if whole = whole && r != nil; routing.Announcement(r.GetAnnouncement()) <= routing.Leaving {
				continue
			}
			for _, tag := range r.Tags {
				if way, ours := ways[tag]; ours {
					p.heard[way], survey.Sent[way] = true, true
				}
			}
			for _, router := range r.Routers {
				addr, _ := netip.ParseAddr(router)
				survey.Shared = append(survey.Shared, addr)
			}
		}
	}
	if p.tries++; whole {
		p.whole++
	}
	survey.Patient = p.whole >= silentAfter
	return survey.Doubt()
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
