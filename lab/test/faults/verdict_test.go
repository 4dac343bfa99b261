package faults

import (
	"encoding/binary"
	"errors"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

const shortestGrace = 5 * time.Second

// awaitResets has each client send, and returns when each was reset, in order.
func awaitResets(t *testing.T, conns []net.Conn) []time.Time {
	times := make([]time.Time, len(conns))
	var waiting sync.WaitGroup
	for i, c := range conns {
		waiting.Go(func() {
			err := c.SetDeadline(time.Now().Add(2 * time.Minute))
			if err == nil {
				_, err = c.Write([]byte{1})
			}
			if err == nil {
				_, err = c.Read(make([]byte, 1))
			}
			if times[i] = time.Now(); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("client %v got %v", c.LocalAddr(), err)
			}
		})
	}
	waiting.Wait()
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// Nothing that the clients send arrives after the verdict, as if they had backed off for ever.
func TestASuccessorResetsTheClientsThatItHasSeenAtTheVerdict(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, EchoOnly: true, Grace: time.Hour})
	lost, kept := r.Split(32, "gw1")
	r.Do("kill", "gw1")
	r.AwaitService()
	before := r.Gateway("gw2").Counters["copied"]
	for _, c := range lost {
		_, err := c.Write([]byte{1})
		r.Check(err)
	}
	r.Eventually("gw2 saw them", func() bool { return r.Gateway("gw2").Counters["copied"] >= before+uint64(len(lost)) })
	r.MustRelay("lab", "exec", "client1", "--", "nft", "table inet mute { chain out { type filter hook output priority 0; meta l4proto tcp drop; }; }")
	r.MustRelay("dead", "gw1")
	awaitResets(t, lost)
	r.MustRelay("lab", "exec", "client1", "--", "nft", "delete table inet mute")
	r.ExpectEchoes(kept)
}

// The last gateway cannot tell which of the two has a client, in the buckets that went by way of the second.
func TestTheClientsOfADeadGatewayAreResetAtTheVerdictThoughItsSuccessorDiedToo(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 3, Fronts: 1, Workers: 1, EchoOnly: true, Grace: time.Hour})
	lost, rest := r.Split(96, "gw1")
	kept, _ := r.Partition(rest, "gw3")
	for _, gateway := range []string{"gw1", "gw2"} {
		r.Do("kill", gateway)
		r.AwaitService()
	}
	for _, c := range lost {
		_, err := c.Write([]byte{1})
		r.Check(err)
	}
	waiting, err := ebpf.LoadPinnedMap(r.Pin("gw3", "gate/waiting_for"), nil)
	r.Check(err)
	defer waiting.Close()
	r.Eventually("gw3 had a note of each", func() bool {
		return !slices.ContainsFunc(lost, func(c net.Conn) bool { return !isWaiter(waiting, c) })
	})
	r.MustRelay("lab", "exec", "client1", "--", "nft", "table inet mute { chain out { type filter hook output priority 0; meta l4proto tcp drop; }; }")
	r.MustRelay("dead", "gw1")
	r.MustRelay("dead", "gw2")
	awaitResets(t, lost)
	r.MustRelay("lab", "exec", "client1", "--", "nft", "delete table inet mute")
	r.ExpectEchoes(kept)
}

func isWaiter(waiting *ebpf.Map, c net.Conn) bool {
	key := struct {
		Bits uint32
		Flow steering.FlowKey
	}{Flow: steering.Flow{Client: rig.ClientAddr(c), Service: c.RemoteAddr().(*net.TCPAddr).AddrPort()}.Key()}
	key.Bits = 8 * uint32(binary.Size(key.Flow))
	note, _ := waiting.LookupBytes(key)
	return note != nil
}

