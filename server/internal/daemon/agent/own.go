package agent

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/tidewater/relay/server/internal/kernel/tick"
)

const readOwnEvery = 250 * time.Millisecond

// ownAddrs knows this host's addresses. A connection from one of them to a VIP never passes the gate.
//
// Listing them may wait for the kernel's lock on links, which anything on the machine can hold
// for seconds. So neither the loop nor a worker's reader does it: connections may be frozen.
type ownAddrs struct {
	list  func() ([]netlink.Addr, error)
	addrs atomic.Pointer[map[netip.Addr]bool]
}

func newOwnAddrs(list func() ([]netlink.Addr, error)) *ownAddrs {
	o := &ownAddrs{list: list}
	o.addrs.Store(&map[netip.Addr]bool{})
	o.read()
	return o
}

func (o *ownAddrs) has(addr netip.Addr) bool { return (*o.addrs.Load())[addr] }

func (o *ownAddrs) follow(ctx context.Context) {
	for tick.Wait(ctx, readOwnEvery) {
		o.read()
	}
}

// read keeps the last list if it cannot get another.
func (o *ownAddrs) read() {
	all, err := o.list()
	if err != nil {
		return
	}
	addrs := map[netip.Addr]bool{}
	for _, a := range all {
		if addr, ok := netip.AddrFromSlice(a.IP); ok {
			addrs[addr.Unmap()] = true
		}
	}
	o.addrs.Store(&addrs)
}
