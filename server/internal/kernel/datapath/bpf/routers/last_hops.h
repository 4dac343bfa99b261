// A front notes which routers hand it packets, and for which addresses. Its drain must see each of them use another front.
#pragma once

#include "../packet/flow.h"

struct last_hop {
	union address to; // a VIP, or the first address of an egress prefix
	__u64 link_addr;  // the router's, and two zeros
};

// When each was last noted, on the boot clock.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(max_entries, 1 << 12);
	__type(key, struct last_hop);
	__type(value, __u64);
} last_hops SEC(".maps");

// Only the daemon uses this: the IP address that each link address was seen to have.
struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(max_entries, 1 << 12);
	__type(key, __u64);
	__type(value, union address);
} hop_addrs SEC(".maps");

#define HOP_CACHE_BITS 8
#define HOP_PERIOD_BITS 27 // 134 ms

// What this CPU has noted in the present period, so that few packets pay for the hash map.
struct {
	__uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
	__uint(max_entries, 1 << HOP_CACHE_BITS);
	__type(key, __u32);
	__type(value, __u64);
} hop_cache SEC(".maps");

// A host on the link sends with one of these hop limits, and routes for nobody.
INLINE bool is_first_hop(__u8 limit) { return limit == 64 || limit == 128 || limit == 255; }

INLINE void note_last_hop(struct __sk_buff *skb, const struct flow *flow, __u64 now)
{
	const __u64 mix = 0x9e3779b97f4a7c15;
	__u8 *frame = (void *)(long)skb->data, head[ETH_HLEN + 10];

	if (frame + sizeof(head) > (__u8 *)(long)skb->data_end) {
		if (bpf_skb_load_bytes(skb, 0, head, sizeof(head)))
			return;
	} else {
		__builtin_memcpy(head, frame, sizeof(head));
	}
	if (is_first_hop(skb->protocol == bpf_htons(ETH_P_IP) ? head[ETH_HLEN + 8] : head[ETH_HLEN + 7]))
		return;

	struct last_hop hop = {.to = flow->service};
	__builtin_memcpy(&hop.link_addr, head + ETH_ALEN, ETH_ALEN);
	if (has_egress()) {
		__u64 a = within(&settings.egress[0], &hop.to), b = within(&settings.egress[1], &hop.to);
		for (int i = 0; i < 2; i++)
			hop.to.half[i] &= (~a | settings.egress[0].mask[i]) & (~b | settings.egress[1].mask[i]);
	}
	__u64 digest = (rotate((rotate(hop.to.half[0] * mix, 32) ^ hop.to.half[1]) * mix, 32) ^ hop.link_addr) * mix;
	__u32 slot = digest >> (64 - HOP_CACHE_BITS);
	__u64 *noted = bpf_map_lookup_elem(&hop_cache, &slot), *at;

	digest += now >> HOP_PERIOD_BITS;
	if (!noted || *noted == digest)
		return;
	*noted = digest;
	if ((at = bpf_map_lookup_elem(&last_hops, &hop)))
		*at = now;
	else
		bpf_map_update_elem(&last_hops, &hop, &now, BPF_NOEXIST);
}
