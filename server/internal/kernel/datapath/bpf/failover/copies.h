// The copies that a successor makes for a bucket's holders (successor.h), and what a holder does with them.
#pragma once

#include "../gate/arrival.h"
#include "../handshake/latecomers.h"
#include "../liveness/tally.h"
#include "resets.h"
#include "rivals.h"
#include "side_copies.h"
#include "waiters.h"

INLINE bool came_as_copy(const struct arrival *a) { return (bpf_ntohs(a->tunnel.slot) & ~SLOT_CLOCK) == SLOT_COPY; }

INLINE bool is_copy(const struct arrival *a) { return came_as_copy(a) && !a->by.by_flow; }

// note_if_only_holders makes no note if a gateway that it cannot name may have the connection: a third holder, or this one's own successor.
INLINE void note_if_only_holders(struct __sk_buff *skb, struct arrival *a)
{
	if (came_as_copy(a) || !had_proof_lately())
		return;
	__u32 other = other_holder(a->by.bucket, a->by.route);
	if (other != MANY_HOLDERS)
		note_waiter(skb, &a->flow, a->type, &a->tcp, a->by.route, other);
}

// seek_signs looks for a client's answer to the last question, and puts the next in the tunnel.
INLINE void seek_signs(struct __sk_buff *skb, struct arrival *a)
{
	struct flow *flow = ON_STACK(a->flow);
	bool repeats = note_progress(flow, &a->tcp, a->by.route);
	struct network n = {};
	__u32 seq = 0;
	__be16 tally = 0;
	if (read_duplicate(skb, a->type, &a->tcp, &seq))
		note_duplicate(flow, a->by.hash, a->by.route, seq);
	else if (repeats && !seq && is_bare_ack(skb, a->type, &a->tcp, &n)) // any SACK block sets seq
		tally = note_repeat(flow, a->tcp.window, a->by.route);
	a->tunnel.question = tally ? tally : nonce_for(a->by.route);
}

// watch_straggler takes a packet that is about to follow its flow's route. A gateway
// that has only stragglers gets no successor, so their buckets' owners do that work.
INLINE void watch_straggler(struct __sk_buff *skb, struct arrival *a)
{
	if (came_as_copy(a))
		return;
	if (had_proof_lately())
		note_waiter(skb, ON_STACK(a->flow), a->type, &a->tcp, a->by.route, 0);
	seek_signs(skb, a);
}

INLINE int send_copy(struct __sk_buff *skb, struct arrival *a, bool refused)
{
	if (!has_holder(a->by.route))
		return DROP; // the route has changed since
	mark_if_refused(&a->tunnel, a->by.hash, &a->tcp, refused);
	if (write_tunnel(skb, &a->tunnel)) // so that side copies have that mark too
		plan_side_copy(skb, a->by.bucket, a->by.route, 0);
	note_if_only_holders(skb, a);
	seek_signs(skb, a);
	return send_on(skb, a, route_peer(a->by.route), route_epoch(a->by.route), SLOT_COPY, COPIED);
}

INLINE int send_side_copy(struct __sk_buff *skb, struct arrival *a, __u32 place)
{
	__u32 holder = holder_at(a->by.bucket, a->by.route, place);
	plan_side_copy(skb, a->by.bucket, a->by.route, place + 1);
	if (!holder || holder == route_peer(a->by.route))
		return DROP;
	a->tunnel.hops = MAX_HOPS - 1;
	a->tunnel.question = 0;
	return send_on(skb, a, holder, route_epoch(a->by.route), SLOT_COPY, COPIED);
}

INLINE bool is_side_copy(const struct arrival *a)
{
	return a->tunnel.hops == MAX_HOPS && (bpf_ntohs(a->tunnel.slot) & ~SLOT_CLOCK) == SLOT_COPY;
}

INLINE bool is_unrefused_copy(const struct arrival *a) { return came_as_copy(a) && a->tunnel.unrefused; }

// may_catch_up is for a copy whose maker has not heard that the bucket has gone on. A stale front may have no other
// way to the connection. So the copy follows the bucket, but only a connection takes it. A front's copies have no epoch.
INLINE bool may_catch_up(struct __sk_buff *skb, struct arrival *a)
{
	if (!a->tunnel.epoch || bpf_ntohl(a->tunnel.epoch) == route_epoch(a->by.route))
		return false;
	if (route_kind(a->by.route) == FORWARD || route_kind(a->by.route) == CEDED)
		return true;
	struct record *record = route_kind(a->by.route) == IN_HANDOFF ? record_of(a->by.route) : NULL;
	return (record && READ_ONCE(record->phase) == COMMITTED) || is_connected(socket_state(skb, &a->flow, a->type));
}

// plan_copy takes a packet that is about to be delivered, to a socket in the given state.
// A side copy has no hops left. If it were copied again, two holders could pass it back and forth for ever.
INLINE void plan_copy(struct __sk_buff *skb, struct arrival *a, __u32 state, bool refused)
{
	bool is_ours = is_connected(state) && (!may_have_rival(a->by.route, a->by.by_flow) || note_hearing(skb, &a->flow, a->type, &a->tcp));
	if (is_ours && !(a->tcp.flags & TCP_SYN))
		forget_waiter(&a->flow);
	if (has_holder(a->by.route) && !(a->tcp.flags & TCP_SYN) && !is_ours && a->tunnel.hops < MAX_HOPS)
		spin_off(skb, refused && !is_unrefused_copy(a) ? MARK_REFUSED : MARK_COPY);
}

enum copy_fate { FOLLOWS_ROUTE, LATECOMER, UNWANTED };

// screen_copy takes any arrival.
INLINE enum copy_fate screen_copy(struct __sk_buff *skb, struct arrival *a)
{
	if (is_copy(a) && may_be_latecomer(&a->tunnel, &a->flow, &a->tcp, a->by.bucket, a->by.route))
		return LATECOMER;
	if (is_side_copy(a) && !is_connected(socket_state(skb, &a->flow, a->type)))
		return UNWANTED;
	if (!is_copy(a))
		return FOLLOWS_ROUTE;
	// A copy is for earlier owners, so it cannot come back to its maker.
	if (route_epoch(a->by.route) < bpf_ntohl(a->tunnel.epoch))
		return FOLLOWS_ROUTE;
	a->tunnel.question = 0; // it was not for a later owner
	return may_catch_up(skb, a) ? FOLLOWS_ROUTE : UNWANTED;
}
