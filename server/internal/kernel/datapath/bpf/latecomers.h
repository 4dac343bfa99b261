// In a flood the agent forgets handshakes, so they get no routes when their bucket leaves. Only this
// kernel can finish them. So for a while the new owner keeps the bucket quiet (successor.h), and this
// gate delivers the copies that the owner's kernel has refused. See core/handoff/latecomers.go.
//
// Only those, since gateways that share a kernel answer one SYN with the same cookie: see cookies.h.
#pragma once

#include "cookies.h"
#include "gate_maps.h"
#include "parse.h"
#include "tunnel.h"

#define REFUSALS (1 << 12)
#define NOT_REFUSED bpf_htons(0x4000) // in the tunnel's source port
#define MARK_REFUSED 0x524c592c // as MARK_COPY, for a segment that the gate has kept from its kernel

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
	t->udp.source |= NOT_REFUSED;
	if (noted && READ_ONCE(*noted) == (hash ^ tcp->ack))
		*noted = 0;
	else if (!by_gate)
		return;
	give_up_answer(hash, tcp);
	t->udp.source &= ~NOT_REFUSED;
}

struct wait {
	__u64 epoch; // of the handoff
	__u64 until; // on CLOCK_MONOTONIC, so that it ends with no agent
};

// On the source: the buckets that await latecomers.
struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 15);
	__type(key, __u32);
	__type(value, struct wait);
} awaited SEC(".maps");

INLINE bool awaits_latecomers(__u32 bucket, route_t route)
{
	struct wait *w = bpf_map_lookup_elem(&awaited, &bucket);
	return w && w->epoch == route_epoch(route) && bpf_ktime_get_ns() < w->until;
}

// may_be_latecomer takes a copy. One from any later owner may be for a connection that lives on in between.
INLINE bool may_be_latecomer(const struct tunnel *t, const struct tcp_header *tcp, __u32 bucket, route_t route)
{
	return route_kind(route) == FORWARD && bpf_ntohl(t->ip.saddr) == route_peer(route) && bpf_ntohl(t->epoch) == route_epoch(route) &&
	       !(t->udp.source & NOT_REFUSED) && (tcp->flags & (TCP_SYN | TCP_RST | TCP_ACK)) == TCP_ACK && awaits_latecomers(bucket, route);
}
