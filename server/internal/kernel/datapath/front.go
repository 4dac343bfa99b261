package datapath

import (
	"fmt"
	"net/netip"
	"sync/atomic"

	"github.com/cilium/ebpf"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// A Front tunnels each packet for a VIP to the owner of its bucket.
type Front struct {
	node
	objects  frontObjects
	digests  digests
	standing *standing
}

// OpenFront loads a front, with the steering that is pinned if there is any.
// The new program sees no packets until Attach.
func OpenFront(c Config) (*Front, error) {
	f := new(Front)
	if err := f.open(c); err != nil {
		f.Close()
		return nil, fmt.Errorf("open front: %w", err)
	}
	return f, nil
}

func (f *Front) open(c Config) (err error) {
	if err := f.prepare(c, "front"); err != nil {
		return err
	}
	if err := f.load(loadFront, &f.objects); err != nil {
		return err
	}
	f.counters = f.objects.Counters
	if err := f.keys.open(f.objects.Signing); err != nil {
		return err
	}
	shared, err := share[standing](&f.node, f.objects.Standing)
	if err != nil {
		return err
	}
	f.standing = &shared[0]
	f.buckets, err = share[atomic.Uint64](&f.node, f.objects.Buckets)
	return err
}

// Attach starts steering the link's packets, in place of any earlier front.
func (f *Front) Attach() error {
	if _, err := nic.DisableLRO(int(f.settings.Link)); err != nil {
		return err
	}
	_, _ = f.guardOtherLinks(f.objects.FrontElsewhere) // Maintain tries again, and warns
	_, _ = f.keepBackstop()                            // so too
	_, _ = f.keepTicks()                               // so too
	if err := f.attach("loopback", f.objects.FrontLoopback, loopback, ebpf.AttachTCXIngress); err != nil {
		return err
	}
	if err := f.attach("egress", f.objects.FrontEgress, f.settings.Link, ebpf.AttachTCXEgress); err != nil {
		return err
	}
	return f.attach("ingress", f.objects.FrontIngress, f.settings.Link, ebpf.AttachTCXIngress)
}

// Incarnation identifies the pinned maps. It is new after a reboot.
func (f *Front) Incarnation() uint64 { return f.identity.Incarnation }

// Steer sends b's packets to owner, or drops them if owner is the zero Addr.
func (f *Front) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	route := steering.Route{Kind: steering.Forward, Epoch: e, Peer: owner}
	if !owner.IsValid() {
		route.Kind = steering.Unknown
	}
	f.digests.replace(f.buckets, b, packRoute(route))
}

// Steering returns what Steer last set for b.
func (f *Front) Steering(b steering.Bucket) (owner netip.Addr, e steering.Epoch) {
	route := unpackRoute(f.buckets[b].Load())
	return route.Peer, route.Epoch
}
