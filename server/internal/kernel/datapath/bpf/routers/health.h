// A front's health check, for balancers that speak no BGP. The datapath answers
// it, so it holds for as long as the front steers, with or without a daemon.
//
// It keeps no state. A SYN is accepted or refused, and any request gets "200 OK" and a FIN.
#pragma once

#include "../packet/parse.h"

#define HEALTH_PORT 7403	   // open while the front is announced
#define PREFERRED_HEALTH_PORT 7404 // open while it is preferred

// routing.Announcement
enum announced { WITHDRAWN, LEAVING, STANDBY, PREFERRED };

#define HEALTH_FIN 0x01
#define HEALTH_TEXT "HTTP/1.0 200 OK\r\nContent-Length: 3\r\n\r\nok\n"
#define HEALTH_TEXT_LENGTH (sizeof(HEALTH_TEXT) - 1)

struct probe {
	struct iphdr ip;
	struct tcp_header tcp;
};

INLINE bool is_health_port(__be16 port)
{
	return port == bpf_htons(HEALTH_PORT) || port == bpf_htons(PREFERRED_HEALTH_PORT);
}

INLINE bool is_health_flow(struct __sk_buff *skb, const struct flow *f)
{
	return skb->protocol == ETH_IPV4 && is_health_port(f->service_port) && !is_egress(&f->service);
}

// read_probe takes one that is for a VIP too, as a passthrough balancer's is.
INLINE bool read_probe(struct __sk_buff *skb, struct probe *p)
{
	if (skb->protocol != ETH_IPV4 || bpf_skb_load_bytes(skb, ETH_HLEN, p, sizeof(*p)) || !is_health_port(p->tcp.dst) ||
	    p->ip.protocol != IPPROTO_TCP || p->ip.ihl != 5 || p->ip.frag_off & bpf_htons(IP_FRAGMENT_BITS))
		return false;
	union address to = mapped(p->ip.daddr);
	return p->ip.daddr == bpf_htonl(settings.addr) || is_vip(&to);
}

// answer_header turns a probe's TCP header into its answer's, and returns how
// much text follows that, or -1 if no answer is due.
INLINE int answer_header(struct probe *p, enum announced announced)
{
	struct flow flow = flow_of(mapped(p->ip.saddr), p->tcp.src, mapped(p->ip.daddr), p->tcp.dst);
	// Only a sender that got the SYN-ACK can know this, so no text goes to a forged address.
	__u32 first = flow_hash(&flow) >> 32, seq = bpf_ntohl(p->tcp.ack);
	__u32 length = bpf_ntohs(p->ip.tot_len) - sizeof(p->ip) - (p->tcp.offset >> 4) * 4;
	__u8 got = p->tcp.flags, flags = TCP_ACK;
	int text = 0;

	// Every answer is an ACK from a health port. None is answered, so a forged probe cannot start a loop.
	if (got & TCP_RST || (got & TCP_ACK && (got & TCP_SYN || is_health_port(p->tcp.src))) || is_vip(&flow.client))
		return -1;
	if (got & TCP_SYN) {
		bool open = announced >= (p->tcp.dst == bpf_htons(HEALTH_PORT) ? STANDBY : PREFERRED);
		flags |= open ? TCP_SYN : TCP_RST;
		seq = first;
		length = 1;
	} else if (!length && !(got & HEALTH_FIN)) {
		return -1;
	} else {
		if (seq == first + 1) {
			flags |= HEALTH_FIN;
			text = length ? HEALTH_TEXT_LENGTH : 0;
		}
		length += got & HEALTH_FIN;
	}
	p->tcp = (struct tcp_header){
		.src = p->tcp.dst, .dst = p->tcp.src,
		.seq = bpf_htonl(seq), .ack = bpf_htonl(bpf_ntohl(p->tcp.seq) + length),
		.offset = sizeof(p->tcp) / 4 << 4, .flags = flags, .window = 0xffff,
		.checksum = 0xffff, // the sum of nothing
	};
	return text;
}

// answer_probe turns the frame into its answer, if one is due.
INLINE bool answer_probe(struct __sk_buff *skb, struct probe *p, enum announced announced)
{
	__u32 body[(HEALTH_TEXT_LENGTH + 3) / 4] = {};
	int text = answer_header(p, announced);
	if (text < 0)
		return false;
	if (text)
		__builtin_memcpy(body, HEALTH_TEXT, HEALTH_TEXT_LENGTH);

	p->ip = (struct iphdr){
		.version = 4, .ihl = 5, .tot_len = bpf_htons(sizeof(*p) + text), .frag_off = bpf_htons(IP_DONT_FRAGMENT),
		.ttl = 64, .protocol = IPPROTO_TCP, .saddr = p->ip.daddr, .daddr = p->ip.saddr,
	};
	__u32 sum = bpf_csum_diff(NULL, 0, (__be32 *)&p->ip, sizeof(p->ip), 0);
	sum = (sum & 0xffff) + (sum >> 16);
	p->ip.check = ~(sum + (sum >> 16));

	__be32 pseudo[3] = {p->ip.saddr, p->ip.daddr, bpf_htonl(IPPROTO_TCP << 16 | (sizeof(p->tcp) + text))};
	sum = bpf_csum_diff(NULL, 0, (__be32 *)&p->tcp, sizeof(p->tcp), bpf_csum_diff(NULL, 0, body, sizeof(body), 0));
	// The two sums are added apart, since a frame whose checksum is left to the NIC takes only the first.
	__u32 checksum_at = ETH_HLEN + __builtin_offsetof(struct probe, tcp.checksum);
	return !bpf_skb_change_tail(skb, ETH_HLEN + sizeof(*p) + text, 0) && !bpf_skb_store_bytes(skb, ETH_HLEN, p, sizeof(*p), 0) &&
	       !(text && bpf_skb_store_bytes(skb, ETH_HLEN + sizeof(*p), body, HEALTH_TEXT_LENGTH, 0)) &&
	       !bpf_l4_csum_replace(skb, checksum_at, 0, bpf_csum_diff(NULL, 0, pseudo, sizeof(pseudo), 0), BPF_F_PSEUDO_HDR) &&
	       !bpf_l4_csum_replace(skb, checksum_at, 0, sum, 0);
}
