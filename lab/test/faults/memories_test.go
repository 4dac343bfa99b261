package faults

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

func TestAStaleMemoryOfADrainCostsNoGracePeriod(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 3, Fronts: 2, Grace: 5 * time.Minute})
	r.MustRelay("drain", "gw1")
	time.Sleep(3 * time.Second) // for every daemon to remember it
	r.Do("kill-agent", "gw3")
	r.MustRelay("undrain", "gw1")
	r.Connect(60)
	had := r.Gateway("gw2").Buckets
	r.MustRelay("move", "--from", "gw2", "--to", "gw1", "--count", "20")
	time.Sleep(3 * time.Second)

	r.Do("cut", "gw1")
	r.Eventually("gw2 had succeeded to every bucket of gw1", func() bool { return r.Gateway("gw2").Buckets == had })
	time.Sleep(2 * time.Second) // for the fronts to hear of that
	r.Do("kill", "store1")
	r.Do("restart-wiped", "store1")
	r.Do("restart-agent", "gw3")
	for range 40 {
		if r.Record("gw1").Life == fleet.Dead {
			t.Errorf("gw1 was declared dead with its clients, well inside its grace period")
			return
		}
		time.Sleep(time.Second)
	}
}

// Until another daemon speaks, the stale memory is all that the store has, and nothing can know better.
func TestAStaleMemoryBringsBackNoRemovedGateway(t *testing.T) {
	expectRemovalToLast(t, func(r *rig.Rig) {
		r.Do("restart-agent", "gw2")
		awaitRestored(t, r)
	})
}

func TestAStaleMemoryThatComesSecondNeverListsARemovedGateway(t *testing.T) {
	expectRemovalToLast(t, func(r *rig.Rig) {
		r.Eventually("gw9 was back", func() bool {
			m, _ := r.Store.Members(t.Context())
			if _, listed := m.Named("gw3"); listed {
				t.Fatal("gw3 is back")
			}
			g, _ := m.Named("gw9")
			return g.Incarnation != fleet.Missing
		})
		r.Do("restart-agent", "gw2")
	})
}

// expectRemovalToLast loses the store, and then has remind start the agent that still remembers gw3.
func expectRemovalToLast(t *testing.T, remind func(*rig.Rig)) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 3, Fronts: 2})
	renamed := r.CommandOf("gw3", "agent")
	for i, arg := range renamed {
		if arg == "gw3" {
			renamed[i] = "gw9"
		}
	}
	r.MustRelay("drain", "gw3")
	time.Sleep(3 * time.Second) // for every daemon to remember it
	r.Do("kill-agent", "gw2", "gw3")
	if removal := r.Relay("remove", "gw3"); removal.Code != 1 || !strings.Contains(removal.Stderr, "gw3 is removed") || !strings.Contains(removal.Stderr, "gw2 does not answer") {
		t.Fatalf("it should be removed, and the new key wait for gw2: %+v", removal)
	}
	r.Do("renew-cert", "gw3")
	r.Background("gw3", renamed...)
	r.Eventually("gw9 joined", func() bool { return r.Record("gw9").TakesBuckets() })
	time.Sleep(3 * time.Second)

	r.Do("kill", "store1")
	r.Do("restart-wiped", "store1")
	remind(r)
	for range 20 {
		if status := r.Relay("status").Stdout; strings.Contains(status, "\ngw3 ") {
			t.Errorf("gw3 is back:\n%s", status)
			return
		}
		time.Sleep(time.Second)
	}
	r.MustRelay("drain", "gw1")
}

func TestAFleetOutlivesThousandsOfRemovals(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 1})
	etcd := r.Member("store1")
	gone := func(i int) (fleet.Gateway, string) {
		addr := netip.AddrFrom4([4]byte{10, 9, byte(i >> 8), byte(i)})
		g := fleet.Gateway{Name: "old-" + addr.String(), Peer: steering.Peer{Addr: addr, Incarnation: 7}, Mode: fleet.Drained, Life: fleet.Dead}
		record, err := json.Marshal(g)
		r.Check(err)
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
		r.Check(err)
	}
	for i := 8180; i < 8200; i++ {
		g, record := gone(i)
		_, err := etcd.Put(t.Context(), "/relay/steering/members/gateways/"+g.Name, record)
		r.Check(err)
		r.Check(r.Store.RemoveGateway(t.Context(), g))
	}
	for range 300 {
		if len(r.MustStatus().Node("front1").PIDs) == 0 {
			t.Errorf("the front's daemon has exited")
			return
		}
		time.Sleep(100 * time.Millisecond)
	}
	r.MustRelay("drain", "gw1")
}
