// A quick parser for a plain segment: one to or from a VIP, with no IP options, and no flag but ACK and perhaps PSH. parse.h takes any.
#pragma once

#include "parse.h"

#define TCP_PSH 0x08

union plain {
	struct {
		struct iphdr ip;
		struct tcp_header tcp;
	} v4;
	struct {
		struct ipv6hdr ip;
		struct tcp_header tcp;
	} v6;
};

struct segment {
	struct flow flow;
	struct tcp_header tcp;
	__be16 type, length; // as its IP header has it
};

// load_plain copies out a union plain, and what lies between the Ethernet header and that. It takes one call for IPv4.
INLINE bool load_plain(struct __sk_buff *skb, void *to, __u32 before)
{
	union plain *p = to + before;
	const __u32 first = before + sizeof(p->v4);
	__builtin_memset(&p->v6.tcp, 0, sizeof(p->v6.tcp));
	return !bpf_skb_load_bytes(skb, ETH_HLEN, to, first) &&
	       (p->v4.ip.version == 4 || !bpf_skb_load_bytes(skb, ETH_HLEN + first, &p->v6.tcp, sizeof(p->v6.tcp)));
}

INLINE bool parse_plain(const union plain *p, bool inbound, struct segment *s)
{
	union address *src = inbound ? &s->flow.client : &s->flow.service, *dst = inbound ? &s->flow.service : &s->flow.client;

	if (p->v4.ip.version == 4) {
		if (p->v4.ip.ihl != 5 || p->v4.ip.protocol != IPPROTO_TCP || p->v4.ip.frag_off & bpf_htons(IP_FRAGMENT_BITS))
			return false;
		*src = mapped(p->v4.ip.saddr);
		*dst = mapped(p->v4.ip.daddr);
		s->tcp = p->v4.tcp;
		s->type = ETH_IPV4;
		s->length = p->v4.ip.tot_len;
	} else {
		__builtin_memcpy(src->word, &p->v6.ip.saddr, sizeof(*src));
		__builtin_memcpy(dst->word, &p->v6.ip.daddr, sizeof(*dst));
		if (p->v6.ip.version != 6 || p->v6.ip.nexthdr != IPPROTO_TCP || is_mapped(dst))
			return false;
		s->tcp = p->v6.tcp;
		s->type = ETH_IPV6;
		s->length = p->v6.ip.payload_len;
	}
	s->flow.client_port = inbound ? s->tcp.src : s->tcp.dst;
	s->flow.service_port = inbound ? s->tcp.dst : s->tcp.src;
	s->flow.zero = 0;
	return (s->tcp.flags & ~TCP_PSH) == TCP_ACK && is_steered(&s->flow.service);
}

// segment_end is packet_end, for one that now follows the Ethernet header.
INLINE __u32 segment_end(struct __sk_buff *skb, const struct segment *s)
{
	return stated_end(skb, ETH_HLEN + (s->type == ETH_IPV4 ? 0 : sizeof(struct ipv6hdr)), s->length);
}
