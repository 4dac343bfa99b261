package datapath

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/btf"

	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/firewall"
	"github.com/tidewater/relay/server/internal/kernel/nic"
)

// A Gate stands between a gateway's link and its sockets, in both directions.
type Gate struct {
	node
	objects    gateObjects
	layout     steering.Layout
	taken      map[steering.Bucket][]flowTrieKey // as in the map of that name
	moved      movedIndex
	sackless   []atomic.Uint64
	traffic    []atomic.Uint64
	departures []atomic.Int64
	records    []record
	undecided  []flowTrieKey
	trial      trial
	lease      *lease
	hold       *hold
	handshakes *handshakeLog
	untracking firewall.Holder
	neighbours nic.Neighbours
	lent       *ebpf.Map // nil unless it guards binds
	born       *ebpf.Map // or has tried to

	spent                   spentCookies
	cloned                  []atomic.Int64
	ordinaryLine, cloneLine line

	watchCloses func() error // attaches on_close, if that has yet to be done
}

// OpenGate loads a gate, with the routes and records that are pinned if there
// are any. The new programs see no packets until Attach. A new gate has no
// routes, members or lease, so it drops everything to and from the VIPs.
func OpenGate(c Config) (*Gate, error) {
	g := new(Gate)
	if err := g.open(c); err != nil {
		g.Close()
		return nil, fmt.Errorf("open gate: %w", err)
	}
	return g, nil
}

func (g *Gate) open(c Config) error {
	if err := g.prepare(c, "gate"); err != nil {
		return err
	}
	g.layout, g.neighbours.Link = c.Layout, int(g.settings.Link)
	g.untracking.Lasting = c.Firewall
	g.onClose(g.untracking.Close)
	tap, err := openTAP(c.KeptHold)
	if err != nil {
		return err
	}
	g.onClose(tap.close)
	g.settings.Tap = uint32(tap.index)
	if !c.OwnKernel && mayShareKernel() {
		g.settings.SharesKernel = 1
	}
	if len(c.OpenPorts) > 0 {
		g.settings.HasOpenPorts = 1
	}

	if err := g.load(loadGate, &g.objects); err != nil {
		return err
	}
	if err := errors.Join(g.keys.open(g.objects.Signing), g.openMaps()); err != nil {
		return err
	}
	if err := g.ListPorts(c.OpenPorts); err != nil {
		return fmt.Errorf("list the open ports: %w", err)
	}
	if err := g.openTrial(c.Addr); err != nil {
		return err
	}
	if err := g.openLines(); err != nil {
		return err
	}
	if err := g.openLease(); err != nil {
		return err
	}
	kept, err := g.keptTries()
	if err != nil {
		return err
	}
	g.hold = startHold(tap, g.records, kept)
	g.onClose(g.hold.stop)
	return nil
}

// mayShareKernel is true in any network namespace but the host's first, which alone has this setting.
func mayShareKernel() bool {
	_, err := os.Stat("/proc/sys/net/core/netdev_max_backlog")
	return err != nil
}

func (g *Gate) openMaps() (err error) {
	g.counters = g.objects.Counters
	if g.buckets, err = share[atomic.Uint64](&g.node, g.objects.Buckets); err != nil {
		return err
	}
	if g.records, err = share[record](&g.node, g.objects.Records); err != nil {
		return err
	}
	g.taken = map[steering.Bucket][]flowTrieKey{}
	if g.sackless, err = share[atomic.Uint64](&g.node, g.objects.Sackless); err != nil {
		return err
	}
	if g.traffic, err = share[atomic.Uint64](&g.node, g.objects.Traffic); err != nil {
		return err
	}
	if g.departures, err = share[atomic.Int64](&g.node, g.objects.Departures); err != nil {
		return err
	}
	if g.spent.last, err = share[atomic.Int64](&g.node, g.objects.LastCookie); err != nil {
		return err
	}
	g.handshakes, err = openHandshakeLog(&g.node, g.objects.Handshakes, g.objects.Overflow)
	return err
}

// SecureUntracking fails if a reload of the firewall could cut the gate's clients off while no agent runs.
func (g *Gate) SecureUntracking() error { return g.untracking.Secure(g.layout.Prefixes()) }

// Attach puts the gate on its link, in place of any earlier one. The fence
// goes up before anything can be delivered.
func (g *Gate) Attach() error {
	_ = firewall.Untrack(g.layout.Prefixes())         // a kernel without nftables may need none; Maintain tries again, and warns
	_, _ = g.untracking.Hold(g.layout.Prefixes())     // so too
	_, _ = g.guardOtherLinks(g.objects.GateElsewhere) // so too
	_ = g.keepMerging()                               // so too
	_ = g.neighbours.Tend(false)                      // so too
	if err := g.attach("replay", g.objects.GateReplay, g.settings.Tap, ebpf.AttachTCXIngress); err != nil {
		return err
	}
	if err := g.attach("egress", g.objects.GateEgress, g.settings.Link, ebpf.AttachTCXEgress); err != nil {
		return err
	}
	if err := g.attach("ingress", g.objects.GateIngress, g.settings.Link, ebpf.AttachTCXIngress); err != nil {
		return err
	}
	return g.inheritWaiters()
}

// Incarnation identifies the pinned maps, and is never zero. It is the same
// after an agent restarts, and new after a reboot or [Gate.Reincarnate].
func (g *Gate) Incarnation() uint64 { return g.identity.Incarnation }

// Counters returns how many packets have met each fate, by name. It may outlive Close, and then fails.
func (g *Gate) Counters() (map[string]uint64, error) {
	g.closing.RLock()
	defer g.closing.RUnlock()
	if g.releases == nil {
		return nil, os.ErrClosed
	}
	counters, err := g.node.Counters()
	if err != nil {
		return nil, err
	}
	return counters, g.hold.addCounters(counters)
}

// Sent is the counter of that name, for a small part of what all of them cost to read.
func (g *Gate) Sent() (uint64, error) {
	g.closing.RLock()
	defer g.closing.RUnlock()
	i := slices.IndexFunc(g.counterNames, func(c btf.EnumValue) bool { return c.Name == "SENT" })
	if g.releases == nil || i < 0 {
		return 0, os.ErrClosed
	}
	return g.counter(uint32(g.counterNames[i].Value))
}
