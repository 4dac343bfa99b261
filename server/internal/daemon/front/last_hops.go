package front

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/kernel/announce"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

const (
	// nameHopsEvery is well within the minute for which the kernel keeps a neighbour that is not used.
	nameHopsEvery = 5 * time.Second
	// solicitFor outlasts the kernel's three questions to a neighbour.
	solicitFor = 3500 * time.Millisecond
)

// nameHops learns each router's address while the kernel has it, so that a drain can ask whether that router still exists.
func (f *front) nameHops(ctx context.Context) {
	every(ctx, nameHopsEvery, func() { _, _ = f.lastHops(true) }) // a drain reports the error
}

// lastHops returns them under the names that a [routing.Way] uses. With renew it notices a router that has been renumbered.
func (f *front) lastHops(renew bool) ([]datapath.LastHop, error) {
	hops, err := f.path.LastHops()
	neighbours := sync.OnceValue(announce.ListNeighbours)
	for i := range hops {
		hop := &hops[i]
		hop.To = probedIn(f.memo.Load().Layout.Prefixes(), hop.To)
		if hop.Addr.IsValid() && !renew {
			continue
		}
		// A router that has died can keep an IPv6 address in the table, since nothing asks for that.
		if addr := neighbours().AddrOf(hop.LinkAddr); addr != hop.Addr && (addr.Is4() || !hop.Addr.IsValid()) {
			hop.Addr = addr
			_ = f.path.NameHop(hop.LinkAddr, addr) // or it is looked up again
		} else if !hop.Addr.IsValid() {
			hop.Addr = announce.StandIn(hop.LinkAddr)
		}
	}
	return hops, err
}

// probedIn returns the address that is probed for the route to addr, or zero if the fleet no longer has that.
func probedIn(prefixes []netip.Prefix, addr netip.Addr) netip.Addr {
	for _, prefix := range prefixes {
		if first := prefix.Addr(); prefix.Contains(addr) && prefix.Contains(first.Next()) {
			return first.Next()
		} else if prefix.Contains(addr) {
			return first
		}
	}
	return netip.Addr{}
}

// usedWays leaves out a router that does not even answer for its own address, since that has no clients to lose.
func (p *proof) usedWays(hops []datapath.LastHop, prober *announce.Prober) (used []routing.Way) {
	for _, hop := range hops {
		way := routing.Way{Router: hop.Addr, To: hop.To}
		if !way.To.IsValid() {
			continue
		}
		if p.tries > 0 && !p.heard[way] && hop.Addr != announce.StandIn(hop.LinkAddr) {
			switch at, asked := p.solicited[hop.Addr]; {
			case time.Since(at) < solicitFor:
			case asked && !prober.Finds(hop.Addr, hop.LinkAddr):
				continue
			default:
				prober.Solicit(hop.Addr)
				p.solicited[hop.Addr] = time.Now()
			}
		}
		prober.Place(hop.Addr, hop.LinkAddr)
		used = append(used, way)
	}
	return used
}
