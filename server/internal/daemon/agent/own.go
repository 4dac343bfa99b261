package agent

import (
	"net"
	"net/netip"
	"sync"
	"time"
)

// ownAddrs knows this host's addresses. A connection from one of them to a VIP never passes the gate.
type ownAddrs struct {
	mu    sync.Mutex
	addrs map[netip.Addr]bool
	until time.Duration
}

func (o *ownAddrs) has(addr netip.Addr) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now() >= o.until {
		o.until = now() + time.Second
		o.read()
	}
	return o.addrs[addr]
}

// read keeps the last list if it cannot get another.
func (o *ownAddrs) read() {
	all, err := net.InterfaceAddrs()
	if err != nil {
		return
	}
	o.addrs = map[netip.Addr]bool{}
	for _, a := range all {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			o.addrs[prefix.Addr()] = true
		}
	}
}
