package store_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
)

// etcd gives a watch no sign of life until something has been written since it began.
func TestAFollowerDoesNotLoseTrackOfAStoreAtRest(t *testing.T) {
	e, _, _ := startFleet(t)
	loads := make(chan struct{}, 100)
	go e.FollowMembers(e.ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(store.Update) { loads <- struct{}{} }})
	for range 4 { // a busy machine may make the store seem silent now and then
		<-loads
		select {
		case <-time.After(4 * time.Second):
			return
		case <-loads:
			loads <- struct{}{}
		}
	}
	t.Error("it read everything again and again")
}

// Or it would find out only after the next write, which may be a failover's, and hear of that late.
func TestAFollowerLeavesASilentMemberThoughAnotherAnswersItsReads(t *testing.T) {
	e, _, _ := startFleet(t)
	var cut atomic.Bool
	wrote, loads := make(chan struct{}), make(chan struct{}, 100)
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	s, err := store.Connect([]string{"127.0.0.1:1", "127.0.0.1:2"}, id, func(ctx context.Context, addr string) (net.Conn, error) {
		first := addr == "127.0.0.1:1" // it is there until the cut, and the second from then on
		if first == cut.Load() {
			return nil, errors.New("no route")
		}
		c, err := e.server.Dial(ctx, "127.0.0.1:2379")
		if first && err == nil {
			c = cutConn{c, &cut, wrote}
		}
		return c, err
	})
	e.check(err)
	defer s.Close()
	go s.FollowMembers(e.ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(store.Update) { loads <- struct{}{} }})
	await := func(what string, c <-chan struct{}) {
		select {
		case <-c:
		case <-e.ctx.Done():
			t.Fatal("it never", what)
		}
	}
	await("read everything", loads)
	time.Sleep(time.Second / 2) // so that the next write is not the end of that
	await("watched", wrote)
	time.Sleep(time.Second / 5) // between two of its reads, unless the machine is busy

	cut.Store(true)
	brief, cancel := context.WithTimeout(e.ctx, time.Millisecond)
	defer cancel()
	s.Ping(brief) // any request that fails turns the others to another member
	await("left the silent member", loads)
}

// A cutConn drops everything once cut is set.
type cutConn struct {
	net.Conn
	cut   *atomic.Bool
	wrote chan<- struct{}
}

func (c cutConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	select {
	case c.wrote <- struct{}{}:
	default:
	}
	return c.Conn.Write(p)
}

func (c cutConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || !c.cut.Load() {
			return n, err
		}
	}
}
