package known

import (
	"encoding/json"
	"net/netip"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
)

func TestAFleetOutlivesThousandsOfRemovals(t *testing.T) {
	s := start(t, lab.Options{Gateways: 2, Fronts: 1})
	bug := testkit.KnownBug(t, "H17")
	etcd := s.Member("store1")
	gone := func(i int) (fleet.Gateway, string) {
		addr := netip.AddrFrom4([4]byte{10, 9, byte(i >> 8), byte(i)})
		g := fleet.Gateway{Name: "old-" + addr.String(), Peer: steering.Peer{Addr: addr, Incarnation: 7}, Mode: fleet.Drained, Life: fleet.Dead}
		record, err := json.Marshal(g)
		s.Check(err)
		return g, string(record)
	}

	// To save time, most are written as 'relay remove' leaves them.
	var puts []clientv3.Op
	for i := range 8180 {
		g, record := gone(i)
		puts = append(puts, clientv3.OpPut("/relay/steering/members/removed/"+g.Addr.String(), record))
	}
	for batch := range slices.Chunk(puts, 120) {
		_, err := etcd.Txn(t.Context()).Then(batch...).Commit()
		s.Check(err)
	}
	for i := 8180; i < 8200; i++ {
		g, record := gone(i)
		_, err := etcd.Put(t.Context(), "/relay/steering/members/gateways/"+g.Name, record)
		s.Check(err)
		s.Check(s.Store.RemoveGateway(t.Context(), g))
	}
	for range 300 {
		if len(s.MustStatus().Node("front1").PIDs) == 0 {
			bug.Errorf("the front's daemon has exited")
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	s.MustRelay("drain", "gw1")
}
