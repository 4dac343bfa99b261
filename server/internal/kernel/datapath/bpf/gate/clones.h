// What the gate makes of its own clones: see spin_off.
#pragma once

#include "../failover/newcomers.h"
#include "../failover/resets.h"
#include "../handshake/detour.h"
#include "../handshake/steps.h"
#include "../host/listeners.h"
#include "../liveness/steps.h"
#include "../timers/stand_in.h"

INLINE bool is_own_clone(struct __sk_buff *skb) { return (skb->mark & CLONE_MARKS_MASK) == CLONE_MARKS; }

// use_arrivals_clone takes one of a tunnelled packet that was delivered. Its route may have changed since.
STEP use_arrivals_clone(struct __sk_buff *skb, __u32 mark)
{
	struct arrival arrival = {}, *a = &arrival;
	if (!is_tunnelled(skb, &a->tunnel) || !read_tunnel(skb, &a->tunnel, &a->type) || !bpf_map_lookup_elem(&members, &a->tunnel.ip.saddr) ||
	    parse_inbound(skb, INNER_OFFSET, a->type, &a->flow, &a->tcp) != STEERED)
		return DROP;
	a->by = decide(&a->flow);
	if (is_side_mark(mark))
		return send_side_copy(skb, a, mark & (MAX_COPIES - 1));
	switch (mark) {
	case MARK_COPY:
	case MARK_REFUSED:
		return send_copy(skb, a, mark == MARK_REFUSED);
	case MARK_PROMPT:
		return route_kind(a->by.route) == LOCAL ? prompt_socket(skb, a->type, &a->tcp, a->by.bucket) : DROP;
	case MARK_REPORT:
		return note_report(skb, a->type, &a->tcp, a->by.hash);
	case MARK_FINISHED:
		return note_finished(skb, a);
	default:
		return DROP;
	}
}

INLINE int take_clone(struct __sk_buff *skb)
{
	__u32 mark = skb->mark;
	skb->mark = 0; // it would still be there if the packet, or the answer that this host's own front makes of it, came back
	if (is_stamp(mark))
		return counted(STAMPS_SENT, send_stamp(skb, mark));
	if (is_nudge(mark))
		return nudge_nominee(skb, mark);
	switch (mark) {
	case MARK_DETOUR:
		return begin_detour(skb);
	case MARK_PROBE:
		return send_kept_probe(skb);
	case MARK_RESET:
		return send_kept_reset(skb);
	case MARK_STILL_SHUT:
	case MARK_WAIT:
		return stand_in(skb, mark);
	case MARK_WHO:
		return ask_who(skb);
	case MARK_WHOSE:
		return learn_user(skb);
	default:
		return use_arrivals_clone(skb, mark);
	}
}
