package datapath

import (
	"encoding/binary"
	"testing"

	"github.com/dchest/siphash"

	"github.com/tidewater/relay/server/internal/core/steering"
)

var (
	sealing  = steering.Keys{Send: [16]byte([]byte("the tunnel's key")), Other: [16]byte([]byte("the tunnel's key")), SendSeals: true, OtherSeals: true}
	otherKey = [16]byte([]byte("some other key.."))
)

func (f *fleet) setKeys(t testing.TB, k steering.Keys) {
	for _, n := range []*node{&f.front.node, &f.gate.node, &f.peer.node} {
		must(t, n.SetKeys(k))
	}
}

// sealed is around, as bpf/packet/seal.h describes it.
func (h tunnel) sealed(key [16]byte, f steering.Flow, packet []byte) []byte {
	message := append(append(binary.LittleEndian.AppendUint64(nil, layout.Hash(f)), h.from.AsSlice()...), h.to.AsSlice()...)
	tag := uint32(siphash.Hash(binary.LittleEndian.Uint64(key[:]), binary.LittleEndian.Uint64(key[8:]), append(message, "tag"...)))
	next := 0x80 | byte(h.port>>8)&0x40 | h.hops
	if h.hops == 0 {
		next = map[byte]byte{4: 1, 6: 2}[packet[0]>>4]
	}
	header := binary.BigEndian.AppendUint16([]byte{0x04 | byte(tag>>10)&0x40 | byte(tag>>16)&0x02}, h.slot|uint16(tag)&0x8000)
	header = binary.BigEndian.AppendUint32(append(header, next), uint32(h.epoch)^tag>>18<<18)
	h.port = 0x8000 | uint16(tag)
	return patched(h.around(packet), versionOffset, header...)
}

func TestAGateTakesOnlyWhatEitherOfItsKeysHasSealed(t *testing.T) {
	g := detachedGate(t)
	routeAll(g, local)
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		packet := request(flow)
		delivered, refused := fate{pass, "delivered", arriving(packet)}, fate{verdict: drop, counter: "drop_bad_tag"}
		forms := [][]byte{fromFront.around(packet), fromFront.sealed(sealing.Send, flow, packet), fromFront.sealed(otherKey, flow, packet)}
		for keys, want := range map[steering.Keys][3]fate{
			{}:                                      {delivered, refused, refused},
			{Send: sealing.Send, Other: otherKey}:   {delivered, refused, refused},
			{Other: sealing.Send, OtherSeals: true}: {delivered, delivered, refused},
			{Send: sealing.Send, SendSeals: true}:   {delivered, delivered, refused},
			{Send: sealing.Send, SendSeals: true, Other: otherKey}: {delivered, delivered, refused},
			sealing: {refused, delivered, refused},
			{Send: sealing.Send, Other: otherKey, SendSeals: true, OtherSeals: true}: {refused, delivered, delivered},
			{Send: otherKey, Other: otherKey, SendSeals: true, OtherSeals: true}:     {refused, refused, delivered},
		} {
			must(t, g.SetKeys(keys))
			for i, form := range forms {
				want[i].check(t, g, g.objects.GateIngress, arriving(form))
			}
		}

		must(t, g.SetKeys(sealing))
		must(t, g.SetMember(peerAddr, true))
		good, held := forms[1], fromFront
		held.slot = slotHeld
		refused.check(t, g, g.objects.GateIngress, arriving(held.around(packet)))
		refused.check(t, g, g.objects.GateIngress, arriving(patched(good, 12, peerAddr.AsSlice()...)))
		refused.check(t, g, g.objects.GateIngress, arriving(patched(good, TunnelOverhead+transportOffset(packet), 1)))
		for at, bits := range map[int]byte{20: 0xff, 21: 0xff, versionOffset: 0x42, versionOffset + 1: 0x80, versionOffset + 4: 0xff, versionOffset + 5: 0xf8} {
			for bit := byte(1); bit != 0; bit <<= 1 {
				if bits&bit != 0 {
					refused.check(t, g, g.objects.GateIngress, arriving(patched(good, at, good[at]^bit)))
				}
			}
		}
	})
}

func TestAFrontSealsAnyEpochAndAGateReadsItBack(t *testing.T) {
	f, g := detachedFront(t, layout.Buckets), detachedGate(t)
	must(t, f.SetKeys(sealing))
	must(t, g.SetKeys(sealing))
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		for _, epoch := range []steering.Epoch{2, 1 << 18, steering.MaxEpoch} {
			f.Steer(layout.Bucket(flow), gateAddr, epoch)
			_, out, err := run(f.objects.FrontIngress, arriving(request(flow)))
			must(t, err)
			h := tunnel{from: frontAddr, to: gateAddr, epoch: epoch, slot: binary.BigEndian.Uint16(out[ethernetSize+versionOffset+1:]) & 0x3fff}
			if want := arriving(h.sealed(sealing.Send, flow, request(flow))); string(out) != string(want) {
				t.Errorf("frame\n got %x\nwant %x", out, want)
			}
			routeAll(g, steering.Route{Kind: steering.Local, Epoch: epoch})
			fate{pass, "delivered", arriving(request(flow))}.check(t, g, g.objects.GateIngress, out)
			routeAll(g, steering.Route{Kind: steering.Local, Epoch: epoch - 1})
			fate{verdict: drop, counter: "drop_future_epoch"}.check(t, g, g.objects.GateIngress, out)
		}
	})
}

// The first change is that of a fleet of the last release. Every packet is held and forwarded, and one hold spans a whole change.
func TestTheTunnelsKeyChangesUnderLoad(t *testing.T) {
	eachFamily(t, func(t *testing.T, flow steering.Flow) {
		f := newFleet(t)
		f.peerHost.serveEcho(flow.Service)
		f.gate.SetRecord(slot, steering.Record{Phase: steering.Committed, Peer: steering.Peer{Addr: peerAddr, Incarnation: 7}})
		routeAll(f.gate, inHandoff)
		routeAll(f.peer, local)
		c, keys := f.client.dial(flow), steering.Keys{}
		for range 3 {
			keys = keys.Next(sealing.Send, true, 0)
			for _, n := range []*node{&f.gate.node, &f.front.node, &f.peer.node} {
				echo(t, c, 1<<17, func() { must(t, n.SetKeys(keys)) })
				echoThroughHold(t, c, f.gate, steering.Committed)
			}
		}
		held := counters(t, f.gate)["held"]
		f.gate.SetPhase(slot, steering.Holding)
		echo(t, c, 100, func() {
			await(t, "a packet to be held", func() bool { return counters(t, f.gate)["held"] > held })
			keys = keys.Next(otherKey, true, 0)
			f.setKeys(t, keys)
			f.setKeys(t, keys.Next(otherKey, true, 0))
			f.setKeys(t, steering.Keys{Send: otherKey, Other: otherKey, SendSeals: true, OtherSeals: true})
			f.gate.SetPhase(slot, steering.Committed)
		})
		wantNoDrops(t, f.front, f.gate, f.peer)
	})
}
