package hold

import (
	"slices"
	"time"

	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// A channel begins at its request, and a client's channels share one order. So nothing that is published after
// a new channel's first message may be sent before it. If something has been, the client is ended; see fill.

// A hold keeps publications back during one request. The outbox's lock guards it.
type hold struct {
	active bool
	after  uint64 // the log's head at the request
	given  uint64 // the last that the client was sent before the backend had its events
}

func (o *outbox) beginHold(h *hold, head uint64, hasEvents bool) {
	o.mu.Lock()
	h.active, h.after = true, head
	o.mu.Unlock()
	if hasEvents {
		o.renewHold(h, unreadHold)
	} else {
		o.renewHold(h, o.proxy.holdTime())
	}
}

// renewHold is also for when the events leave. A backend that is restarting may leave them waiting
// for longer than any hold, and no channel of its answer need begin before it could know of them.
func (o *outbox) renewHold(h *hold, lasts time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if h.active { // or the request has just been given up
		o.gate = gate{through: h.after, opensAt: awake.After(lasts)}
		o.flush()
		h.given = o.Given
	}
}

// answered stops all deliveries until the next obey.
func (o *outbox) answered(h *hold) (given uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	h.active, o.gate = false, gate{}
	return h.given
}

// holdTime is how long publications wait for a request that the backend may be acting on.
func (p *Proxy) holdTime() time.Duration { return max(firstHold, time.Duration(p.hold.Load())) }

// holdLonger spares a client that comes back the same end, from a backend that is always that slow.
func (p *Proxy) holdLonger(took time.Duration) {
	for old := p.hold.Load(); old < int64(2*took) && !p.hold.CompareAndSwap(old, int64(2*took)); {
		old = p.hold.Load()
	}
}

// untangle is for an answer that unsubscribes, says something, and then subscribes. What it says must follow the old
// channels' last messages, and precede the new ones' first. So the old ones end there, if that is before the answer.
func (p *plan) untangle(proxy *Proxy, old []string) {
	leaves := slices.IndexFunc(p.orders, order.unsubscribes)
	if !tangled(p.orders) || p.Through <= p.From.After {
		return
	}
	var late []string
	had := slices.Clone(old)
	said := false
	for i, o := range p.orders {
		topic := grip.Topic(grip.WebSocketFormat, o.control.Channel)
		if !o.subscribes() || slices.Contains(old, topic) {
			said = said || i > leaves && o.message.Kind != 0
		} else if said {
			late = append(late, topic)
		} else {
			old = append(old, topic)
		}
	}
	if p.Joins = proxy.firstOf(late, p.From.After, p.Through); p.Joins > 0 {
		if last := p.lastOfOld(proxy, had, leaves); last >= p.Joins {
			p.Uncut = max(p.Joins, proxy.lastOf(p.uncut(had), p.From.After, p.Through)+1)
		}
	}
}

// uncut returns those of the client's channels that outlast the answer's tangle, and those that it leaves after that.
func (p *plan) uncut(had []string) []string {
	had = slices.Clone(had)
	for i, o := range p.orders {
		topic := grip.Topic(grip.WebSocketFormat, o.control.Channel)
		if o.unsubscribes() && tangled(p.orders[i:]) {
			had = slices.DeleteFunc(had, func(t string) bool { return t == topic })
		} else if o.unsubscribes() {
			had = append(had, topic)
		}
	}
	return had
}

// tangled reports whether a message comes between some unsubscribe and the next subscribe.
func tangled(orders []order) bool {
	var left, said bool
	for _, o := range orders {
		switch {
		case o.subscribes() && said:
			return true
		case o.subscribes():
			left = false
		default:
			left, said = left || o.unsubscribes(), said || left && o.message.Kind != 0
		}
	}
	return false
}

// stopCutting spares the rest of an answer, once it is past its tangle. Not if a channel that was cut begins again, as it does at the cut.
func (p *plan) stopCutting() {
	rejoins := func(o order) bool { return o.subscribes() && slices.Contains(p.Left, o.control.Channel) }
	if p.Uncut > 0 && p.orders[0].unsubscribes() && !tangled(p.orders) && !slices.ContainsFunc(p.orders, rejoins) {
		p.Joins, p.Uncut = p.Uncut, 0
	}
}

// endsAt returns the message that the next order follows, if that ends something or begins it again.
func (p *plan) endsAt() uint64 {
	if p.Joins > 0 && p.orders[0].message.Kind != grip.Close && slices.ContainsFunc(p.orders, order.subscribes) {
		return p.Joins - 1
	}
	return p.Through
}

// firstOf returns the first message of topics in (after, through], or 0 if it finds none.
func (p *Proxy) firstOf(topics []string, after, through uint64) uint64 {
	if len(topics) == 0 {
		return 0
	}
	scout := p.scout(topics, after)
	defer scout.Leave()
	for deadline := awake.After(p.Timeout); scout.Owed(through) && !scout.Slow() && !deadline.Passed(); time.Sleep(time.Millisecond) {
		if _, seq := scout.TakeThrough(nil, 1, through); seq > 0 {
			return seq
		}
	}
	return 0
}
