// A TIME_WAIT moves as a QUIET route, and has no socket on its new gateway. A client that missed the
// last acknowledgement repeats its FIN until it has one. So the gate keeps the number that follows each
// FIN, agents pass that on, and the reset that the same FIN draws is made into its acknowledgement.
#pragma once

#include "handshake.h"
#include "successor.h"

struct fin {
	__u32 next; // in host order
	__u32 repeated; // and not yet answered
};

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 16);
	__type(key, struct flow);
	__type(value, struct fin);
} fins SEC(".maps");

// A client that also missed the acknowledgements of its last data repeats that first. A later
// connection on the tuple begins beyond the FIN, so it cannot be taken for such a repeat.
#define LAST_FLIGHT (1 << 18)

// note_fin takes a tunnelled segment that is a FIN or has a QUIET route, and the state of the socket that will get it.
INLINE void note_fin(struct __sk_buff *skb, __be16 type, const struct flow *flow, const struct tcp_header *tcp, __u32 state)
{
	struct network n = {};
	if (!read_network(skb, INNER_OFFSET, type, &n) || n.protocol != IPPROTO_TCP)
		return;
	__u32 is_fin = tcp->flags & TCP_FIN ? 1 : 0, length = skb->len - n.payload - (tcp->offset >> 4) * 4 + is_fin;
	struct fin fin = {.next = bpf_ntohl(tcp->seq) + length};
	struct fin *known = bpf_map_lookup_elem(&fins, flow);
	if (!is_connected(state) && state != BPF_TCP_TIME_WAIT) {
		if (known)
			known->repeated = is_fin ? known->next == fin.next : length && known->next - fin.next - 1 < LAST_FLIGHT;
	} else if (is_fin && (state != BPF_TCP_TIME_WAIT || !known)) { // a closed socket that waits for the FIN is in that state too
		bpf_map_update_elem(&fins, flow, &fin, BPF_ANY);
	}
}

// forget_fin is for a tuple on which another connection may be beginning.
INLINE void forget_fin(const struct flow *flow)
{
	if (bpf_map_lookup_elem(&fins, flow))
		bpf_map_delete_elem(&fins, flow);
}

// acknowledge_fin takes a bare reset on a QUIET route, and reports whether it is now an acknowledgement.
// Its sequence number is right already, for the kernel took that from the FIN.
INLINE bool acknowledge_fin(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *reset)
{
	struct network n = {};
	struct fin *fin = bpf_map_lookup_elem(&fins, flow);
	if (!fin || !fin->repeated || reset->ack || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return false;
	fin->repeated = 0;
	__u32 next = fin->next, at = __builtin_offsetof(struct tcp_header, ack);
	__u16 offset = reset->offset << 8;
	return rewrite_tcp(skb, n.payload, at, 0, bpf_htons(next >> 16)) && rewrite_tcp(skb, n.payload, at + 2, 0, bpf_htons((__u16)next)) &&
	       rewrite_tcp(skb, n.payload, TCP_FLAGS_OFFSET, bpf_htons(offset | TCP_RST), bpf_htons(offset | TCP_ACK));
}
