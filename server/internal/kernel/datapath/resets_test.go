package datapath

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/internal/testkit"
	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

// leap leaves a gate as a slow packet does, or some node's first, until endLeap.
func leap(g *Gate) {
	now := readClock(unix.CLOCK_BOOTTIME)
	g.lease.resetsUntil.Store(now + int64(failover.ResetProof))
	atomic.StoreInt64(&g.lease.leapt, now)
}

func endLeap(g *Gate) { g.lease.resetsUntil.Store(math.MaxInt64) }

func TestADeadGatewaysClientLosesNoTryToALeap(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.IP("route change default via 10.0.1.1 rto_min 100s", "route change default via fd00:1::1 rto_min 100s") // it has backed off
		f.client.Sysctl("net.ipv4.tcp_early_retrans", "0")
		f.peerHost.serveEcho(flow.Service)
		routeAll(f.peer, local)
		f.steerAll(peerAddr, 2)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})

		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3})
		f.steerAll(gateAddr, 3)
		beat := f.heartbeat()
		for range 5 { // a busy machine may outwait what is kept
			leap(f.gate)
			before := counters(t, f.gate)["fenced_unproven_reset"]
			_, err := c.Write([]byte{1})
			if errors.Is(err, syscall.ECONNRESET) {
				return
			}
			await(t, "a reset to be put off", func() bool { return counters(t, f.gate)["fenced_unproven_reset"] > before })
			endLeap(f.gate)
			beat()
			must(t, c.SetReadDeadline(time.Now().Add(time.Second)))
			if _, err = c.Read(make([]byte, 1)); errors.Is(err, syscall.ECONNRESET) {
				return
			}
		}
		t.Error("the client was not reset")
	})
}

func TestAKeptResetIsNotSentOnceItCouldBeWrong(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fleet){
		"its tuple has a socket": func(f *fleet) { f.gateway.serveEcho(flow4.Service); echo(t, f.client.dial(flow4), 1, func() {}) },
		"it has a route away":    func(f *fleet) { must(t, f.gate.SetFlow(flow4, forward)) },
		"its bucket has left":    func(f *fleet) { f.gate.SetBucket(layout.Bucket(flow4), forward) },
		"its bucket is quiet":    func(f *fleet) { f.gate.SetBucket(layout.Bucket(flow4), inherited) },
	} {
		f, last := newFleet(t), neighbourOf(flow4)
		heard, beat := f.client.watchSegments(), f.heartbeat()
		keep := func(flow steering.Flow) {
			leap(f.gate)
			_, _, err := run(f.gate.objects.GateEgress, leaving(reply(flow, reset)))
			must(t, err)
		}
		keep(flow4)
		change(f)
		await(t, "the reset that was kept after it", func() bool {
			keep(last)
			endLeap(f.gate)
			beat()
			return slices.ContainsFunc(heard(), func(s *layers.TCP) bool {
				if s.RST && uint16(s.DstPort) == flow4.Client.Port() {
					t.Errorf("it was sent, though %s", name)
				}
				return s.RST && uint16(s.DstPort) == last.Client.Port()
			})
		})
	}
}

// The fences come after the wait for a neighbour, in which a handoff may bring the bucket back, and the connection with it.
func TestAKeptResetDoesNotWaitForItsBucketToReturn(t *testing.T) {
	t.Parallel()
	const nextHop = "10.0.3.9"
	f, last := newFleet(t), neighbourOf(flow4)
	f.gateway.Sysctl("net.ipv4.neigh.eth0.mcast_solicit", "100")
	f.gateway.IP("route add " + client4.String() + " via " + nextHop)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	sendLast := func() { f.keepReset(last); endLeap(f.gate); beat() }

	f.keepReset(flow4)
	f.gate.SetBucket(layout.Bucket(flow4), forward)
	await(t, "a reset to wait for its neighbour", func() bool { sendLast(); return f.gateway.Run("ip", "neigh", "show", nextHop) != "" })
	f.gate.SetBucket(layout.Bucket(flow4), local)
	f.router.IP("addr add " + nextHop + "/24 dev port3")
	await(t, "the reset that was kept after it", func() bool { return wasReset(heard(), last) })
	if wasReset(heard(), flow4) {
		t.Error("it was sent, though its tuple was looked up while another gateway had the bucket")
	}
}

func TestADeadGatewaysClientLosesNoTryThoughItsBucketMoves(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
	await(t, "either gateway to reset the client", func() bool { // a busy machine may outwait what is kept
		leap(f.gate)
		f.gate.SetBucket(layout.Bucket(flow4), local)
		f.keepReset(flow4)
		f.gate.SetBucket(layout.Bucket(flow4), steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
		endLeap(f.gate)
		beat()
		time.Sleep(50 * time.Millisecond) // for the heartbeat to find it so
		return wasReset(heard(), flow4)
	})
}

func TestResetsThatWaitForAHandoffHoldUpNoOther(t *testing.T) {
	t.Parallel()
	f, last := newFleet(t), neighbourOf(flow4)
	for layout.Bucket(last) == layout.Bucket(flow4) {
		last = neighbourOf(last)
	}
	heard, beat := f.client.watchSegments(), f.heartbeat()
	await(t, "the reset that was kept after them", func() bool {
		leap(f.gate)
		f.gate.SetBucket(layout.Bucket(flow4), local)
		for range 200 {
			f.keepReset(flow4)
		}
		f.keepReset(last)
		f.gate.SetBucket(layout.Bucket(flow4), steering.Route{Kind: steering.InHandoff, Epoch: 2, Slot: slot})
		endLeap(f.gate)
		beat()
		time.Sleep(50 * time.Millisecond) // for the heartbeat to find it so
		return wasReset(heard(), last)
	})
}

func TestAResetThatIsPassedOnSparesTheNewOwnersConnection(t *testing.T) {
	t.Parallel()
	f, last := newFleet(t), neighbourOf(flow4)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	f.peerHost.serveEcho(flow4.Service)
	routeAll(f.peer, steering.Route{Kind: steering.Local, Epoch: 2})
	f.steerAll(peerAddr, 2)
	echo(t, f.client.dial(flow4), 1, func() {})
	await(t, "the reset that was passed on after it", func() bool {
		leap(f.gate)
		routeAll(f.gate, local)
		f.keepReset(flow4)
		f.keepReset(last)
		routeAll(f.gate, steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr})
		endLeap(f.gate)
		beat()
		time.Sleep(50 * time.Millisecond) // for the heartbeat to find it so
		return wasReset(heard(), last)
	})
	if wasReset(heard(), flow4) {
		t.Error("the new owner reset a connection that it has")
	}
}

