package embedded

import (
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/tidewater/relay/server/internal/control/store"
)

// Every agent follows the members, so when a sixth of a fleet drains, the store would send each agent hundreds of messages, and
// the fronts' claims would wait behind those. An agent pauses after each update anyway. So the door pauses as long, and sends one.
// A lone change is sent at once, and a front's watch is never held.
const (
	gatherPerWatch = 500 * time.Microsecond // on this member
	longestGather  = 400 * time.Millisecond
)

// A gatherer is a stream that merges the events of a watch of the members, as etcd may for a watch that is behind.
type gatherer struct {
	grpc.ServerStream
	watches *atomic.Int64 // of the members, on all streams

	mu      sync.Mutex
	gathers bool
	pause   *time.Timer // nil unless one is running
	held    *pb.WatchResponse
	ended   bool
}

func (g *gatherer) RecvMsg(m any) error {
	err := g.ServerStream.RecvMsg(m)
	if r, ok := m.(*pb.WatchRequest); ok && err == nil && store.FollowsMembers(r) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.gathers && !g.ended {
			g.gathers = true
			g.watches.Add(1)
		}
	}
	return err
}

// SendMsg lets nothing overtake what it holds. A sign of progress would else have the follower skip that.
func (g *gatherer) SendMsg(m any) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	r, _ := m.(*pb.WatchResponse)
	plain := g.gathers && len(r.GetEvents()) > 0 && !r.Canceled && !r.Fragment && r.CompactRevision == 0
	if plain && g.held != nil && g.held.WatchId == r.WatchId {
		g.held.Header, g.held.Events = r.Header, append(g.held.Events, r.Events...)
		return nil
	}
	if err := g.sendHeld(); err != nil {
		return err
	}
	if plain && g.pause != nil {
		g.held = r
		return nil
	} else if plain {
		g.startPause()
	}
	return g.ServerStream.SendMsg(m)
}

func (g *gatherer) sendHeld() error {
	held := g.held
	if g.held = nil; held == nil {
		return nil
	}
	return g.ServerStream.SendMsg(held)
}

func (g *gatherer) startPause() {
	g.pause = time.AfterFunc(min(time.Duration(g.watches.Load())*gatherPerWatch, longestGather), func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.pause = nil; g.held != nil && !g.ended {
			g.startPause()
			_ = g.sendHeld() // a failure ends the stream
		}
	})
}

// end drops what it holds, which the follower has yet to count as seen.
func (g *gatherer) end() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.ended = true; g.gathers {
		g.watches.Add(-1)
	}
}
