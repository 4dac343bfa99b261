package datapath

import (
	"encoding/binary"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// sendRaw returns a function that sends IPv4 packets from the client, exactly as given.
func (f *fleet) sendRaw(t *testing.T) func(packet []byte) {
	var fd int
	f.client.Do(func() (err error) {
		fd, err = unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
		return err
	})
	t.Cleanup(func() { unix.Close(fd) })
	send := func(packet []byte) { must(t, unix.Sendto(fd, packet, 0, &unix.SockaddrInet4{Addr: vip4.As4()})) }

	// Packets that wait for ARP can be dropped or overtaken.
	send(request(flow4))
	await(t, "the first packet", func() bool { return counters(t, f.gate)["delivered"] == 1 })
	f.gate.SetRecord(slot, steering.Record{Phase: steering.Frozen, Peer: steering.Peer{Addr: peerAddr, Incarnation: 7}})
	routeAll(f.gate, inHandoff)
	return send
}

func (f *fleet) awaitHeld(t *testing.T, packets uint64) {
	await(t, "the gate to hold every packet", func() bool { return counters(t, f.gate)["held"] == packets })
}

func TestFramesThatOverflowTheTAPAreCounted(t *testing.T) {
	f := newFleet(t)
	send := f.sendRaw(t)
	f.gate.hold.mu.Lock() // so that nothing is collected
	defer f.gate.hold.mu.Unlock()
	for i := range tapQueue + 7 {
		send(numbered(i, 4))
	}
	await(t, "seven drops", func() bool { return counters(t, f.gate)["drop_tap"] == 7 })
}

func numbered(n, size int) []byte {
	payload := make([]byte, size)
	binary.BigEndian.PutUint32(payload, uint32(n))
	return segment(flow4.Client, flow4.Service, ack, payload)
}

// listenRaw returns a function that reads the number of the next segment delivered on h.
func (h *host) listenRaw() func() int {
	var c *net.IPConn
	h.Do(func() (err error) {
		c, err = net.ListenIP("ip4:tcp", nil)
		return err
	})
	h.t.Cleanup(func() { c.Close() })
	must(h.t, c.SetDeadline(time.Now().Add(patience)))
	raw, err := c.SyscallConn()
	must(h.t, err)
	must(h.t, raw.Control(func(fd uintptr) {
		must(h.t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20))
	}))
	buf := make([]byte, 2000)
	return func() int {
		_, _, err := c.ReadFrom(buf)
		must(h.t, err)
		return int(binary.BigEndian.Uint32(buf[20:]))
	}
}

func TestHeldPacketsAreReplayedInOrder(t *testing.T) {
	const packets = 3000
	f := newFleet(t)
	send := f.sendRaw(t)
	next := f.gateway.listenRaw()
	inOrder(packets, new(backlogWaiter), func(n int) { send(numbered(n, 100)) }) // veth has the same backlog
	f.awaitHeld(t, packets)
	f.gate.SetPhase(slot, steering.Dormant)
	if c := counters(t, f.gate); c["replayed"] != 0 {
		t.Fatalf("during the hold: %v", c)
	}
	f.gate.SetPhase(slot, steering.Active)
	if c := counters(t, f.gate); c["replayed"] != packets {
		t.Fatalf("when SetPhase returned: %v", c)
	}
	for n := range packets {
		if got := next(); got != n {
			t.Fatalf("packet %d came in place of %d", got, n)
		}
	}
}

func TestFreshPacketsQueueBehindAReplay(t *testing.T) {
	g := detachedGate(t)
	handoffIn(steering.Active).apply(t, g, flow4)
	g.records[slot].replaying.Store(1)

	tcp, replayed := request(flow4), fromFront
	replayed.hops, replayed.slot = 1, slotHeld|uint16(slot)
	fate{redirect, "held", arriving(replayed.around(tcp))}.check(t, g, g.objects.GateIngress, arriving(fromFront.around(tcp)))
	fate{pass, "delivered", arriving(tcp)}.check(t, g, g.objects.GateIngress, arriving(replayed.around(tcp)))
}

