package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/tidewater/relay/server/internal/control/pki"
	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// A connection that has read the members before must find what a new one does.
func TestTheMembersAreRightWhateverAConnectionHasMissed(t *testing.T) {
	type change func(*etcd)
	mode := func(gateway int, m fleet.Mode) change {
		return func(e *etcd) { e.check(e.setMode(e.join(joinRequest(gateway, 7)), m)) }
	}
	both := func(a, b change) change { return func(e *etcd) { a(e); b(e) } }
	nothing, remove := func(*etcd) {}, func(e *etcd) { e.removeFront("front1") }
	for name, c := range map[string]struct {
		seen, missed change
		backup       bool
	}{
		"nothing":                       {seen: nothing, missed: nothing},
		"a mode":                        {seen: nothing, missed: mode(1, fleet.Draining)},
		"a newcomer":                    {seen: nothing, missed: mode(3, fleet.Draining)},
		"a removal":                     {seen: nothing, missed: remove},
		"a removal and a newcomer":      {seen: nothing, missed: both(remove, mode(3, fleet.Draining))},
		"a compaction":                  {seen: nothing, missed: both(mode(1, fleet.Draining), (*etcd).compact)},
		"a backup, with another's mode": {seen: mode(1, fleet.Draining), missed: both(mode(2, fleet.Draining), mode(2, fleet.Drained)), backup: true},
	} {
		t.Run(name, func(t *testing.T) {
			e, _, _ := startFleet(t)
			e.addFronts("front1", "second")
			disk, reader := t.TempDir(), e.connect("127.0.0.1")
			e.server.Stop()
			e.check(os.CopyFS(disk, os.DirFS(e.server.Dir)))
			e.server.Start()
			e.reconnect()
			c.seen(e)
			e.eventually(func() error { _, err := reader.Members(e.ctx); return err })
			if c.backup {
				e.server.ReplaceDisk(disk)
				e.reconnect()
			}
			c.missed(e)
			var got fleet.Members
			e.eventually(func() (err error) { got, err = reader.Members(e.ctx); return err })
			if e.reconnect(); fmt.Sprint(got) != fmt.Sprint(e.members()) {
				t.Errorf("it has %+v, and the store %+v", got, e.members())
			}
		})
	}
}

type countedConn struct {
	net.Conn
	received *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// connectCounted returns a connection, and a function that says how many bytes it has been sent since the last call.
func (e *etcd) connectCounted() (*store.Store, func() int64) {
	id, err := pki.Load(e.server.Certs)
	e.check(err)
	received := new(atomic.Int64)
	s, err := store.Connect([]string{"127.0.0.1"}, id, func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := e.server.Dial(ctx, addr)
		return countedConn{conn, received}, err
	})
	e.check(err)
	e.t.Cleanup(func() { s.Close() })
	return s, func() int64 { return received.Swap(0) }
}

// Each whole reading in a gateway's turn would add the square of the fleet to a roll.
func TestATurnOfARollReadsTheMembersOnce(t *testing.T) {
	e := startEtcd(t)
	large := layout
	large.Buckets = 1024
	e.check(e.init(large, 1000))
	request := func(n int, incarnation uint64) store.JoinRequest {
		r := joinRequest(n, incarnation)
		r.Buckets = large.Buckets
		return r
	}
	drain := func(r *store.Registration) {
		e.check(e.publish(r, steering.Holdings{Owner: r.Gateway.Peer}))
		e.check(e.setMode(r, fleet.Drained))
	}
	follow := func(s *store.Store) store.Memory {
		updates := make(chan store.Update, 100)
		go s.FollowMembers(e.ctx, store.Follower{Log: slog.New(slog.DiscardHandler), Apply: func(u store.Update) { updates <- u }})
		m := store.Memory{Layout: large}
		m.Take(<-updates)
		return m
	}
	glance := func(s *store.Store) failover.Glance {
		g, err := s.Glance(e.ctx)
		e.check(err)
		return g
	}
	drain(e.join(request(1, 7)))
	planner, toPlanner := e.connectCounted()
	lastBoot, whole := follow(planner), toPlanner()
	glance(planner)
	toPlanner()

	agent, toAgent := e.connectCounted()
	noEpoch := func() steering.Epoch { return 0 }
	e.check(agent.RemindAfterBoot(e.ctx, lastBoot, fleet.Members{}, func() {}))
	_, err := agent.Remind(e.ctx, store.Memory{Layout: large}, noEpoch)
	e.check(err)
	drain(e.join(request(2, 7))) // others have their turns meanwhile
	_, err = agent.Remind(e.ctx, follow(agent), noEpoch)
	e.check(err)
	_, err = agent.Join(e.ctx, request(1, 8))
	e.check(err)
	_, err = agent.Members(e.ctx)
	e.check(err)
	if sent := toAgent(); sent > whole*5/4 {
		t.Errorf("an agent was sent %d bytes to boot and look for targets, and the members have %d", sent, whole)
	}
	if g, sent := glance(planner), toPlanner(); g.FailedAt > g.SettledAt || sent > whole/20 {
		t.Errorf("a planner was sent %d bytes to see %+v, and the members have %d", sent, g, whole)
	}
}

func TestAGlanceFindsAFailureThatAnEarlierOneHadNot(t *testing.T) {
	for name, fail := range map[string]func(*etcd){
		"a death":  func(e *etcd) { e.kill("gw1") },
		"a reboot": func(e *etcd) { e.join(joinRequest(1, 8)) },
	} {
		t.Run(name, func(t *testing.T) {
			e, _, _ := startFleet(t)
			for i, failed := range []bool{false, true, true} {
				if i == 1 {
					fail(e)
				}
				g, err := e.Glance(e.ctx)
				if e.check(err); g.FailedAt > g.SettledAt != failed {
					t.Fatalf("glance %d saw %+v", i, g)
				}
			}
		})
	}
}

func TestOnlyOnePlannerAnnouncesItselfForAFailure(t *testing.T) {
	e, _, _ := startFleet(t)
	e.kill("gw1")
	before, err := e.Glance(e.ctx)
	e.check(err)
	announced, err := e.Announce(e.ctx, before)
	e.check(err)
	_, err = e.Announce(e.ctx, before)
	e.expect(err, store.ErrConflict)
	after, err := e.Glance(e.ctx)
	e.check(err)
	if after != (failover.Glance{FailedAt: before.FailedAt, SettledAt: before.SettledAt, BusyAt: announced}) {
		t.Errorf("the glance went from %+v to %+v", before, after)
	}
}
