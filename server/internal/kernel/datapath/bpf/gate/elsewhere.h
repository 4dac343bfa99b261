// The fence on the host's other links: see host/direct.h.
#pragma once

#include "../host/direct.h"
#include "../host/forgery.h"
#include "fate.h"

// gate_elsewhere runs on the host's other links. One that lies beneath the gate's sees
// each segment a second time, and agrees with gate_egress unless the lease has just lapsed, or a fence has just gone up.
SEC("tc")
int gate_elsewhere(struct __sk_buff *skb)
{
	struct flow flow = {};
	struct tcp_header tcp = {};
	bool has_data = false;

	if (is_forged_elsewhere(skb))
		return counted(DROP_FORGED, DROP);
	if (skb->ingress_ifindex || parse_outbound(skb, network_offset(skb), &flow, &tcp, &has_data) != STEERED)
		return PASS;
	__u64 hash = flow_hash(&flow);
	if (is_syn_ack(tcp.flags))
		expect_answer(hash, &tcp);
	if (is_direct(&flow, hash, is_syn_ack(tcp.flags)))
		return PASS;
	// Other routes last, and would cut off a container's connection that is not known for one.
	struct decision by = decide(&flow);
	int fence = route_kind(by.route) == IN_HANDOFF ? outcome(by, tcp.flags) : SENT;
	if (fence == FENCED || fence == OVERDUE)
		return counted(FENCED, is_syn_ack(tcp.flags) ? vanish() : stall(skb, &flow, &tcp, has_data));
	enum counter fate = check_lease(skb, hash, tcp.flags, tcp.seq);
	if (fate == FENCED_NO_LEASE)
		return counted(fate, stall(skb, &flow, &tcp, has_data));
	return fate == SENT ? PASS : counted(fate, vanish());
}
