package fanout

import (
	"context"
	"maps"
	"slices"
)

// An errand is the subscribers that wait for one goroutine to ask the archive. It is guarded by the hub's lock.
type errand struct {
	waiting map[*Subscriber]struct{}
	running bool
	ctx     context.Context // of the call that is being made
	cancel  context.CancelFunc
}

func (e *errand) add(s *Subscriber, run func()) {
	if e.waiting == nil {
		e.waiting = map[*Subscriber]struct{}{}
	}
	if e.waiting[s] = struct{}{}; !e.running {
		e.running = true
		go run()
	}
}

func (e *errand) has(s *Subscriber) bool {
	_, ok := e.waiting[s]
	return ok
}

func (e *errand) list() []*Subscriber { return slices.Collect(maps.Keys(e.waiting)) }

// remove abandons a call that nobody waits for any more.
func (e *errand) remove(s *Subscriber) {
	if delete(e.waiting, s); len(e.waiting) == 0 && e.cancel != nil {
		e.cancel()
	}
}

func (e *errand) begin() context.Context {
	e.ctx, e.cancel = context.WithCancel(context.Background())
	return e.ctx
}

func (e *errand) end() (abandoned bool) {
	abandoned = e.ctx.Err() != nil
	e.cancel()
	e.ctx, e.cancel = nil, nil
	return abandoned
}

// read replays the archive, each page to all who need it. It takes turns between the subscriber that is
// furthest behind, whom the others join on its way, and the one that is nearest, who should not wait for that.
func (h *Hub) read() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for furthest := true; len(h.behind.waiting) > 0; furthest = !furthest {
		first, last := uint64(unknown), uint64(0)
		for s := range h.behind.waiting {
			first, last = min(first, s.offered), max(last, s.offered)
		}
		after := last
		if furthest {
			after = first
		}
		ctx, own, run := h.behind.begin(), h.mark, h.run
		h.mu.Unlock()
		page, err := h.archive.Fetch(ctx, after)
		held := err == nil
		if held {
			held, err = h.holds(ctx, own) // or the page is of another history
		}
		h.mu.Lock()
		switch {
		case h.behind.end() || run != h.run:
		case err != nil || !held:
			for _, s := range h.behind.list() {
				s.fail(logLost)
			}
		default:
			h.replay(after, page)
		}
	}
	h.behind.running = false
}

// replay offers a page to the subscribers whose next message is in it, and fails those whose next has been discarded.
func (h *Hub) replay(after uint64, page []Message) {
	through := after
	for _, m := range page {
		// A subscription that begins now must not find itself overtaken.
		if m.Seq != through+1 || m.Seq > h.head {
			break
		}
		through = m.Seq
		t := h.topics[m.Topic]
		if t == nil {
			continue
		}
		var formatted *message
		for _, sub := range t.subs {
			if sub.owner.offered >= after && sub.wants(m.Seq) && h.behind.has(sub.owner) {
				if formatted == nil {
					formatted = h.newMessage(m)
				}
				sub.owner.pushMissed(formatted)
			}
		}
	}
	for _, s := range h.behind.list() {
		switch {
		case s.offered < after:
		case s.offered+1 < page[0].Seq:
			s.fail(tooSlow)
		case s.offered <= through:
			s.offered = through
			h.behind.remove(s)
			if s.catchUp(); slices.ContainsFunc(s.subs, (*subscription).ended) {
				s.wake()
			}
		}
	}
}
