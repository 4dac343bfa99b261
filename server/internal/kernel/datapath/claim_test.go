package datapath

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/gopacket/gopacket/layers"

	"github.com/tidewater/relay/server/internal/core/steering"
)

func TestAFrontTakesOnlyASignedClaimWithAHigherEpoch(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	front.Steer(1, gateAddr, 5)
	key := [16]byte{0: 1, 15: 2}
	must(t, front.OfferClaimKey(key))
	for _, c := range []struct {
		bucket  steering.Bucket
		epoch   steering.Epoch
		key     [16]byte
		counter string
		want    netip.Addr
	}{
		{1, 6, [16]byte{}, "drop_bad_signal", gateAddr},
		{1, 6, layout.HashKey, "drop_bad_signal", gateAddr},
		{steering.Bucket(layout.Buckets + 1), 6, key, "drop_bad_signal", gateAddr},
		{1, 4, key, "claims_heard", gateAddr},
		{1, 5, key, "claims_heard", gateAddr},
		{1, 6, key, "claims_heard", peerAddr},
	} {
		header := []byte{0xc0, 0, TunnelPort >> 8, TunnelPort & 0xff, 0, 36, 0, 0}
		claim := claimSignal(c.bucket, peerAddr, c.epoch).signed(c.key, gateAddr)
		frame := arriving(ipPacket(gateAddr, frontAddr, layers.IPProtocolUDP, append(header, claim.encode()...)))
		fate{verdict: drop, counter: c.counter}.check(t, front, front.objects.FrontIngress, frame)
		if owner, _ := front.Steering(1); owner != c.want {
			t.Errorf("after %+v the owner is %v", c, owner)
		}
	}
}

func TestADigestDependsOnlyOnTheSteering(t *testing.T) {
	front, key := detachedFront(t, layout.Buckets), [16]byte{0: 1, 15: 2}
	must(t, front.OfferClaimKey(key))
	claim := func(b steering.Bucket, e steering.Epoch) {
		frame := signalFrame(claimSignal(b, peerAddr, e), key, gateAddr, frontAddr)
		fate{verdict: drop, counter: "claims_heard"}.check(t, front, front.objects.FrontIngress, frame)
	}
	last := front.Digests()
	for i, change := range []func(){
		func() { front.Steer(1, gateAddr, 1); front.Steer(2, gateAddr, 1); front.Steer(3, gateAddr, 1) },
		func() { front.Steer(1, gateAddr, 2) },
		func() { front.Steer(1, peerAddr, 3) },
		func() { claim(2, 4) },
		func() { claim(3, 5); front.Steer(3, gateAddr, 6) },
		func() { front.Steer(3, netip.Addr{}, 7) },
	} {
		change()
		kept := front.Digests()
		front.digests.sums = nil
		if scanned := front.Digests(); kept(gateAddr) != scanned(gateAddr) || kept(peerAddr) != scanned(peerAddr) || kept(gateAddr) == last(gateAddr) {
			t.Fatalf("after change %d the digest went from %x to %x, and a scan gives %x", i, last(gateAddr), kept(gateAddr), scanned(gateAddr))
		}
		last = kept
	}
}

func TestAFrontsOldKeyEndsOnlyOnceTheStoreHasTheNew(t *testing.T) {
	front := detachedFront(t, layout.Buckets)
	expect := func(key [16]byte, counter string) {
		t.Helper()
		frame := signalFrame(claimSignal(1, peerAddr, 1), key, gateAddr, frontAddr)
		fate{verdict: drop, counter: counter}.check(t, front, front.objects.FrontIngress, frame)
	}
	old, next := [16]byte{0: 1, 15: 2}, [16]byte{0: 3, 15: 4}
	must(t, errors.Join(front.OfferClaimKey(old), front.SettleClaimKey(), front.OfferClaimKey(next)))
	expect(old, "claims_heard")
	expect(next, "claims_heard")
	must(t, front.SettleClaimKey())
	expect(old, "drop_bad_signal")
	expect(next, "claims_heard")
}

func TestTheHashKeyAloneSteersNoFront(t *testing.T) {
	t.Parallel()
	f := newFleet(t)
	outsider := f.client.openPinger(layout)
	await(t, "the claim to arrive", func() bool {
		outsider.Claim(frontAddr, layout.HashKey, 0, client4, 2)
		now := counters(t, f.front)
		return now["claims_heard"]+now["drop_bad_signal"] > 0
	})
	if owner, _ := f.front.Steering(0); owner != gateAddr {
		t.Errorf("a host outside the fleet has steered a bucket to %v", owner)
	}
}
