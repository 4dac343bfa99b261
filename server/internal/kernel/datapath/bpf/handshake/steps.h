// This folder's steps in gate.c.
#pragma once

#include "../failover/copies.h"
#include "../gate/meter.h"
#include "../host/priority.h"
#include "half_open.h"
#include "held_syns.h"
#include "openings.h"
#include "reserved.h"
#include "spent.h"

// note_handshake ends in an atomic exchange either way, so the note is visible
// before the route is read. Thus an agent that begins a hold and then reads
// the notes finds every SYN-ACK that got out.
INLINE void note_handshake(const struct flow *flow, bool cookie)
{
	struct handshake note = {*flow, (bpf_ktime_get_ns() & ~1ULL) | cookie};
	__u32 only = 0;

	if (!bpf_ringbuf_output(&handshakes, &note, sizeof(note), BPF_RB_NO_WAKEUP)) {
		count(HANDSHAKES_NOTED);
		return;
	}
	__u64 *lost = bpf_map_lookup_elem(&overflow, &only);
	if (lost)
		__sync_lock_test_and_set(lost, 1);
	count(HANDSHAKES_LOST);
}

// may_be_others_cookie reports whether the kernel must not look for a cookie in a segment.
// It does so even with a half-open socket, if the segment does not fit that.
INLINE bool may_be_others_cookie(struct arrival *a, __u32 state)
{
	if (may_finish_handshake(&a->tcp, state) && (answers_past_opening(&a->flow, &a->tcp) || has_spent_cookie(&a->flow)))
		return true;
	if (!settings.shares_kernel || !may_finish_handshake(&a->tcp, state))
		return false;
	if (state == BPF_TCP_LISTEN && is_unrefused_copy(a))
		return true; // the owner may have answered the same SYN
	return (state == BPF_TCP_LISTEN || came_as_copy(a) || has_holder(a->by.route)) && !is_due_answer(a->by.hash, &a->tcp);
}

// watch_handshake takes a packet that is about to be delivered, to a socket in the given state.
INLINE void watch_handshake(struct __sk_buff *skb, struct arrival *a, __u32 state, bool may_be_others)
{
	if (may_finish_handshake(&a->tcp, state) && !may_be_others)
		spin_off(skb, MARK_FINISHED);
	if (a->tcp.flags & TCP_SYN)
		note_syn(a->by.hash, a->tcp.seq);
	else if (a->tcp.flags & TCP_RST && !is_connected(state))
		reset_moved_opening(&a->flow, &a->tcp);
	else if (a->tcp.flags & TCP_ACK && state == BPF_TCP_NEW_SYN_RECV && has_holder(a->by.route))
		note_answered(a->by.hash, a->tcp.ack);
}

// note_finished takes a clone of a segment that may just have finished a handshake. That was queued behind its original.
INLINE int note_finished(struct __sk_buff *skb, struct arrival *a)
{
	if (!is_connected(socket_state(skb, &a->flow, a->type)))
		return DROP;
	bpf_map_delete_elem(&openings, &a->flow);
	if (trie_find(&reserved, a->flow)) // which takes no lock
		trie_delete(&reserved, a->flow);
	volunteer(skb, &a->flow, a->by.hash);
	if (is_copy(a) && has_left(a->by.route))
		note_handshake(&a->flow, true); // a latecomer
	return DROP;
}

// note_syn_ack comes before its route is read.
INLINE void note_syn_ack(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp)
{
	__u64 hash = flow_hash(flow);
	note_handshake(flow, is_cookie(skb));
	note_new_handshake(flow, is_cookie(skb));
	note_opening(skb, flow, hash, tcp->seq);
	expect_answer(hash, tcp);
}

// let_syn_ack_out takes one that no fence stops.
INLINE int let_syn_ack_out(struct __sk_buff *skb, struct decision by)
{
	if (!clamp_mss(skb))
		return counted(DROP_REWRITE_FAILED, DROP);
	prioritise_syn_ack(skb);
	note_sack(skb, by.hash);
	meter(by.bucket, packet_end(skb));
	return counted(SENT, send_syn_ack(skb));
}
