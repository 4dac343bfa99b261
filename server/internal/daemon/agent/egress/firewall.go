package egress

import (
	"net/netip"
	"sync"
	"time"
)

// verdictsLast spares the firewall a SYN for each worker that asks.
const verdictsLast = time.Second

// A Firewall says to which backends this host's own would let no leg out. A worker's checks cannot tell, since they
// leave from the host's address; and a drained gateway has no bucket to try a real leg in. Its zero value is ready to use.
type Firewall struct {
	mu      sync.Mutex
	blocked map[netip.AddrPort]bool
	since   time.Time
}

// Blocks is false for a backend that is not dialled from an egress address.
func (f *Firewall) Blocks(d Dialer, backend netip.AddrPort) bool {
	if d.Layout.Rows(backend.Addr()) == 0 || d.isOnGateway(backend.Addr()) {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.since) > verdictsLast {
		f.blocked, f.since = map[netip.AddrPort]bool{}, time.Now()
	}
	blocked, known := f.blocked[backend]
	if !known {
		blocked = d.Host.Blocks(d.Layout.Leg(0, backend, 0))
		f.blocked[backend] = blocked
	}
	return blocked
}
