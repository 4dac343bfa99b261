// Finding the flow that a packet belongs to. Headers are copied out rather
// than read in place, because a driver may leave them in the packet's pages.
#pragma once

#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/ipv6.h>

#include "flow.h"

#define ETH_IPV4 bpf_htons(ETH_P_IP)
#define ETH_IPV6 bpf_htons(ETH_P_IPV6)

#define IP_DONT_FRAGMENT 0x4000
#define IP_FRAGMENT_BITS 0x3fff

#define TCP_FIN 0x01
#define TCP_SYN 0x02
#define TCP_RST 0x04
#define TCP_ACK 0x10

enum parsed {
	STEERED,   // it belongs to a flow
	FOREIGN,   // the address that matters is not a VIP
	UNSTEERED, // a VIP's, but neither TCP nor "too big"
	FRAGMENT,
	MALFORMED,
};

// What matters of an IP header of either version.
struct network {
	union address src, dst;
	__u32 payload, end; // offsets in the frame
	__u8 protocol;
	enum parsed flaw; // STEERED if it has none
};

struct tcp_header {
	__be16 src, dst;
	__be32 seq, ack;
	__u8 offset, flags;
	__be16 window, checksum, urgent;
};

INLINE bool is_syn_ack(__u8 flags) { return (flags & (TCP_SYN | TCP_ACK)) == (TCP_SYN | TCP_ACK); }

struct icmp_header {
	__u8 type, code;
	__be16 checksum;
	__be32 mtu;
};

INLINE union address mapped(__be32 addr)
{
	return (union address){.word = {0, 0, bpf_htonl(0xffff), addr}};
}

// stated_end returns where a packet ends, given its header's length field and the offset from which that counts.
// The frame may be longer: Ethernet pads it to 60 bytes. Only a batch of over 64 KiB has zero there, and it fills its frame.
INLINE __u32 stated_end(struct __sk_buff *skb, __u32 from, __be16 length)
{
	__u32 end = from + bpf_ntohs(length), frame = skb->len;
	return end > frame || (!length && skb->gso_size) ? frame : end;
}

// packet_end is for a packet whose IP header has been checked, and follows the Ethernet header.
INLINE __u32 packet_end(struct __sk_buff *skb)
{
	__be16 words[3] = {};
	bpf_skb_load_bytes(skb, ETH_HLEN, words, sizeof(words));
	return skb->protocol == ETH_IPV4 ? stated_end(skb, ETH_HLEN, words[1]) : stated_end(skb, ETH_HLEN + sizeof(struct ipv6hdr), words[2]);
}

// data_length is how many bytes of the stream a segment carries.
INLINE __u32 data_length(const struct network *n, const struct tcp_header *tcp)
{
	__u32 data = n->payload + (tcp->offset >> 4) * 4;
	return n->end > data ? n->end - data : 0;
}

INLINE bool read_ipv4(struct __sk_buff *skb, __u32 at, struct network *n)
{
	struct iphdr ip;
	if (bpf_skb_load_bytes(skb, at, &ip, sizeof(ip)))
		return false;
	n->src = mapped(ip.saddr);
	n->dst = mapped(ip.daddr);
	n->payload = at + ip.ihl * 4;
	n->end = stated_end(skb, at, ip.tot_len);
	n->protocol = ip.protocol;
	n->flaw = STEERED;
	if (ip.version != 4 || ip.ihl < 5)
		n->flaw = MALFORMED;
	else if (ip.frag_off & bpf_htons(IP_FRAGMENT_BITS))
		n->flaw = FRAGMENT;
	return true;
}

INLINE bool is_extension(__u8 next)
{
	return next == IPPROTO_HOPOPTS || next == IPPROTO_ROUTING || next == IPPROTO_DSTOPTS;
}

INLINE bool is_mapped(const union address *a)
{
	return !a->half[0] && a->word[2] == bpf_htonl(0xffff);
}

