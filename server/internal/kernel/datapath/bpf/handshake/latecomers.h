// In a flood the agent forgets handshakes, so they get no routes when their bucket leaves. Only this
// kernel can finish them. So for a while the new owner keeps the bucket quiet (successor.h), and this
// gate delivers the copies that the owner's kernel has refused. See core/handoff/handshakes_late.go.
//
// Only those, since gateways that share a kernel answer one SYN with the same cookie: see cookies.h.
#pragma once

#include "cookies.h"
#include "../gate_maps.h"
#include "../packet/parse.h"
#include "../packet/tunnel.h"

#define REFUSALS (1 << 12)

// On the owner: by a flow's hash, the last acknowledgement that its kernel answered with a reset.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, REFUSALS);
	__type(key, __u32);
	__type(value, __u64);
} refusals SEC(".maps");

INLINE __u64 *refusal_place(__u64 hash)
{
	__u32 index = hash >> 32 & (REFUSALS - 1);
	return bpf_map_lookup_elem(&refusals, &index);
}

INLINE void note_refusal(__u64 hash, __be32 seq)
{
	__u64 *noted = refusal_place(hash);
	if (noted)
		*noted = hash ^ seq;
}

// mark_if_refused takes a copy. That was queued behind its original, which the stack has dealt with by now.
INLINE void mark_if_refused(struct tunnel *t, __u64 hash, const struct tcp_header *tcp, bool by_gate)
{
	__u64 *noted = refusal_place(hash);
	t->unrefused = true;
	if (noted && READ_ONCE(*noted) == (hash ^ tcp->ack))
		*noted = 0;
	else if (!by_gate)
		return;
	give_up_answer(hash, tcp);
	t->unrefused = false;
}

struct wait {
	__u64 epoch; // of the owner that the bucket left to
	__u64 until; // on CLOCK_MONOTONIC, so that it ends with no agent
};

// On the source: the buckets that await latecomers.
TRIE(__u32, struct wait, 1 << 20) awaited SEC(".maps");

// Their tuples that have connections elsewhere. If that gateway fails, a repeat
// of a first segment is refused too, and this kernel would take its cookie again.
TRIE(struct flow, __u32, 1 << 17) taken SEC(".maps");

INLINE struct wait *awaits_latecomers(__u32 bucket)
{
	struct wait *w = trie_find(&awaited, bucket);
	return w && bpf_ktime_get_ns() < w->until ? w : NULL;
}

INLINE bool has_left(route_t bucket) { return route_kind(bucket) == FORWARD || route_kind(bucket) == CEDED; }

// may_be_latecomer takes a copy, from any owner. A front's has no epoch.
// But one that shares this kernel may have made the same cookie, and taken the segment. No later owner would know.
INLINE bool may_be_latecomer(const struct tunnel *t, const struct flow *flow, const struct tcp_header *tcp, __u32 bucket, route_t route)
{
	if (!has_left(route) || !t->epoch || t->unrefused || (tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) != TCP_ACK)
		return false;
	struct wait *w = awaits_latecomers(bucket);
	return w && (!settings.shares_kernel || bpf_ntohl(t->epoch) == w->epoch) && !trie_find(&taken, *flow);
}
