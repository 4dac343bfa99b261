// The gate's own segments to a client. They leave by gate_egress, so every fence holds for them.
#pragma once

#include "tunnel.h"

#define TCP_OPTION_NOP 1
#define TCP_OPTION_TIMESTAMPS 8
#define TIMESTAMPS_FIRST bpf_htonl(TCP_OPTION_NOP << 24 | TCP_OPTION_NOP << 16 | TCP_OPTION_TIMESTAMPS << 8 | 10)

// A header has no option but timestamps. Without those, they are zeros, and are not sent.
struct header {
	struct tcp_header tcp;
	__be32 timestamps[3];
};

INLINE __u32 header_length(const struct header *h) { return h->timestamps[0] ? sizeof(*h) : sizeof(h->tcp); }

// read_header takes that of an outgoing segment, for a plain acknowledgement. Linux puts its timestamps first.
INLINE bool read_header(struct __sk_buff *skb, struct header *h)
{
	struct network n = {};
	if (!read_network(skb, ETH_HLEN, skb->protocol, &n) || bpf_skb_load_bytes(skb, n.payload, &h->tcp, sizeof(h->tcp)))
		return false;
	if ((h->tcp.offset >> 4) * 4 < sizeof(*h) || bpf_skb_load_bytes(skb, n.payload + sizeof(h->tcp), h->timestamps, sizeof(h->timestamps)) ||
	    h->timestamps[0] != TIMESTAMPS_FIRST)
		__builtin_memset(h->timestamps, 0, sizeof(h->timestamps));
	h->tcp.offset = header_length(h) / 4 << 4;
	h->tcp.flags = TCP_ACK;
	h->tcp.checksum = h->tcp.urgent = 0;
	return true;
}

// write_header puts h at an offset, for a segment of the given length. Its data must be zeros.
INLINE bool write_header(struct __sk_buff *skb, __u32 at, const struct flow *f, struct header *h, __u16 length)
{
	// The ones that map an IPv4 address add nothing to a checksum.
	__u32 pseudo = bpf_csum_diff(NULL, 0, (__be32 *)f, 2 * sizeof(f->client), bpf_htons(IPPROTO_TCP + length));
	__u32 sum = bpf_csum_diff(NULL, 0, (__be32 *)h, sizeof(*h), 0);
	__u32 checksum_at = at + __builtin_offsetof(struct tcp_header, checksum);

	h->tcp.checksum = 0xffff; // the sum of nothing
	return !bpf_skb_store_bytes(skb, at, &h->tcp, sizeof(h->tcp), 0) &&
	       !(h->timestamps[0] && bpf_skb_store_bytes(skb, at + sizeof(h->tcp), h->timestamps, sizeof(h->timestamps), 0)) &&
	       !bpf_l4_csum_replace(skb, checksum_at, 0, pseudo, BPF_F_PSEUDO_HDR) && !bpf_l4_csum_replace(skb, checksum_at, 0, sum, 0);
}

INLINE bool write_network(struct __sk_buff *skb, __u32 at, const struct flow *f, bool is_v4, __u16 length)
{
	if (is_v4) {
		struct iphdr ip = {
			.version = 4, .ihl = 5, .tot_len = bpf_htons(sizeof(ip) + length), .frag_off = bpf_htons(IP_DONT_FRAGMENT),
			.ttl = TUNNEL_TTL, .protocol = IPPROTO_TCP, .saddr = f->service.word[3], .daddr = f->client.word[3],
		};
		__u32 sum = bpf_csum_diff(NULL, 0, (__be32 *)&ip, sizeof(ip), 0);
		sum = (sum & 0xffff) + (sum >> 16);
		ip.check = ~(sum + (sum >> 16));
		return !bpf_skb_store_bytes(skb, at, &ip, sizeof(ip), 0);
	}
	const __u32 addresses = at + __builtin_offsetof(struct ipv6hdr, saddr);
	__be32 start[2] = {bpf_htonl(6 << 28), bpf_htonl((__u32)length << 16 | IPPROTO_TCP << 8 | TUNNEL_TTL)};
	return !bpf_skb_store_bytes(skb, at, start, sizeof(start), 0) &&
	       !bpf_skb_store_bytes(skb, addresses, &f->service, sizeof(f->service), 0) &&
	       !bpf_skb_store_bytes(skb, addresses + sizeof(f->service), &f->client, sizeof(f->client), 0);
}

INLINE __u32 network_length(bool is_v4) { return is_v4 ? sizeof(struct iphdr) : sizeof(struct ipv6hdr); }

// make_segment turns a frame that came to the tunnel's port into a bare h. That is written where
// a client's would lie, since a frame off a virtual link still owes a checksum there.
INLINE bool make_segment(struct __sk_buff *skb, const struct flow *f, struct header *h)
{
	bool is_v4 = is_mapped(&f->service);
	__u32 at = INNER_OFFSET + network_length(is_v4), length = header_length(h);

	// Such a frame may also refuse to be cut. Then the rest of it is padding.
	bpf_skb_change_tail(skb, at + length, 0);
	return !skb->gso_size && write_network(skb, INNER_OFFSET, f, is_v4, length) && write_header(skb, at, f, h, length) &&
	       decapsulate(skb, is_v4 ? ETH_IPV4 : ETH_IPV6);
}

INLINE int send_segment(struct __sk_buff *skb, const struct flow *f, struct header *h)
{
	return make_segment(skb, f, h) ? bpf_redirect_neigh(settings.link, NULL, 0, 0) : DROP;
}