INLINE bool read_ipv6(struct __sk_buff *skb, __u32 at, struct network *n)
{
	struct ipv6hdr ip __attribute__((aligned(8)));
	if (bpf_skb_load_bytes(skb, at, &ip, sizeof(ip)))
		return false;
	__builtin_memcpy(&n->src, &ip.saddr, sizeof(n->src));
	__builtin_memcpy(&n->dst, &ip.daddr, sizeof(n->dst));
	n->payload = at + sizeof(ip);
	n->end = stated_end(skb, n->payload, ip.payload_len);
	n->protocol = ip.nexthdr;
	n->flaw = STEERED;
	// A mapped address would pose as an IPv4 flow, and an extension could hide TCP from the fence.
	if (ip.version != 6 || is_mapped(&n->dst) || is_extension(ip.nexthdr))
		n->flaw = MALFORMED;
	else if (ip.nexthdr == IPPROTO_FRAGMENT)
		n->flaw = FRAGMENT;
	return true;
}

INLINE bool read_network(struct __sk_buff *skb, __u32 at, __be16 type, struct network *n)
{
	if (type == ETH_IPV4)
		return read_ipv4(skb, at, n);
	return type == ETH_IPV6 && read_ipv6(skb, at, n);
}

// Under keepalived a VIP is on the link. The router solicits it there, and this host solicits the router from it.
INLINE bool is_neighbour_discovery(struct __sk_buff *skb, const struct network *n)
{
	__u8 type = 0;
	return n->protocol == IPPROTO_ICMPV6 && !n->flaw && !bpf_skb_load_bytes(skb, n->payload, &type, 1) &&
	       (type == 135 || type == 136);
}

INLINE struct flow flow_of(union address client, __be16 client_port, union address service, __be16 service_port)
{
	return (struct flow){client, service, client_port, service_port};
}

INLINE bool is_too_big(__be16 type, const struct icmp_header *icmp)
{
	if (type == ETH_IPV4)
		return icmp->type == 3 && icmp->code == 4;
	return icmp->type == 2;
}

// parse_icmp finds the flow of the segment that a "too big" message quotes.
INLINE enum parsed parse_icmp(struct __sk_buff *skb, __be16 type, const struct network *n, struct flow *f)
{
	struct icmp_header icmp;
	struct network quoted = {};
	__be16 ports[2];

	if (bpf_skb_load_bytes(skb, n->payload, &icmp, sizeof(icmp)))
		return MALFORMED;
	if (!is_too_big(type, &icmp))
		return UNSTEERED;
	if (!read_network(skb, n->payload + sizeof(icmp), type, &quoted) || quoted.flaw)
		return MALFORMED;
	if (quoted.src.half[0] != n->dst.half[0] || quoted.src.half[1] != n->dst.half[1])
		return MALFORMED;
	if (quoted.protocol != IPPROTO_TCP)
		return UNSTEERED;
	if (bpf_skb_load_bytes(skb, quoted.payload, ports, sizeof(ports)))
		return MALFORMED;
	*f = flow_of(quoted.dst, ports[1], quoted.src, ports[0]);
	return STEERED;
}

// parse_inbound finds the flow of a packet for a VIP, whose IP header is at the given
// offset. It leaves tcp alone if that is "too big".
INLINE enum parsed parse_inbound(struct __sk_buff *skb, __u32 at, __be16 type, struct flow *f, struct tcp_header *tcp)
{
	struct network n = {};

	if (!read_network(skb, at, type, &n) || !is_steered(&n.dst))
		return FOREIGN;
	if (n.flaw)
		return n.flaw;
	if (n.protocol == (type == ETH_IPV4 ? IPPROTO_ICMP : IPPROTO_ICMPV6))
		return parse_icmp(skb, type, &n, f);
	if (n.protocol != IPPROTO_TCP)
		return UNSTEERED;
	if (bpf_skb_load_bytes(skb, n.payload, tcp, sizeof(*tcp)))
		return MALFORMED;
	*f = flow_of(n.src, tcp->src, n.dst, tcp->dst);
	return STEERED;
}

// parse_outbound finds the flow and the header of a segment from a VIP, and whether it has data.
INLINE enum parsed parse_outbound(struct __sk_buff *skb, __u32 at, struct flow *f, struct tcp_header *tcp, bool *has_data)
{
	struct network n = {};

	if (!read_network(skb, at, skb->protocol, &n) || !is_steered(&n.src))
		return FOREIGN;
	if (n.flaw)
		return n.flaw;
	if (n.protocol != IPPROTO_TCP)
		return UNSTEERED;
	if (bpf_skb_load_bytes(skb, n.payload, tcp, sizeof(*tcp)))
		return MALFORMED;
	*f = flow_of(n.dst, tcp->dst, n.src, tcp->src);
	*has_data = data_length(&n, tcp);
	return STEERED;
}
