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
)

// A reliefServer answers a front that is leaving.
type reliefServer struct {
	wire.UnimplementedReliefServer
	link      string
	announcer *announcer
}

func (s reliefServer) Listen(ctx context.Context, r *wire.ListenRequest) (*wire.ListenReply, error) {
	if len(r.Tags) > maxTags {
		return nil, status.Errorf(codes.InvalidArgument, "a front listens for %d probes at most", maxTags)
	}
	heard, err := announce.Listen(ctx, s.link, r.Tags, listenFor)
	if err != nil {
		return nil, err
	}
	routers, err := announce.Routers()
	reply := &wire.ListenReply{Announcement: uint32(s.announcer.state().Announced), Tags: heard}
	for _, router := range routers {
		reply.Routers = append(reply.Routers, router.String())
	}
	return reply, err
}

// doubtRoutes probes by each of this front's BGP routers while its peers listen. It returns why it must not withdraw, or "".
// heard has the ways that were proven since it last got a packet, and gains more.
func (f *front) doubtRoutes(ctx context.Context, pool *wire.Pool, peers []fleet.Front, heard map[routing.Way]bool) string {
	routers, err := announce.Routers()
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
	ways, request := map[uint32]routing.Way{}, &wire.ListenRequest{}
	for _, router := range append(slices.Clone(routers), netip.Addr{}) {
		for _, addr := range survey.Addrs {
			tag := rand.Uint32()
			ways[tag], request.Tags = routing.Way{Router: router, To: addr}, append(request.Tags, tag)
		}
	}

	var replies []*wire.ListenReply
	probing, stop := context.WithCancel(ctx)
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		defer stop()
		replies = askToListen(ctx, pool, peers, request)
	}()
	send := func() {
		for tag, way := range ways {
			if prober.Send(way, tag, f.path.LastPort()) {
				survey.Sent[way] = heard[way]
			}
		}
	}
	send()
	every(probing, reviewEvery/2, send)
	<-asked
	for _, r := range replies {
		for _, tag := range r.Tags {
			if way, ours := ways[tag]; ours {
				heard[way], survey.Sent[way] = true, true
			}
		}
		for _, router := range r.Routers {
			addr, _ := netip.ParseAddr(router)
			survey.Shared = append(survey.Shared, addr)
		}
	}
	return survey.Doubt()
}

// askToListen returns the answers of the fronts that stay.
func askToListen(ctx context.Context, pool *wire.Pool, peers []fleet.Front, r *wire.ListenRequest) []*wire.ListenReply {
	ctx, cancel := context.WithTimeout(ctx, listenFor+time.Second)
	defer cancel()
	var asking sync.WaitGroup
	replies := make([]*wire.ListenReply, len(peers))
	for i, p := range peers {
		asking.Go(func() {
			_ = pool.Call(p.Addr, func(c grpc.ClientConnInterface) (err error) { // one that fails has heard nothing
				replies[i], err = wire.NewReliefClient(c).Listen(ctx, r)
				return err
			})
		})
	}
	asking.Wait()
	return slices.DeleteFunc(replies, func(r *wire.ListenReply) bool { return routing.Announcement(r.GetAnnouncement()) <= routing.Leaving })
}
