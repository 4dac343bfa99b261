package datapath

import (
	"io"
	"net/netip"
	"testing"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// newSuccessor returns a fleet whose gate has inherited every bucket from its peer.
func newSuccessor(t *testing.T) *fleet {
	f := newFleet(t)
	f.gateway.serveEcho(flow4.Service)
	routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3, Quiet: true, Peer: peerAddr})
	f.steerAll(gateAddr, 3)
	return f
}

// copyRequest has the gate copy a segment that it has no socket for.
func (f *fleet) copyRequest(t *testing.T, flow steering.Flow) {
	f.copyFrom(t, tunnel{frontAddr, gateAddr, 50000, 0, 0, 3}, flow)
}

func (f *fleet) copyFrom(t *testing.T, via tunnel, flow steering.Flow) {
	before := counters(t, f.gate)["copied"]
	f.gateway.Do(func() error {
		_, _, err := run(f.gate.objects.GateIngress, arriving(via.around(request(flow))))
		return err
	})
	await(t, "a copy", func() bool { return counters(t, f.gate)["copied"] > before })
}

func (f *fleet) connectAndClose(t *testing.T, flow steering.Flow) {
	c := f.client.dial(flow)
	echo(t, c, 1, func() {})
	must(t, c.CloseWrite())
	_, err := io.ReadAll(c)
	must(t, err)
	await(t, "the socket to go", func() bool { return f.gateway.Run("ss", "-Htn", "state", "connected") == "" })
}

func TestAClientThatALivingGatewayServedIsNoWaiter(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		then    func(*testing.T, *fleet)
		waiters int
	}{
		"nobody served it":      {func(*testing.T, *fleet) {}, 1},
		"a holder lists it":     {func(t *testing.T, f *fleet) { must(t, f.gate.SetFlow(flow4, forward)) }, 0},
		"it is served here":     {func(t *testing.T, f *fleet) { f.connectAndClose(t, flow4) }, 0},
		"it sends after it has": {func(t *testing.T, f *fleet) { f.connectAndClose(t, flow4); f.copyRequest(t, flow4) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSuccessor(t)
			f.copyRequest(t, flow4)
			c.then(t, f)
			waiters, err := f.gate.Waiters()
			if must(t, err); len(waiters) != c.waiters {
				t.Errorf("the waiters are %v, want %d", waiters, c.waiters)
			}
		})
	}
}

func TestAClientThatAThirdGatewayMayHaveIsNoWaiter(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*testing.T, *fleet){
		"a later owner copied it": func(t *testing.T, f *fleet) {
			const copied = 0x4000
			f.copyFrom(t, tunnel{frontAddr, gateAddr, 50000, 1, copied, 4}, flow4)
		},
		"there may be a later owner": func(t *testing.T, f *fleet) {
			f.gate.lease.resetsUntil.Store(0)
			f.copyRequest(t, flow4)
		},
		"there are two other holders": func(t *testing.T, f *fleet) {
			must(t, f.gate.CopyTo(layout.Bucket(flow4), 3, []netip.Addr{peerAddr, otherPeer, otherPeer.Next()}))
			f.copyRequest(t, flow4)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSuccessor(t)
			send(t, f)
			waiters, err := f.gate.Waiters()
			if must(t, err); len(waiters) > 0 {
				t.Errorf("the waiters are %v", waiters)
			}
		})
	}
}

func TestAWaiterNamesBothOfTwoHolders(t *testing.T) {
	t.Parallel()
	f := newSuccessor(t)
	expectOther := func(holders []netip.Addr, other netip.Addr) {
		t.Helper()
		must(t, f.gate.CopyTo(layout.Bucket(flow4), 3, holders))
		f.copyRequest(t, flow4)
		waiters, err := f.gate.Waiters()
		if must(t, err); len(waiters) != 1 || waiters[0].Holder != peerAddr || waiters[0].Other != other {
			t.Fatalf("with the holders %v, the waiters are %v", holders, waiters)
		}
	}
	expectOther([]netip.Addr{peerAddr, otherPeer}, otherPeer)
	expectOther([]netip.Addr{otherPeer.Next(), peerAddr}, otherPeer.Next())
	expectOther(nil, netip.Addr{})
	expectOther([]netip.Addr{peerAddr, otherPeer}, netip.Addr{}) // which came too late to have it
}

func TestAWaiterWhoseConnectionHasEndedIsNotReset(t *testing.T) {
	t.Parallel()
	f, last := newFleet(t), neighbourOf(flow4)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	keepEnded(t, f.gate, flow4, steering.LastAck{Seq: 1000, Ack: 2000})
	await(t, "the reset that follows it", func() bool {
		must(t, f.gate.Reset(failover.Resets{Send: []failover.Waiter{{Flow: flow4, Ack: 900}, {Flow: last, Ack: 900}}}))
		beat()
		return wasReset(heard(), last)
	})
	if wasReset(heard(), flow4) {
		t.Error("it was reset")
	}
}

// fillWaiting lists one more waiter than the queue of resets holds. Each one's Ack is its index.
func fillWaiting(t *testing.T, g *Gate) (all []failover.Waiter) {
	for i := range g.objects.KeptResets.MaxEntries() + 1 {
		w := failover.Waiter{Flow: flow4, Ack: i, Holder: peerAddr}
		w.Flow.Client = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 1, 0, byte(i >> 16)}), uint16(i))
		must(t, g.objects.WaitingFor.Put(keyOf(w.Flow.Key()), waiter{Ack: w.Ack, Holder: packAddr(w.Holder)}))
		all = append(all, w)
	}
	return all
}

func TestNoResetDisplacesAnother(t *testing.T) {
	t.Parallel()
	g := detachedGate(t)
	all := fillWaiting(t, g)
	if g.Reset(failover.Resets{Send: all}) == nil {
		t.Error("no error, though no heartbeat has made room")
	}
	left, err := g.Waiters()
	must(t, err)
	if last := all[len(all)-1]; len(left) != 1 || left[0].Flow != last.Flow || left[0].Ack != last.Ack || left[0].Holder != last.Holder {
		t.Fatalf("%d waiters are left for the next look, want only the one that found no room", len(left))
	}
	done := make(chan error)
	go func() { done <- g.Reset(failover.Resets{Send: left}) }()
	var first keptReset
	must(t, g.objects.KeptResets.LookupAndDelete(nil, &first))
	if must(t, <-done); first.Flow != all[0].Flow.Key() {
		t.Errorf("the first reset is for %v, want %v", first.Flow.Flow(), all[0].Flow)
	}
}

func TestTheLastReleasesWaitersAreTakenOver(t *testing.T) {
	g := detachedGate(t)
	former := ebpf.MapSpec{Name: "waiting", Type: ebpf.LPMTrie, KeySize: 44, ValueSize: 8, MaxEntries: 1 << 20, Flags: unix.BPF_F_NO_PREALLOC, Pinning: ebpf.PinByName}
	old, err := ebpf.NewMapWithOptions(&former, ebpf.MapOptions{PinPath: g.dir})
	must(t, err)
	defer old.Close()
	must(t, old.Put(keyOf(flow4.Key()), formerWaiter{Ack: 7, Holder: 1}))
	must(t, g.inheritWaiters())
	waiters, err := g.Waiters()
	if must(t, err); len(waiters) != 1 || waiters[0].Flow != flow4 || waiters[0].Ack != 7 {
		t.Errorf("the waiters are %+v", waiters)
	}
	if old.Lookup(keyOf(flow4.Key()), new(formerWaiter)) == nil {
		t.Error("the next agent would take it over again")
	}
}
