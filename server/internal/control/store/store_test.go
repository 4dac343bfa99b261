package store_test

import (
	"fmt"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater/relay/server/internal/control/store"
	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var front1 = fleet.Front{Name: "front1", Addr: netip.MustParseAddr("10.1.0.1")}

func TestTheLargestFleetsFitAStockEtcd(t *testing.T) {
	for name, gateways := range map[string]int{"few gateways": 4, "many gateways": 500} {
		t.Run(name, func(t *testing.T) {
			e, large := startEtcd(t), layout
			large.Buckets = 1 << 20
			e.eventually(func() error { return e.init(large, gateways) })
			other := large
			other.HashKey[0]++
			e.expect(e.init(other, gateways), store.ErrFleetExists)

			a := joinRequest(1, 7)
			a.Buckets = large.Buckets
			if got := len(e.join(a).Holdings.Claims); got < 1<<20/gateways {
				t.Errorf("the first boot took %d buckets", got)
			}
			memory := e.memory()
			e.wipe()
			e.remind(memory, 1)
			if got := len(e.members().Missing()); got != gateways {
				t.Errorf("%d gateways are missing", got)
			}
		})
	}
}

func TestARecordThatIsTooLargeNamesTheRemedy(t *testing.T) {
	e, large := startEtcd(t), layout
	large.Buckets = 1 << 20
	for gateways := 1; gateways <= 2; gateways++ { // too large for gRPC, and then only for etcd
		if err := e.init(large, gateways); err == nil || !strings.Contains(err.Error(), "--max-request-bytes") {
			t.Errorf("with %d gateways: %v", gateways, err)
		}
	}
}

func TestNoWriteLandsAfterALaterOneOrAfterDeath(t *testing.T) {
	e, stale, gw2 := startFleet(t)
	current := e.join(joinRequest(1, 7))
	e.check(e.publish(current, steering.Holdings{Owner: peer(1, 7)}))
	e.expect(e.publish(stale, stale.Holdings), store.ErrConflict)
	e.expect(e.setMode(stale, fleet.Drained), store.ErrConflict)

	e.check(e.setMode(current, fleet.Drained))
	if rebooted := e.join(joinRequest(1, 8)); rebooted.Gateway.Mode != fleet.Drained {
		t.Errorf("after a reboot it is %s", rebooted.Gateway.Mode)
	}
	e.expect(e.publish(current, current.Holdings), store.ErrConflict)

	e.kill("gw2")
	e.expect(e.publish(gw2, gw2.Holdings), store.ErrConflict)
	_, err := e.Join(e.ctx, joinRequest(2, 7))
	e.expect(err, store.ErrDead)

	impostor := joinRequest(3, 7)
	impostor.Name = "gw1"
	_, err = e.Join(e.ctx, impostor)
	e.expect(err, store.ErrNameTaken)
}

func TestAFollowerMissesNothingAcrossARestart(t *testing.T) {
	e, gw1, _ := startFleet(t)
	await := e.follow()
	if u := await(func(store.Update) bool { return true }); len(u.Holdings) != 2 || len(u.Members.Gateways) != 2 {
		t.Fatalf("the first update is %+v", u)
	}
	e.server.ReplaceDisk(e.server.Dir)
	h := steering.Holdings{Owner: gw1.Gateway.Peer, Claims: []steering.Claim{{Bucket: buckets - 1, Epoch: 9}}}
	e.eventually(func() error { return e.publish(gw1, h) })
	await(func(u store.Update) bool {
		return len(u.Holdings) > 0 && reflect.DeepEqual(u.Holdings[0].Claims, h.Claims)
	})
	barrier, err := e.SetBarrier(e.ctx)
	e.check(err)
	await(func(u store.Update) bool { return u.Barrier && u.Revision == barrier.Number })
}

func TestEvidenceShowsThePresenceOfTheAccused(t *testing.T) {
	e, gw1, gw2 := startFleet(t)
	go e.StayPresent(e.ctx, "gw1")
	for _, absent := range []int{1, 200} { // the second is too many for one transaction
		accused := append(slices.Repeat([]fleet.Gateway{gw2.Gateway}, absent), gw1.Gateway)
		e.check(store.Retry(e.ctx, func() error {
			evidence, err := e.Evidence(e.ctx, accused...)
			if err == nil && !slices.Equal(evidence.Present, []string{"gw1"}) {
				err = fmt.Errorf("present are %v", evidence.Present)
			}
			return err
		}))
	}
}

func TestASilentMemberFailsNoRequest(t *testing.T) {
	e, _, _ := startFleet(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	e.check(err)
	defer silent.Close()
	s := e.connect(silent.Addr().String(), "127.0.0.1")
	for range 10 {
		_, err := s.Members(e.ctx)
		e.check(err)
	}
}

func TestInitOutlastsAStoreThatIsStartingAndAnAnswerThatIsLost(t *testing.T) {
	e := startEtcd(t)
	e.server.Stop()
	done := make(chan error)
	go func() { done <- e.init(layout, 2) }()
	if _, err := e.Layout(e.ctx); err == nil {
		t.Error("the store did not stop")
	}
	e.server.Start()
	e.check(<-done)

	first := e.memory().Generation
	if e.check(e.init(layout, 2)); e.memory().Generation != first {
		t.Error("it made the fleet again")
	}
}
