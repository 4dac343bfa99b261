package history

import (
	"math"
	"slices"
	"time"
)

// An outage is the time between closing a connection on purpose and being back
// in service on another. What it costs is counted as Lost, and breaks no promise.

// HangUp begins an outage. The next line to send is a LOGIN.
func (h *History) HangUp() {
	h.Lost += len(h.replies) + len(h.echoes)
	// One that has had its PUBBED is older than any later SUB.
	h.orphans = append(h.orphans, slices.DeleteFunc(h.echoes, func(r *request) bool { return r.seq != 0 }))
	h.replies, h.echoes = nil, nil
	h.session, h.sentBytes, h.sentCRC, h.lastReply = "", 0, 0, ""
	h.excused = math.MaxInt
}

// adopt reports whether a MSG is that of a PUB which an earlier connection left in flight.
// Each may come once, and after no later one of that connection.
func (h *History) adopt(index int) bool {
	for c, pubs := range h.orphans {
		if i := slices.IndexFunc(pubs, func(r *request) bool { return r.index == index }); i >= 0 {
			h.orphans[c] = pubs[i+1:]
			return true
		}
	}
	return false
}

// Back ends an outage that was due to begin at since. Being back counts as a
// delivery, whose delay it returns.
func (h *History) Back(since, now time.Duration) time.Duration {
	h.excused = h.feed.stream.First(now)
	h.Gap = now - since
	return h.Step(since, now, 1)
}
