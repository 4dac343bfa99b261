package front

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/steering"
)

// lateAfter is how long a gate has to answer a heartbeat, before its stragglers' packets go round it too.
const lateAfter = 50 * time.Millisecond

// A history is a table that remembers each bucket's last owner, where it may have stragglers.
type history struct {
	steering.Table
	mu   sync.Mutex
	from map[netip.Addr]map[steering.Bucket]netip.Addr // by the owner now
}

func newHistory(t steering.Table) *history {
	return &history{Table: t, from: map[netip.Addr]map[steering.Bucket]netip.Addr{}}
}

func (h *history) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	last, _ := h.Steering(b)
	if h.Table.Steer(b, owner, e); last == owner || !last.IsValid() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if delete(h.from[last], b); len(h.from[last]) == 0 {
		delete(h.from, last)
	}
	if h.from[owner] == nil {
		h.from[owner] = map[steering.Bucket]netip.Addr{}
	}
	h.from[owner][b] = last
}

// fallbacks returns the last owner of each bucket, if that has answered and its owner has not.
func (h *history) fallbacks(asked []steering.Peer, answered map[netip.Addr]bool) map[steering.Bucket]netip.Addr {
	late := slices.DeleteFunc(slices.Clone(asked), func(g steering.Peer) bool { return answered[g.Addr] })
	holders := map[steering.Bucket]netip.Addr{}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, g := range late {
		for b, last := range h.from[g.Addr] {
			if answered[last] {
				holders[b] = last
			}
		}
	}
	return holders
}

// fallBack follows each round of heartbeats. If it fails, stragglers wait for a successor.
func (f *front) fallBack() {
	time.Sleep(lateAfter)
	answered, err := f.path.Answered()
	if err == nil {
		err = f.path.SetFallbacks(f.history.fallbacks(f.hearing.Load().Ping, answered))
	}
	if err != nil {
		f.Log.Warn("could not send stragglers' packets round a gateway that is late", "error", err)
	}
}
