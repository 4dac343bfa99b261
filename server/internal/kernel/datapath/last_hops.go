package datapath

import (
	"net"
	"net/netip"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// A LastHop is a router that has handed this front a packet since its boot.
type LastHop struct {
	LinkAddr net.HardwareAddr
	Addr     netip.Addr // zero until [Front.NameHop]
	To       netip.Addr // a VIP, or the first address of an egress prefix
	Ago      time.Duration
}

// hopKey is struct last_hop of bpf/routers/last_hops.h.
type hopKey struct {
	To       [16]byte
	LinkAddr [8]byte
}

// LastHops lists a router once for each address. Ago may be up to 134 ms too long.
func (f *Front) LastHops() (hops []LastHop, err error) {
	err = inBatches(f.objects.LastHops, (*ebpf.Map).BatchLookup, func(k hopKey, at uint64) {
		hop := LastHop{LinkAddr: k.LinkAddr[:6], To: netip.AddrFrom16(k.To).Unmap(), Ago: time.Duration(readClock(unix.CLOCK_BOOTTIME) - int64(at))}
		var addr [16]byte
		if f.objects.HopAddrs.Lookup(k.LinkAddr, &addr) == nil {
			hop.Addr = netip.AddrFrom16(addr).Unmap()
		}
		hops = append(hops, hop)
	})
	return hops, err
}

// NameHop keeps a router's IP address, which the kernel forgets, for as long as the router is listed.
func (f *Front) NameHop(linkAddr net.HardwareAddr, addr netip.Addr) error {
	var key [8]byte
	copy(key[:], linkAddr)
	return f.objects.HopAddrs.Put(key, addr.As16())
}
