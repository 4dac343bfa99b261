// A TIME_WAIT moves as a QUIET route, and has no socket on its new gateway. A client that missed the
// last acknowledgement repeats its FIN until it has one. So the gate keeps the number that follows each
// FIN, agents pass that on, and the reset that the same FIN draws is made into its acknowledgement.
#pragma once

#include "handshake.h"
#include "successor.h"

struct fin {
	__u32 next; // in host order
	__u32 repeated; // and not yet answered
	__u32 clock; // the latest timestamp that the client may have seen, or zero
	__u32 echo; // the repeat's timestamp
};

struct {
	__uint(type, BPF_MAP_TYPE_LRU_HASH);
	__uint(max_entries, 1 << 16);
	__type(key, struct flow);
	__type(value, struct fin);
} fins SEC(".maps");

// Timestamps lie first among the options, after two NOPs, as RFC 7323 suggests.
#define STAMPS_BEGIN bpf_htonl(0x0101080a)

struct stamps {
	__be32 begin, value, echo;
};

// read_stamps takes the TCP header that begins at an offset. It returns zeros if that has none.
INLINE struct stamps read_stamps(struct __sk_buff *skb, __u32 at, const struct tcp_header *tcp)
{
	struct stamps s = {};
	if ((tcp->offset >> 4) * 4 < sizeof(*tcp) + sizeof(s) || bpf_skb_load_bytes(skb, at + sizeof(*tcp), &s, sizeof(s)) || s.begin != STAMPS_BEGIN)
		return (struct stamps){};
	return s;
}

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
	struct stamps stamps = read_stamps(skb, n.payload, tcp);
	struct fin fin = {.next = bpf_ntohl(tcp->seq) + length, .clock = bpf_ntohl(stamps.echo)};
	struct fin *known = bpf_map_lookup_elem(&fins, flow);
	if (!is_connected(state) && state != BPF_TCP_TIME_WAIT) {
		if (!known)
			return;
		known->echo = bpf_ntohl(stamps.value);
		known->repeated = is_fin ? known->next == fin.next : length && known->next - fin.next - 1 < LAST_FLIGHT;
	} else if (is_fin && (!known || (state != BPF_TCP_TIME_WAIT && known->next != fin.next))) { // a closed socket that waits for the FIN is in that state too
		bpf_map_update_elem(&fins, flow, &fin, BPF_ANY);
	}
}

// note_clock takes an outgoing segment, so that an acknowledgement after a move is stamped no earlier.
INLINE void note_clock(struct __sk_buff *skb, const struct flow *flow, const struct tcp_header *tcp)
{
	struct network n = {};
	struct fin *fin = bpf_map_lookup_elem(&fins, flow);
	if (!fin || !read_network(skb, ETH_HLEN, skb->protocol, &n))
		return;
	__u32 clock = bpf_ntohl(read_stamps(skb, n.payload, tcp).value);
	if (clock && (!fin->clock || (__s32)(clock - fin->clock) > 0))
		fin->clock = clock;
}

// add_stamps appends the option to a segment that is a bare header. The caller corrects that header's length.
INLINE bool add_stamps(struct __sk_buff *skb, __u32 tcp, __u32 clock, __u32 echo)
{
	struct stamps s = {STAMPS_BEGIN, bpf_htonl(clock), bpf_htonl(echo)};
	const __u32 bare = sizeof(struct tcp_header), checksum = tcp + __builtin_offsetof(struct tcp_header, checksum);
	bool is_v4 = skb->protocol == ETH_IPV4;
	__u32 at = ETH_HLEN + (is_v4 ? __builtin_offsetof(struct iphdr, tot_len) : __builtin_offsetof(struct ipv6hdr, payload_len));
	__be16 was = 0;
	if (bpf_skb_load_bytes(skb, at, &was, sizeof(was)))
		return false;
	__be16 now = bpf_htons(bpf_ntohs(was) + sizeof(s));
	return !bpf_skb_change_tail(skb, tcp + bare + sizeof(s), 0) && !bpf_skb_store_bytes(skb, tcp + bare, &s, sizeof(s), 0) &&
	       !bpf_skb_store_bytes(skb, at, &now, sizeof(now), 0) &&
	       !(is_v4 && bpf_l3_csum_replace(skb, ETH_HLEN + __builtin_offsetof(struct iphdr, check), was, now, sizeof(now))) &&
	       !bpf_l4_csum_replace(skb, checksum, bpf_htons(bare), bpf_htons(bare + sizeof(s)), BPF_F_PSEUDO_HDR | sizeof(now)) &&
	       !bpf_l4_csum_replace(skb, checksum, 0, bpf_csum_diff(NULL, 0, (__be32 *)&s, sizeof(s), 0), 0);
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
	__u16 offset = reset->offset << 8, longer = offset;
	if (fin->clock && reset->offset >> 4 == sizeof(*reset) / 4) {
		if (!add_stamps(skb, n.payload, fin->clock, fin->echo))
			return false;
		longer += sizeof(struct stamps) / 4 << 12;
	}
	// The old window is not known, and its edge must not fall. No data can follow a FIN, so the largest is safe.
	if (!rewrite_tcp(skb, n.payload, __builtin_offsetof(struct tcp_header, window), reset->window, 0xffff))
		return false;
	return rewrite_tcp(skb, n.payload, at, 0, bpf_htons(next >> 16)) && rewrite_tcp(skb, n.payload, at + 2, 0, bpf_htons((__u16)next)) &&
	       rewrite_tcp(skb, n.payload, TCP_FLAGS_OFFSET, bpf_htons(offset | TCP_RST), bpf_htons(longer | TCP_ACK));
}
