package fanout

import (
	"context"
	"errors"
	"slices"
)

var errStaleRouter = errors.New("fanout: the router follows a log that has been replaced")

// Meet comes before [Hub.Reset], with the router's [Router.Mark]. If the router is a new one, it asks the archive
// whether that still has what the hub has seen. If not, every subscriber is Lost, and the hub starts afresh.
func (h *Hub) Meet(ctx context.Context, router Mark) error {
	h.mu.Lock()
	seen, known := h.mark, h.run == router.Run
	h.mu.Unlock()
	if known {
		return nil
	}
	unmarked := seen.Log == 0 // the hub is new
	held, err := h.holds(ctx, seen)
	if err != nil {
		return err
	} else if held && !unmarked && seen.Log != router.Log {
		return errStaleRouter
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	for _, t := range h.topics {
		for _, sub := range t.subs {
			if !held {
				sub.owner.fail(logLost)
			} else if sub.mark != nil && h.covers(*sub.mark) {
				sub.mark = nil
			}
		}
	}
	if !held {
		h.head, h.latest, h.expiring = router.Seq, router.Seq, 0
	}
	if !held || unmarked {
		h.mark = router
	}
	h.run, h.proved = router.Run, map[uint64]uint64{}
	if h.mark.Run != h.run {
		h.proved[h.mark.Run] = h.mark.Seq
	}
	return nil
}

func (h *Hub) holds(ctx context.Context, m Mark) (bool, error) {
	if witness, ok := h.archive.(Witness); ok && m.Log != 0 {
		return witness.Holds(ctx, m)
	}
	return true, nil
}

// believes reports whether m is known to be of the history that the hub follows.
func (h *Hub) believes(m Mark) bool {
	through, ok := h.proved[m.Run]
	return h.mark.Log == 0 || m.Log == h.mark.Log && (m.Run == h.run || ok && m.Seq <= through)
}

// covers reports whether the hub's own mark proves all that m does.
func (h *Hub) covers(m Mark) bool { return h.believes(m) && m.Seq <= h.mark.Seq }

// share returns a copy of m that is never changed. Subscribers that move together come with the same.
func (h *Hub) share(m Mark) *Mark {
	if h.brought == nil || *h.brought != m {
		h.brought = new(Mark)
		*h.brought = m
	}
	return h.brought
}

// doubt returns a mark that the subscriber came with, and that the archive has yet to be asked about.
func (s *Subscriber) doubt() (Mark, bool) {
	i := slices.IndexFunc(s.subs, func(sub *subscription) bool { return sub.mark != nil && !s.hub.believes(*sub.mark) })
	if i < 0 {
		return Mark{}, false
	}
	return *s.subs[i].mark, true
}

// prove settles the doubts of the subscribers that wait, one question at a time. The latest mark goes
// first, since its answer is also that for its router's earlier ones.
func (h *Hub) prove() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.doubted.waiting) > 0 {
		var latest Mark
		for s := range h.doubted.waiting {
			if m, _ := s.doubt(); m.Seq >= latest.Seq {
				latest = m
			}
		}
		ctx, own, run := h.doubted.begin(), h.mark, h.run
		h.mu.Unlock()
		held, err := h.holds(ctx, latest)
		if held = held && latest.Log == own.Log; held && err == nil {
			held, err = h.holds(ctx, own) // or the hub is the one that has not heard of a loss
		}
		h.mu.Lock()
		if h.doubted.end() || run != h.run {
			continue
		}
		if held = held && err == nil; held {
			h.proved[latest.Run] = max(h.proved[latest.Run], latest.Seq)
		}
		for _, s := range h.doubted.list() {
			m, doubted := s.doubt()
			if doubted && !held && m == latest {
				s.fail(logLost)
			} else if !doubted {
				h.doubted.remove(s)
				s.catchUp()
			}
		}
	}
	h.doubted.running = false
}
