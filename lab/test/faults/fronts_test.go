package faults

import (
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tidewater/relay/server/internal/core/fleet"
	"github.com/tidewater/relay/server/lab"
	"github.com/tidewater/relay/server/lab/test/faults/rig"
)

const (
	// answerTime is how long a client that is being served may have to wait, on a busy machine.
	answerTime = 5 * time.Second
	// successorTime is the 15 s in which new clients are promised a successor, and some to spare.
	successorTime = 20 * time.Second
)

func TestAFrontsDaemonThatKeepsRestartingBlocksNoFailover(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 3, Fronts: 3})
	argv := r.CommandOf("front3", "front")
	r.Do("kill-agent", "front3")
	r.Every(0, func() {
		_ = r.Command("front3", append([]string{"env", "RELAY_CONFIG=/dev/null", "timeout", "-s", "KILL", "2"}, argv...)...).Run()
	})
	r.Do("kill", "gw1")
	time.Sleep(successorTime)
	if n := r.Unserved(90, 3*time.Second); n > 0 {
		t.Errorf("%d of 90 new clients were not served", n)
	}
}

func TestAFrontCannotTakeAnothersName(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2, Routers: 1})
	stores, _ := r.Access()
	clone, node := r.MustStatus().Node("gw2").Addrs[0], r.Dir()+"/nodes/gw2"
	r.Check(r.Promote("gw2", lab.Front))
	r.Background("gw2", r.RelayCommand().Path, "front", "--name", "front1", "--addr", clone.String(), "--store", stores[0].String(),
		"--certs", node+"/certs", "--pin-dir", node+"/run/bpf", "--metrics", "off")
	for range 200 {
		fronts, err := r.Store.Fronts(t.Context())
		r.Check(err)
		for _, f := range fronts.Fronts {
			if f.Name == "front1" && f.Addr == clone {
				t.Errorf("the record of front1, which is serving, now has the address of gw2")
				return
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAFrontThatReturnsToFindItsNameInUseWithdraws(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2})
	argv := r.CommandOf("front1", "front")
	r.Do("kill-agent", "front1")
	r.Do("cut", "front1")
	r.MustRelay("remove", "front1")
	r.Do("renew-cert", "front1")
	r.Check(r.Store.AddFront(t.Context(), fleet.Front{Name: "front1", Addr: netip.MustParseAddr("198.18.1.99"), Mode: fleet.Drained}))
	r.Do("heal", "front1")
	r.Eventually("the router used front1 again", func() bool { return r.Routed("front1") })
	r.Background("front1", argv...)
	r.Eventually("it withdrew", func() bool { return !r.Routed("front1") })
	r.Connect(20)
}

func TestTheOnlyFrontWithARouteIsNotDrained(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2, Routers: 1})
	r.Signal("front2", "bird", syscall.SIGTERM)
	r.Eventually("the routers stopped using front2", func() bool { return !r.Routed("front2") })
	conns := r.Connect(20)
	drain := r.Relay("drain", "front1", "--within", "15s")
	if drain.Code != 0 {
		r.ExpectEchoes(conns)
		return
	}
	r.Eventually("the routers stopped using front1", func() bool { return !r.Routed("front1") })
	if errs := rig.Unanswered(conns, answerTime); len(errs) > 0 {
		t.Errorf("the drain exited 0, and %d of %d clients have no answer", len(errs), len(conns))
	}
}

func TestTheOnlyFrontWithKeepalivedIsNotDrained(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 1, Fronts: 2, Keepalived: true})
	r.Signal("front2", "keepalived", syscall.SIGTERM)
	r.Eventually("front1 alone had the VIP", func() bool { return r.Routed("front1") && !r.Routed("front2") })
	conns := r.Connect(5)
	if r.Relay("drain", "front1", "--within", "5s").Code == 0 {
		t.Error("the drain exited 0")
	}
	r.ExpectEchoes(conns)
}

func TestAFrontWithoutItsDaemonSendsNobodyToADeadGateway(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	r.Do("kill-agent", "front1")
	r.Do("kill", "gw1")
	r.Eventually("relay dead took the operator's word", func() bool { return r.Relay("dead", "gw1").Code == 0 })
	time.Sleep(15 * time.Second)
	if n := r.Unserved(120, 900*time.Millisecond); n > 0 { // before a second SYN, which might take the other front
		t.Errorf("%d of 120 new clients were not served", n)
	}
	r.Do("kill", "front2") // so that all go by the stale one
	r.Eventually("the router stopped using front2", func() bool { return !r.Routed("front2") })
	if n := r.Unserved(120, answerTime); n > 0 {
		t.Errorf("%d of 120 new clients were not served", n)
	}
}

