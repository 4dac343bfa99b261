package datapath

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"github.com/tidewater/relay/server/internal/core/failover"
	"github.com/tidewater/relay/server/internal/core/steering"
)

var testsBooted = readBooted()

// clockReading is what a node would put in the tunnel, if its clock were so far ahead of this one.
func clockReading(ahead time.Duration) uint16 {
	return ticks(testsBooted + readClock(unix.CLOCK_BOOTTIME) + int64(ahead))
}

// A hypervisor that hides a pause leaves the proof looking fresh. Only other nodes' clocks have gone on.
func TestAHiddenPauseEndsTheRightToReset(t *testing.T) {
	g := detachedGate(t)
	setting{bucket: local}.apply(t, g, flow4)
	// Unless the test itself is held up, so that the packet is a slow one, it succeeds at once.
	resetsAfter := func(ahead time.Duration) bool {
		_, _, err := run(g.objects.GateIngress, arriving(tunnel{frontAddr, gateAddr, 50000, 0, clockReading(ahead), 1}.around(request(flow4))))
		must(t, err)
		verdict, _, err := run(g.objects.GateEgress, leaving(reply(flow4, layers.TCP{RST: true, ACK: true, Seq: 1}))) // a bare one waits for more
		must(t, err)
		return verdict != drop
	}
	prove := func(askedAt int64) { g.AllowResets(time.Duration(askedAt) + failover.ResetProof) }

	ahead := time.Minute
	for _, pause := range []time.Duration{300 * time.Millisecond, 10 * time.Second, 5 * time.Minute} {
		var askedAt int64
		await(t, "a fresh proof to allow resets", func() bool {
			askedAt = readClock(unix.CLOCK_MONOTONIC)
			prove(askedAt)
			return resetsAfter(ahead)
		})
		if ahead += pause; resetsAfter(ahead) {
			t.Errorf("it resets after a hidden pause of %v", pause)
		}
		if prove(askedAt); resetsAfter(ahead) {
			t.Errorf("it resets on an answer from before a hidden pause of %v", pause)
		}
	}
}

func TestAForwardedPacketCarriesItsSendersClock(t *testing.T) {
	g := detachedGate(t)
	for _, ceded := range []bool{false, true} {
		setting{bucket: steering.Route{Kind: steering.Forward, Epoch: 2, Peer: peerAddr, Ceded: ceded}}.apply(t, g, flow4)
		before := clockReading(0)
		verdict, out, err := run(g.objects.GateIngress, arriving(tunnel{frontAddr, gateAddr, 50000, 0, 0, 1}.around(request(flow4))))
		must(t, err)
		if got := binary.BigEndian.Uint16(out[slotOffset:]); verdict != redirect || (got-before)&0x3fff > (clockReading(0)-before)&0x3fff {
			t.Errorf("verdict %d, with the clock at %d; it was %d just before", verdict, got, before)
		}
	}
}
