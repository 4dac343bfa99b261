// Replies to clients fall back to another link when the gate's goes down, so the lease is checked there too.
// But a container on this host reaches a VIP directly, by such a link, and its connections are not Relay's to fence.
#pragma once

#include "../handshake/half_open.h"

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 14);
	__type(key, struct flow);
	__type(value, __u8);
} direct SEC(".maps");

// is_direct learns from the answer to a SYN that the gate did not deliver.
INLINE bool is_direct(const struct flow *flow, __u64 hash, bool is_syn_ack)
{
	__u8 present = 1;
	struct syn *s = syn_place(hash);
	if (is_syn_ack && s && s->tag != (__u32)hash)
		bpf_map_update_elem(&direct, flow, &present, BPF_ANY);
	return bpf_map_lookup_elem(&direct, flow);
}

// network_offset is zero on a link with no Ethernet header, such as WireGuard's.
INLINE __u32 network_offset(struct __sk_buff *skb)
{
	__u64 first = 0, network = 0;
	if (bpf_skb_load_bytes(skb, 0, &first, sizeof(first)) || bpf_skb_load_bytes_relative(skb, 0, &network, sizeof(network), BPF_HDR_START_NET))
		return ETH_HLEN;
	return first == network ? 0 : ETH_HLEN;
}
