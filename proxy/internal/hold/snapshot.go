package hold

import (
	"slices"
	"time"

	"github.com/tidewater/relay/fanout"
	"github.com/tidewater/relay/proxy/internal/awake"
	"github.com/tidewater/relay/proxy/internal/grip"
)

// hastenSnapshot is for an answer that unsubscribes, subscribes, and then says something. That may be a snapshot, which
// would overwrite the new channels' first messages if it followed them. So it waits only for the other channels' last.
func (p *plan) hastenSnapshot(proxy *Proxy, old []string) {
	leaves := slices.IndexFunc(p.orders, order.unsubscribes)
	if leaves < 0 || p.Through <= p.From.After {
		return
	}
	says := slices.IndexFunc(p.orders[leaves:], func(o order) bool { return o.message.Kind != 0 })
	if says < 0 || !slices.ContainsFunc(p.orders[leaves:leaves+says], order.subscribes) {
		return
	}
	if last := p.lastOfOld(proxy, old, leaves); p.Joins == 0 || last < p.Joins {
		p.Joins = last + 1
	}
}

// lastOfOld returns the last message before the answer of the channels that the client has by its order at leaves, or is to leave.
func (p *plan) lastOfOld(proxy *Proxy, old []string, leaves int) uint64 {
	for i, o := range p.orders {
		if o.unsubscribes() || o.subscribes() && i < leaves {
			old = append(old, grip.Topic(grip.WebSocketFormat, o.control.Channel))
		}
	}
	return proxy.lastOf(old, p.From.After, p.Through)
}

// lastOf returns the last message of topics in (after, through], or after if there is none. If it cannot tell, it returns through.
func (p *Proxy) lastOf(topics []string, after, through uint64) uint64 {
	scout := p.scout(topics, after)
	defer scout.Leave()
	for deadline := awake.After(p.Timeout); scout.Owed(through); {
		if _, seq := scout.TakeThrough(nil, 1, through); seq > 0 {
			after = seq
		} else if scout.Slow() || deadline.Passed() {
			return through
		} else {
			time.Sleep(time.Millisecond)
		}
	}
	return after
}

// scout returns a subscriber for looking at what a client will be given.
func (p *Proxy) scout(topics []string, after uint64) *fanout.Subscriber {
	var positions []fanout.Position
	for _, topic := range topics {
		positions = append(positions, fanout.Position{Topic: topic, After: after})
	}
	return p.hub.NewSubscriber(positions, func() {})
}