// A gateway that has rebooted no longer knows where its old buckets went.
func TestAFrontWithoutItsDaemonSendsNobodyToAGatewayThatHasRebooted(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	r.Do("kill-agent", "front1")
	r.Do("cut", "front1") // so that it can be told only when nobody is down any more
	r.MustRelay("drain", "gw1")
	r.Do("kill", "gw1")
	r.Do("restart", "gw1")
	r.Do("heal", "front1")
	r.Eventually("the router used front1 again", func() bool { return r.Routed("front1") })
	r.Eventually("every new client was served", func() bool { return r.Unserved(120, 900*time.Millisecond) == 0 })
}

// The drain cannot know what that front's kernel has heard, so it fails. But a deadline's power cut would cost nobody.
func TestAFrontWithoutItsDaemonIsSteeredRoundADrainingGateway(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	r.AwaitService()
	r.Do("kill-agent", "front1")
	r.MustRelay("drain", "gw1", "--deadline", "5m", "--detach")
	r.Eventually("the buckets left", func() bool { return r.Gateway("gw1").Buckets == 0 })
	r.Eventually("no new client went by way of gw1", func() bool {
		before := r.Gateway("gw1").Counters["forwarded"]
		return r.Unserved(60, answerTime) == 0 && r.Gateway("gw1").Counters["forwarded"] == before
	})
	if !r.Routed("front1") {
		t.Error("no client went by front1")
	}
}

// To listen for a dead front takes a second, however long ago it died. With less than that left, a drain stops and says so.
func TestADrainKeepsItsDeadlineBesideADeadFront(t *testing.T) {
	r := rig.Start(t, small)
	r.Do("kill", "front2")
	if drain := r.Relay("drain", "gw1"); drain.Code != 0 {
		t.Fatalf("with no deadline: %+v", drain)
	}
	// It is empty now, and front1 has found front2 silent. To succeed, or to come to the mark, it must listen past its deadline.
	if drain := r.Relay("drain", "gw1", "--within", "900ms"); drain.Code != 1 || strings.Contains(drain.Stderr, "yet to be marked") {
		t.Errorf("it did not stop at its deadline: %+v", drain)
	} else {
		t.Log(drain.Stderr)
	}
}

// Whoever could once read the store must not be able to steer for ever.
// Nobody else hears of front1's new key before its daemon stops and the store is lost.
func TestAFrontWhoseLastKeyNobodyRemembersTakesClaims(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	key := func() [16]byte {
		m, _ := r.Store.Members(t.Context())
		front, _ := m.FrontNamed("front1")
		return front.ClaimKey
	}
	r.AwaitService()
	_, err := r.Store.AwaitFronts(t.Context())
	r.Check(err)
	old := key()
	others := []string{"front2", "gw1", "gw2"}
	r.Do("kill-agent", "front1")
	time.Sleep(time.Second) // for the agents to pin that key
	for _, node := range others {
		r.Do("kill-agent", node)
	}
	r.Do("restart-agent", "front1")
	r.Eventually("it stored another key", func() bool { k := key(); return k != old && k != [16]byte{} })
	time.Sleep(time.Second) // for it to give up the old one, if it is going to
	r.Do("kill-agent", "front1")
	r.Do("cut", "front1") // or the store would wait for its daemon
	r.Do("kill", "store1")
	r.Do("restart-wiped", "store1")
	for _, node := range others {
		r.Do("restart-agent", node)
	}
	r.Eventually("the store was whole, with the old key", func() bool {
		restored := key() == old
		stage, err := r.Store.Stage(t.Context())
		return restored && err == nil && stage == fleet.Whole
	})
	r.Do("heal", "front1")
	r.Eventually("the router used front1 again", func() bool { return r.Routed("front1") })
	r.Do("kill", "gw1")
	r.Eventually("its new clients were served, whichever front they came by", func() bool { return r.Unserved(60, 3*time.Second) == 0 })
}

func TestAFrontsDaemonReplacesItsKeyForClaims(t *testing.T) {
	r := rig.Start(t, lab.Options{Workers: 1, EchoOnly: true, Gateways: 2, Fronts: 2})
	key := func() [16]byte {
		m, _ := r.Store.Members(t.Context())
		front, _ := m.FrontNamed("front1")
		return front.ClaimKey
	}
	first := key()
	r.Do("kill-agent", "front1")
	r.Do("restart-agent", "front1")
	var second [16]byte
	r.Eventually("it stored another key", func() bool { second = key(); return second != first && second != [16]byte{} })

	// The others remember it, so claims get through though the store is lost meanwhile.
	r.MustRelay("drain", "gw1") // by which time every daemon has read it
	r.Do("kill-agent", "front1")
	r.Do("kill", "store1")
	r.Do("restart-wiped", "store1")
	r.Eventually("the key was put back", func() bool { return key() == second })
}
