package front

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/tidewater/relay/server/internal/core/routing"
	"github.com/tidewater/relay/server/internal/core/steering"
	"github.com/tidewater/relay/server/internal/kernel/datapath"
)

// lateAfter is how long a gate has to answer a heartbeat, before its stragglers' packets go round it too.
const lateAfter = 50 * time.Millisecond

// earlier has a bucket's last few owners, the latest first. There may be a million, so it is kept small.
type earlier [datapath.MaxFallbacks][4]byte

// with puts holder first, and leaves out the owner.
func (e earlier) with(holder, owner netip.Addr) earlier {
	next, n := earlier{holder.As4()}, 1
	for _, a := range e {
		if n < len(next) && a != holder.As4() && a != owner.As4() {
			next[n], n = a, n+1
		}
	}
	return next
}

// A history is a table that remembers where each bucket may have stragglers.
type history struct {
	steering.Table
	mu      sync.Mutex
	from    map[netip.Addr]map[steering.Bucket]earlier // by the owner now
	telling routing.Telling
}

func newHistory(t steering.Table) *history {
	return &history{Table: t, from: map[netip.Addr]map[steering.Bucket]earlier{}}
}

func (h *history) Steer(b steering.Bucket, owner netip.Addr, e steering.Epoch) {
	h.mu.Lock()
	defer h.mu.Unlock()
	last, _ := h.Steering(b)
	if last.IsValid() {
		h.telling.Changed(time.Now(), b)
	}
	if h.Table.Steer(b, owner, e); last == owner || !last.IsValid() {
		return
	}
	h.put(owner, b, h.from[last][b].with(last, owner))
	if delete(h.from[last], b); len(h.from[last]) == 0 {
		delete(h.from, last)
	}
}

func (h *history) toTell(buckets uint32) []steering.Bucket {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.telling.Next(time.Now(), buckets)
}

func (h *history) put(owner netip.Addr, b steering.Bucket, e earlier) {
	if h.from[owner] == nil {
		h.from[owner] = map[steering.Bucket]earlier{}
	}
	h.from[owner][b] = e
}

// noteStragglers is how a daemon that has just started learns of the moves before that.
func (h *history) noteStragglers(all []steering.Holdings) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, held := range all {
		for _, b := range held.WithStragglers {
			if owner, _ := h.Steering(b); owner.IsValid() && owner != held.Owner.Addr {
				h.put(owner, b, h.from[owner][b].with(held.Owner.Addr, owner))
			}
		}
	}
}

// fallbacks returns the earlier owners that have answered, of each bucket whose owner has not. The latest are in the first map.
func (h *history) fallbacks(asked []steering.Peer, answered map[netip.Addr]bool) []map[steering.Bucket]netip.Addr {
	late := slices.DeleteFunc(slices.Clone(asked), func(g steering.Peer) bool { return answered[g.Addr] })
	holders := make([]map[steering.Bucket]netip.Addr, datapath.MaxFallbacks)
	for i := range holders {
		holders[i] = map[steering.Bucket]netip.Addr{}
	}
	for _, g := range late {
		h.mu.Lock() // for each, since claims wait meanwhile
		for b, owners := range h.from[g.Addr] {
			place := 0
			for _, a := range owners {
				if holder := netip.AddrFrom4(a); answered[holder] {
					holders[place][b], place = holder, place+1
				}
			}
		}
		h.mu.Unlock()
	}
	return holders
}

// fallBack follows each round of heartbeats. If it fails, stragglers wait for a successor.
func (f *front) fallBack() {
	time.Sleep(lateAfter)
	answered, err := f.path.Answered()
	if err == nil {
		err = f.path.SetFallbacks(f.history.fallbacks(f.hearing.Load().Ping, answered)...)
	}
	if err != nil {
		f.Log.Warn("could not send stragglers' packets round a gateway that is late", "error", err)
	}
}
