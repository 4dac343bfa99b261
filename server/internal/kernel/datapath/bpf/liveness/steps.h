// This folder's steps in gate.c.
#pragma once

#include "../failover/copies.h"
#include "nudge.h"

INLINE void hear_tunnel(struct __sk_buff *skb, const struct tunnel *t, struct clocks *sender)
{
	struct lease *l = own_lease();
	__u64 now = bpf_ktime_get_boot_ns();
	if (!l)
		return;
	note_reached(l, now);
	compare_clocks(l, now, sender, bpf_ntohs(t->slot));
	// The routers have sent that front this packet, so its word is enough.
	__u64 age = t->hops ? UNKNOWN_AGE : age_of(sender, bpf_ntohs(t->slot) & SLOT_CLOCK, now);
	if (keeps_alive(l, now, age))
		extend(l, now - age);
	if (!skb->gso_size) // a batch cannot be made a stamp, but its acknowledgement can
		tend_lease(skb, l, now);
}

STEP nudge_nominee(struct __sk_buff *skb, __u32 mark)
{
	struct flow flow = {};
	if (!(mark == MARK_NUDGE ? next_nominee(&flow) : tallied_flow(mark, &flow)))
		return DROP;
	struct decision by = decide(&flow);
	return route_kind(by.route) == LOCAL ? nudge(skb, &flow, by.hash, by.bucket) : DROP;
}

// plan_answer takes a packet that is about to reach a connection. It may be a successor's copy, with a question.
INLINE void plan_answer(struct __sk_buff *skb, struct arrival *a)
{
	__u16 question = bpf_ntohs(a->tunnel.question);
	if (came_as_copy(a))
		plan_report(skb, a->by.hash);
	if (question & ASKS)
		plan_challenge(skb, &a->tunnel, &a->flow, a->type, a->by.hash, a->tcp.ack);
	else if (question & ASKS_TALLY)
		plan_tally(&a->flow, a->by.hash, question);
}

// send_answer takes a segment that is about to leave.
INLINE void send_answer(struct __sk_buff *skb, __u64 hash, __u8 flags)
{
	if (!(flags & (TCP_SYN | TCP_RST)) && needs_witness() && !send_tally(skb, hash))
		send_challenges(skb, hash);
}
