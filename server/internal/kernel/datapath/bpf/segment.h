// The gate's own segments to a client. They leave by gate_egress, so every fence holds for them.
#pragma once

#include "tunnel.h"

// A segment is an acknowledgement, with no options.
struct segment {
	struct flow flow;
	__be32 seq, ack;
	__be16 window;
	bool has_byte; // a zero
};

INLINE bool write_network(struct __sk_buff *skb, const struct flow *f, bool is_v4, __u16 length)
{
	if (is_v4) {
		struct iphdr ip = {
			.version = 4, .ihl = 5, .tot_len = bpf_htons(sizeof(ip) + length), .frag_off = bpf_htons(IP_DONT_FRAGMENT),
			.ttl = TUNNEL_TTL, .protocol = IPPROTO_TCP, .saddr = f->service.word[3], .daddr = f->client.word[3],
		};
		__u32 sum = bpf_csum_diff(NULL, 0, (__be32 *)&ip, sizeof(ip), 0);
		sum = (sum & 0xffff) + (sum >> 16);
		ip.check = ~(sum + (sum >> 16));
		return !bpf_skb_store_bytes(skb, INNER_OFFSET, &ip, sizeof(ip), 0);
	}
	const __u32 addresses = INNER_OFFSET + __builtin_offsetof(struct ipv6hdr, saddr);
	__be32 start[2] = {bpf_htonl(6 << 28), bpf_htonl((__u32)length << 16 | IPPROTO_TCP << 8 | TUNNEL_TTL)};
	return !bpf_skb_store_bytes(skb, INNER_OFFSET, start, sizeof(start), 0) &&
	       !bpf_skb_store_bytes(skb, addresses, &f->service, sizeof(f->service), 0) &&
	       !bpf_skb_store_bytes(skb, addresses + sizeof(f->service), &f->client, sizeof(f->client), 0);
}

// send_segment turns a frame that came to the tunnel's port into s. That is written where
// a client's would lie, since a frame off a virtual link still owes a checksum there.
INLINE int send_segment(struct __sk_buff *skb, const struct segment *s)
{
	const struct flow *f = &s->flow;
	bool is_v4 = is_mapped(&f->service);
	__u32 at = INNER_OFFSET + (is_v4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr));
	__u16 length = sizeof(struct tcp_header) + s->has_byte;
	__u8 zero = 0;
	struct tcp_header tcp = {
		.src = f->service_port, .dst = f->client_port, .seq = s->seq, .ack = s->ack,
		.offset = sizeof(tcp) / 4 << 4, .flags = TCP_ACK, .window = s->window,
	};
	// The ones that map an IPv4 address add nothing to a checksum.
	__u32 pseudo = bpf_csum_diff(NULL, 0, (__be32 *)f, 2 * sizeof(f->client), bpf_htons(IPPROTO_TCP + length));
	__u32 sum = bpf_csum_diff(NULL, 0, (__be32 *)&tcp, sizeof(tcp), 0);
	__u32 checksum_at = at + __builtin_offsetof(struct tcp_header, checksum);

	tcp.checksum = 0xffff; // the sum of nothing
	// Such a frame may also refuse to be cut. Then the rest of it is padding.
	bpf_skb_change_tail(skb, at + length, 0);
	if (skb->gso_size || (s->has_byte && bpf_skb_store_bytes(skb, at + sizeof(tcp), &zero, 1, 0)) ||
	    !write_network(skb, f, is_v4, length) || bpf_skb_store_bytes(skb, at, &tcp, sizeof(tcp), 0) ||
	    bpf_l4_csum_replace(skb, checksum_at, 0, pseudo, BPF_F_PSEUDO_HDR) || bpf_l4_csum_replace(skb, checksum_at, 0, sum, 0) ||
	    !decapsulate(skb, is_v4 ? ETH_IPV4 : ETH_IPV6))
		return DROP;
	return bpf_redirect_neigh(settings.link, NULL, 0, 0);
}
