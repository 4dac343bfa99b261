// A leap of some node's clock puts off every reset until the agent has read the store (lease.h). A dead
// gateway's client may not try again for a minute. So the gate keeps those resets, and a heartbeat sends them.
// That is as if the client's packet had been slow: there must still be no socket, and every fence holds.
#pragma once

#include "lease.h"
#include "probes.h"
#include "successor.h"

#define RESET_KEPT_FOR (2000 * MILLISECOND)
#define MARK_RESET 0x524c590c

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 13);
	__type(value, struct kept_probe);
} kept_resets SEC(".maps");

// keep_reset takes a bare reset that was unproven, and keeps it if only a leap was in its way.
INLINE void keep_reset(const struct flow *flow, const struct tcp_header *tcp, route_t bucket)
{
	struct lease *l = own_lease();
	__u64 now = bpf_ktime_get_boot_ns();
	if (!l || now >= READ_ONCE(l->resets_until) || !knows_every_tuple(bucket))
		return;
	struct kept_probe kept = {
		.flow = *flow,
		.header.tcp = {.src = tcp->src, .dst = tcp->dst, .seq = tcp->seq, .offset = sizeof(*tcp) / 4 << 4, .flags = TCP_RST},
		.until = now + RESET_KEPT_FOR,
	};
	bpf_map_push_elem(&kept_resets, &kept, BPF_EXIST);
}

// plan_reset has a clone of a heartbeat come back for the next one.
INLINE void plan_reset(struct __sk_buff *skb)
{
	struct lease *l = own_lease();
	struct kept_probe kept = {};
	if (l && may_reset(l, bpf_ktime_get_boot_ns()) && !bpf_map_peek_elem(&kept_resets, &kept))
		spin_off(skb, MARK_RESET);
}

INLINE int send_kept_reset(struct __sk_buff *skb)
{
	struct kept_probe kept = {};
	if (bpf_map_pop_elem(&kept_resets, &kept))
		return DROP;
	plan_reset(skb);
	if (bpf_ktime_get_boot_ns() >= kept.until)
		return DROP;
	// The route comes before the socket, as for a client's packet. The fences may be much later, after a wait for a neighbour.
	if (!knows_every_tuple(bucket_route(flow_hash(&kept.flow))) || bpf_map_lookup_elem(&flows, &kept.flow))
		return DROP;
	__u32 state = socket_state(skb, &kept.flow, is_mapped(&kept.flow.service) ? ETH_IPV4 : ETH_IPV6);
	return state == BPF_TCP_CLOSE || state == BPF_TCP_LISTEN ? send_segment(skb, &kept.flow, &kept.header) : DROP;
}
