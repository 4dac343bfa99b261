// The fence on the host's other links: see host/direct.h.
#pragma once

#include "../egress/legs.h"
#include "../handoff/fence.h"
#include "../handoff/pacing.h"
#include "../host/direct.h"
#include "../host/forgery.h"
#include "fate.h"

// let_leg_out_elsewhere is for a backend that lies behind another link. Only an Ethernet frame can be rewritten.
INLINE int let_leg_out_elsewhere(struct __sk_buff *skb, const struct outgoing *o, bool is_ethernet)
{
	if (is_legs_syn(&o->flow, &o->tcp) && (is_ethernet || skb->mark != MARK_DIAL))
		return let_dial_out(skb, &o->tcp);
	return skb->mark == MARK_SEARCH ? let_search_out(skb, o) : PASS;
}

// gate_elsewhere runs on the host's other links. One that lies beneath the gate's sees
// each segment a second time, and agrees with gate_egress unless the lease has just lapsed, or a fence has just gone up.
SEC("tc")
int gate_elsewhere(struct __sk_buff *skb)
{
	struct outgoing o = {};

	if (is_forged_elsewhere(skb))
		return counted(DROP_FORGED, DROP);
	if (skb->ingress_ifindex)
		return PASS;
	if (skb->mark == MARK_REHEARSAL)
		return DROP;
	__u32 offset = network_offset(skb);
	if (parse_outbound(skb, offset, &o.flow, &o.tcp, &o.has_data) != STEERED)
		return PASS;
	__u64 hash = flow_hash(&o.flow);
	bool is_leg = is_egress(&o.flow.service);
	if (is_syn_ack(o.tcp.flags))
		expect_answer(hash, &o.tcp);
	if (!is_leg && is_direct(&o.flow, hash, is_syn_ack(o.tcp.flags)))
		return PASS;
	if (is_from_destroyed(skb))
		return counted(FENCED, DROP);
	note_departure(skb, &o.flow);
	if (offset)
		note_last_sent(skb, &o.flow, &o.tcp);

	// Other routes last, and would cut off a container's connection that is not known for one. No leg is such.
	o.by = decide(&o.flow);
	int fate = is_leg || route_kind(o.by.route) == IN_HANDOFF ? outcome(o.by, o.tcp.flags) : SENT;
	if (fate != FENCED && fate != OVERDUE)
		fate = is_leg && is_untimely_reset(skb, &o) ? FENCED_RESET : check_lease(skb, hash, o.tcp.flags, o.tcp.seq);
	if (fate == SENT)
		return is_leg ? let_leg_out_elsewhere(skb, &o, offset) : PASS;

	if (offset)
		spare_from_timers(skb, &o, fate);
	bool may_last = !is_syn_ack(o.tcp.flags) && (fate == FENCED || fate == OVERDUE || fate == FENCED_NO_LEASE);
	return counted(fate == OVERDUE ? FENCED : fate, may_last ? stall(skb, &o.flow, &o.tcp, o.has_data) : vanish());
}