func TestADeadGatewaysClientLosesNoTryThoughManyFollowIt(t *testing.T) {
	t.Parallel()
	bug := testkit.KnownBug(t, "H30b")
	f, last := newFleet(t), neighbourOf(flow4)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	must(t, f.gate.Reset(failover.Resets{Send: []failover.Waiter{{Flow: flow4}}}))
	for range f.gate.objects.KeptResets.MaxEntries() {
		must(t, f.gate.objects.KeptResets.Update(nil, &keptReset{}, ebpf.UpdateExist))
	}
	await(t, "a reset that was kept after it", func() bool { f.keepReset(last); endLeap(f.gate); beat(); return wasReset(heard(), last) })
	if !wasReset(heard(), flow4) {
		bug.Errorf("the client was not reset")
	}
}

func (f *fleet) keepReset(flow steering.Flow) {
	leap(f.gate)
	_, _, err := run(f.gate.objects.GateEgress, leaving(reply(flow, reset)))
	must(f.gateway.t, err)
}

func wasReset(heard []*layers.TCP, flow steering.Flow) bool {
	return slices.ContainsFunc(heard, func(s *layers.TCP) bool { return s.RST && uint16(s.DstPort) == flow.Client.Port() })
}

// The gate cannot tell this proof from one that is older than a hidden pause, in which a successor took the client.
func TestOnlyAProofThatFollowsAStraySegmentResetsItsClient(t *testing.T) {
	t.Parallel()
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.client.IP("route change default via 10.0.1.1 rto_min 100s", "route change default via fd00:1::1 rto_min 100s") // it sends once
		f.client.Sysctl("net.ipv4.tcp_early_retrans", "0")
		f.peerHost.serveEcho(flow.Service)
		routeAll(f.peer, local)
		f.steerAll(peerAddr, 2)
		c := f.client.dial(flow)
		echo(t, c, 1, func() {})
		routeAll(f.gate, steering.Route{Kind: steering.Local, Epoch: 3})
		f.steerAll(gateAddr, 3)

		prove := func(askedAt int64) { f.gate.AllowResets(time.Duration(askedAt) + failover.ResetProof) }
		before := readClock(unix.CLOCK_MONOTONIC)
		prove(before)
		atomic.StoreInt64(&f.gate.lease.leapt, 0)
		_, err := c.Write([]byte{1})
		must(t, err)
		await(t, "its reset's fate", func() bool { n := counters(t, f.gate); return n["fenced_unproven_reset"]+n["sent"] > 0 })
		prove(before)
		f.heartbeat()()
		await(t, "the heartbeat", func() bool { return counters(t, f.gate)["heartbeats_answered"] > 0 })
		if counters(t, f.gate)["sent"] > 0 {
			t.Fatal("it was reset on a proof from before its segment")
		}

		await(t, "a later proof to reset it, with no front's help", func() bool {
			prove(readClock(unix.CLOCK_MONOTONIC))
			must(t, c.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
			_, err = c.Read(make([]byte, 1))
			return errors.Is(err, syscall.ECONNRESET)
		})
	})
}

// After a reboot, all of a large gateway's clients may send between two readings of the store, and then not for minutes.
func TestAStrayThatFindsNoRoomStillResetsItsClient(t *testing.T) {
	t.Parallel()
	f, next := newFleet(t), neighbourOf(flow4)
	heard, beat := f.client.watchSegments(), f.heartbeat()
	f.gate.AllowResets(time.Duration(readClock(unix.CLOCK_MONOTONIC)) + failover.ResetProof)
	atomic.StoreInt64(&f.gate.lease.leapt, 0)
	notDue := make([]byte, f.gate.objects.Strays.ValueSize())
	binary.NativeEndian.PutUint64(notDue[len(notDue)-8:], 1<<62)
	for range f.gate.objects.Strays.MaxEntries() {
		must(t, f.gate.objects.Strays.Update(nil, notDue, ebpf.UpdateAny))
	}
	leaves := func(flow steering.Flow) bool {
		verdict, _, err := run(f.gate.objects.GateEgress, leaving(reply(flow, reset)))
		must(t, err)
		return verdict != drop
	}
	if leaves(flow4) || !leaves(next) {
		t.Fatal("the first that finds no room should be kept, and those after it sent")
	}
	await(t, "the first reset", func() bool { endLeap(f.gate); beat(); return wasReset(heard(), flow4) })
}
