// What a gate does to handshakes, so that every connection is one that Relay can
// carry and move: it is for an open port, fits the tunnel, and has neither ECN nor data in its SYN.
#pragma once

#include "../host/ports.h"
#include "../packet/segment.h"
#include "openings.h"

#define TCP_FLAGS_OFFSET 12
#define TCP_ECN_FLAGS 0x01c0 // AE, CWR and ECE
#define TCP_OPTION_MSS 2

// rewrite_tcp changes an aligned word in the TCP header that begins at tcp.
INLINE bool rewrite_tcp(struct __sk_buff *skb, __u32 tcp, __u32 offset, __be16 was, __be16 now)
{
	return was == now || (!bpf_skb_store_bytes(skb, tcp + offset, &now, sizeof(now), 0) &&
			      !bpf_l4_csum_replace(skb, tcp + __builtin_offsetof(struct tcp_header, checksum), was, now, sizeof(now)));
}

INLINE bool decline_ecn(struct __sk_buff *skb, __u32 at, const struct tcp_header *syn)
{
	__u16 flags = syn->offset << 8 | syn->flags;
	return rewrite_tcp(skb, at, TCP_FLAGS_OFFSET, bpf_htons(flags), bpf_htons(flags & ~TCP_ECN_FLAGS));
}

// sum_of is a checksum's sum of some words of a frame, 15 at most. It is global so that the verifier goes through its loop only once.
__noinline __u32 sum_of(struct __sk_buff *skb, __u32 at, __u32 length)
{
	__u32 sum = 0, word = 0;
	for (__u32 i = 0; i < 60 && i < length && !bpf_skb_load_bytes(skb, at + i, &word, sizeof(word)); i += sizeof(word))
		sum += (word & 0xffff) + (word >> 16);
	return sum;
}

// leave_out_data shortens a tunnelled SYN to its header. Two gateways may each be given that SYN, and with
// Fast Open both their applications would read its bytes. The client sends them again with its ACK.
INLINE bool leave_out_data(struct __sk_buff *skb, __be16 type, const struct network *n, const struct tcp_header *syn)
{
	bool is_v4 = type == ETH_IPV4;
	__u32 length = (syn->offset >> 4) * 4;
	__u32 addresses = is_v4 ? __builtin_offsetof(struct iphdr, saddr) : __builtin_offsetof(struct ipv6hdr, saddr);
	__u32 sum = sum_of(skb, INNER_OFFSET + addresses, is_v4 ? 8 : 32) + bpf_htons(IPPROTO_TCP + length);
	sum += sum_of(skb, n->payload, length) - syn->checksum;
	sum = (sum & 0xffff) + (sum >> 16);
	__be16 word = ~(sum + (sum >> 16));
	if (bpf_skb_store_bytes(skb, n->payload + __builtin_offsetof(struct tcp_header, checksum), &word, sizeof(word), BPF_F_RECOMPUTE_CSUM))
		return false;

	word = bpf_htons(is_v4 ? n->payload + length - INNER_OFFSET : length);
	if (!is_v4)
		return !bpf_skb_store_bytes(skb, INNER_OFFSET + __builtin_offsetof(struct ipv6hdr, payload_len), &word, sizeof(word), BPF_F_RECOMPUTE_CSUM);
	return !bpf_skb_store_bytes(skb, INNER_OFFSET + __builtin_offsetof(struct iphdr, tot_len), &word, sizeof(word), 0) &&
	       !bpf_l3_csum_replace(skb, INNER_OFFSET + __builtin_offsetof(struct iphdr, check), bpf_htons(n->end - INNER_OFFSET), word, sizeof(word));
}

enum admission { ADMITTED, PORT_CLOSED, NOT_REWRITTEN };

// admit looks at a tunnelled packet that is about to be delivered. It stops only
// SYNs, so a connection outlives its port, and one that has died can still be reset.
// It takes the request for ECN out of a SYN, since a new socket cannot be given that state.
INLINE enum admission admit(struct __sk_buff *skb, __u64 hash, __be16 type)
{
	struct network n = {};
	struct tcp_header tcp = {};

	if (!read_network(skb, INNER_OFFSET, type, &n) || n.protocol != IPPROTO_TCP ||
	    bpf_skb_load_bytes(skb, n.payload, &tcp, sizeof(tcp)) || !(tcp.flags & TCP_SYN))
		return ADMITTED;
	if (is_egress(&n.dst)) // nobody may connect to those
		return tcp.flags & TCP_ACK ? ADMITTED : PORT_CLOSED;
	if (!trie_find(&ports, port_number(tcp.dst)))
		return PORT_CLOSED;
	if (data_length(&n, &tcp) && !leave_out_data(skb, type, &n, &tcp))
		return NOT_REWRITTEN;
	read_whole_header(skb, n.payload, last_syn(hash));
	return decline_ecn(skb, n.payload, &tcp) ? ADMITTED : NOT_REWRITTEN;
}

// is_unwanted_syn is true of one from port 0, which accept() refuses, so that it leaves a socket
// that nobody can move; and of one on a tuple that a drain has sealed, as in steering.Sealed.
INLINE bool is_unwanted_syn(const struct tcp_header *tcp, bool sealed)
{
	return (tcp->flags & (TCP_SYN | TCP_ACK)) == TCP_SYN && (!tcp->src || sealed);
}

// clamp_mss makes a SYN or a SYN-ACK ask for segments that leave room for the tunnel.
// Linux puts the option first, or after a signature and its padding.
INLINE bool clamp_mss(struct __sk_buff *skb)
{
	struct network n = {};
	__u32 at = sizeof(struct tcp_header);

	if (!read_network(skb, ETH_HLEN, skb->protocol, &n))
		return false;
	__u32 most = settings.mtu - sizeof(struct tunnel) - (n.payload - ETH_HLEN) - sizeof(struct tcp_header);
	for (int i = 0; i < 6; i++) {
		struct {
			__u8 kind, length;
			__be16 mss;
		} option = {};
		if (bpf_skb_load_bytes(skb, n.payload + at, &option, sizeof(option)))
			break;
		if (option.kind == TCP_OPTION_MSS)
			return bpf_ntohs(option.mss) <= most || rewrite_tcp(skb, n.payload, at + 2, option.mss, bpf_htons(most));
		at += option.kind == TCP_OPTION_NOP ? 1 : option.length;
	}
	return true; // without one, a client sends only what fits everywhere
}