// Its own front never hears of its death. It has things to say when it is back, and in the partition it reaches its clients throughout.
func TestAHostThatIsItsOwnFrontIsDeclaredDead(t *testing.T) {
	t.Parallel()
	between := func(verb string) func(*rig.Rig) {
		return func(r *rig.Rig) { r.Between(verb, "gw1", "gw2"); r.Between(verb, "gw1", "gw3") }
	}
	freeze, thaw := func(r *rig.Rig) { r.Do("freeze", "gw1") }, func(r *rig.Rig) { r.Do("thaw", "gw1") }
	for name, c := range map[string]struct {
		keepalived bool
		begin, end func(*rig.Rig)
	}{
		"frozen":                  {false, freeze, thaw},
		"partitioned":             {false, between("cut"), between("heal")},
		"frozen, keepalived":      {true, freeze, thaw},
		"partitioned, keepalived": {true, between("cut"), between("heal")},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Start(t, lab.Options{
				Gateways: 3, Fronts: lab.OnGateways, Stores: lab.OnGateways, Keepalived: c.keepalived, Workers: 1, EchoOnly: true, Grace: shortestGrace,
			})
			status := r.MustStatus()
			// Or the others would hear its questions, and wait for it.
			r.Check(exec.Command("ip", "netns", "exec", status.RouterNetns, "nft",
				"table ip deaf { chain c { type filter hook forward priority 0; ip daddr "+status.VIP4.String()+" udp dport 7401 drop; }; }").Run())
			tap := r.Tap("gw1")
			lost, kept := r.Split(48, "gw1")
			was := r.Record("gw1")
			c.begin(r)
			r.Eventually("gw1 was declared dead", func() bool {
				m, err := r.Store.Members(t.Context())
				return err == nil && m.IsDead(was.Peer)
			})
			declared := time.Now()
			awaitResets(t, lost)
			r.ExpectEchoes(kept)
			c.end(r)
			expectRebirth(t, r, was, lost)
			r.ExpectEchoes(kept)
			r.ExpectNothingSentAfter(tap, declared, lost)
		})
	}
}

// The zone comes back with things to say, to clients that have been told that it is dead.
func TestALostZoneIsDeclaredDeadAndItsClientsAreResetInTurn(t *testing.T) {
	const rate = 8
	r := rig.Start(t, lab.Options{Gateways: 5, Fronts: 2, Workers: 1, EchoOnly: true, Zones: 3, Grace: shortestGrace, ResetRate: rate})
	tap := r.Tap("gw2")
	first, rest := r.Split(160, "gw2")
	second, kept := r.Partition(rest, "gw5")
	lost := time.Now()
	r.Do("freeze", "gw2", "gw5", "front2")
	resets := awaitResets(t, slices.Concat(first, second))
	waited, spread := resets[0].Sub(lost), resets[len(resets)-1].Sub(resets[0])
	t.Logf("%d were reset over %v, the first after %v", len(resets), spread, waited)
	if waited < 2*shortestGrace || spread < time.Duration(len(resets))*time.Second/rate/2 {
		t.Error("that is too soon, or too fast")
	}
	declared, was := time.Now(), r.Record("gw2")
	r.Do("thaw", "gw2", "gw5", "front2")
	expectRebirth(t, r, was, first)
	r.ExpectEchoes(kept)
	r.ExpectNothingSentAfter(tap, declared, first)
}

// They are idle, and report no duplicates, so they are the slowest witnesses that there are.
func TestAGatewayThatOnlyItsClientsHearOutlivesTheShortestGracePeriod(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 2, Fronts: 1, Workers: 1, EchoOnly: true, Grace: shortestGrace})
	exec := func(command string) { r.MustRelay(strings.Fields("lab exec " + command)...) }
	exec("client1 -- sysctl -w net.ipv4.tcp_dsack=0")
	its, _ := r.Split(64, "gw1")
	rule := " priority 20 from " + r.Record("gw1").Addr.String() + " blackhole"
	exec("gw1 -- ip rule add" + rule)
	r.Eventually("its agent lost touch", func() bool {
		e, err := r.Store.Evidence(t.Context(), r.Record("gw1"))
		return err == nil && len(e.Present) == 0
	})
	r.Eventually("a client proved that it serves", func() bool {
		g := r.Record("gw1")
		if g.Life != fleet.Alive {
			t.Fatalf("it is %s", g.Life)
		}
		e, _ := r.Store.Evidence(t.Context(), g)
		return len(e.Present) > 0
	})
	exec("gw1 -- ip rule del" + rule)
	r.ExpectEchoes(its)
}

func TestSuccessorsAreOutsideTheZoneAndGiveTheBucketsBack(t *testing.T) {
	r := rig.Start(t, lab.Options{Gateways: 7, Fronts: 1, Workers: 1, EchoOnly: true, Zones: 6, Grace: time.Hour})
	its, others := r.Split(128, "gw1")
	share := r.Options().Buckets/7 + 1
	r.Do("cut", "gw1")
	r.AwaitService()
	successors := 0
	for _, name := range r.Named(lab.Gateway)[1:] {
		if buckets := r.Gateway(name).Buckets; buckets > share && name == "gw7" {
			t.Errorf("gw7 is in its zone, and has %d buckets", buckets)
		} else if buckets > share {
			successors++
		}
	}
	t.Logf("it has %d successors of 5; on a busy host, one may stand in for another", successors)
	newcomers := r.Connect(64)
	r.Do("heal", "gw1")
	r.Eventually("gw1 took its buckets back", func() bool { return r.Record("gw1").Current() && r.Gateway("gw1").Buckets >= share-1 })
	r.ExpectEchoes(slices.Concat(its, others, newcomers))
}