func TestNoPacketIsLostOrDoubledWhilePhasesChange(t *testing.T) {
	const packets = 10000
	f := newFleet(t)
	send := f.sendRaw(t)
	next := f.gateway.listenRaw()

	var changers sync.WaitGroup
	sent := make(chan struct{})
	for _, s := range []steering.Slot{slot, slot + 1, slot + 2} {
		changers.Go(func() {
			for {
				f.gate.SetPhase(s, steering.Frozen)
				time.Sleep(100 * time.Microsecond)
				f.gate.SetPhase(s, steering.Aborted)
				select {
				case <-sent:
					return
				case <-time.After(100 * time.Microsecond):
				}
			}
		})
	}
	inOrder(packets, new(backlogWaiter), func(n int) { send(numbered(n, 100)) }) // or veth's backlog could overflow
	close(sent)
	changers.Wait()

	seen := map[int]bool{}
	for range packets {
		seen[next()] = true
	}
	if c := counters(t, f.gate); len(seen) != packets || c["delivered"] != 1+packets {
		t.Errorf("%d different packets of %d; %v", len(seen), packets, c)
	}
}

func TestEachSlotIsBounded(t *testing.T) {
	f := newFleet(t)
	send := f.sendRaw(t)
	packet := numbered(0, 1460)
	fit := uint64(maxSlotBytes / (ethernetSize + TunnelOverhead + len(packet)))
	for range fit + 10 {
		send(packet)
	}
	f.awaitHeld(t, fit+10)
	f.gate.SetPhase(slot, steering.Aborted)
	if c := counters(t, f.gate); c["replayed"] != fit || c["drop_slot_full"] != 10 {
		t.Errorf("%d fit; %v", fit, c)
	}
}

func TestAllSlotsTogetherAreBounded(t *testing.T) {
	g := detachedGate(t)
	must(t, g.hold.stop())
	frame := make([]byte, maxSlotBytes)
	for s := range steering.Slot(maxHeldBytes/maxSlotBytes + 3) {
		g.SetPhase(s, steering.Frozen)
		binary.BigEndian.PutUint16(frame[slotOffset:], slotHeld|uint16(s))
		g.hold.admit(frame)
	}
	if c := counters(t, g); c["drop_hold_full"] != 3 {
		t.Errorf("counters %v", c)
	}
}

func TestAFreeSlotCannotTrapAPacket(t *testing.T) {
	f := newFleet(t)
	send := f.sendRaw(t)
	f.gate.SetRecord(slot, steering.Record{})
	send(request(flow4))
	await(t, "the hop limit", func() bool { return counters(t, f.gate)["drop_hop_limit"] == 1 })
}

func TestABadChecksumStaysBad(t *testing.T) {
	f := newFleet(t)
	send := f.sendRaw(t)
	must(t, f.peer.SetFlow(flow4, local))
	corrupt := patched(request(flow4), 40, 'j')

	send(corrupt) // held, replayed and forwarded
	f.gate.SetPhase(slot, steering.Committed)
	await(t, "the peer to reject the segment", func() bool { return f.peerHost.checksumErrors() == 1 })

	f.gate.SetPhase(slot, steering.Aborted)
	send(corrupt)
	await(t, "the gateway to reject the segment", func() bool { return f.gateway.checksumErrors() == 1 })
}

func (h *host) checksumErrors() int { return h.statistic("TcpInCsumErrors") }

// repeatedSegments counts those whose data had all arrived before.
func (h *host) repeatedSegments() int { return h.statistic("TcpExtDelayedACKLost") }

func (h *host) statistic(name string) int {
	fields := strings.Fields(h.Run("nstat", "--ignore", "--noupdate", "--zeros", name))
	n, err := strconv.Atoi(fields[len(fields)-2])
	must(h.t, err)
	return n
}
