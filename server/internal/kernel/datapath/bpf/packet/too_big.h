// Gates ask clients for segments that leave room for the tunnel. A front answers
// any that is bigger all the same as a router would, so that the client adapts.
#pragma once

#include "tunnel.h"

// fits_tunnel judges an offloaded batch by the segments that it will be cut into.
INLINE bool fits_tunnel(struct __sk_buff *skb)
{
	struct network n = {};
	struct tcp_header tcp = {};
	__u32 size = packet_end(skb);

	if (skb->gso_size && read_network(skb, ETH_HLEN, skb->protocol, &n) && !bpf_skb_load_bytes(skb, n.payload, &tcp, sizeof(tcp)))
		size = n.payload + (tcp.offset >> 4) * 4 + skb->gso_size;
	return size - ETH_HLEN + sizeof(struct tunnel) <= settings.mtu;
}

INLINE __u32 sum_words(const void *data, __u32 size, __u32 sum) { return bpf_csum_diff(NULL, 0, (__be32 *)data, size, sum); }

INLINE __sum16 fold(__u32 sum)
{
	sum = (sum & 0xffff) + (sum >> 16);
	return ~(sum + (sum >> 16));
}

// quote_segment cuts the frame down to its IP and TCP headers, and makes room before
// them. The kernel may yet complete the TCP checksum, so what it covers is made to
// sum to zero: then neither that nor the TCP header changes the ICMP checksum.
INLINE bool quote_segment(struct __sk_buff *skb, __u32 ip_size)
{
	struct tcp_header tcp = {};

	if (bpf_skb_load_bytes(skb, ETH_HLEN + ip_size, &tcp, sizeof(tcp)))
		return false;
	tcp.checksum = tcp.urgent = 0;
	tcp.urgent = fold(sum_words(&tcp, sizeof(tcp), 0));
	return !bpf_skb_store_bytes(skb, ETH_HLEN + ip_size, &tcp, sizeof(tcp), BPF_F_RECOMPUTE_CSUM) &&
	       !bpf_skb_change_tail(skb, ETH_HLEN + ip_size + sizeof(tcp), 0) &&
	       !bpf_skb_adjust_room(skb, ip_size + sizeof(struct icmp_header), BPF_ADJ_ROOM_MAC, 0);
}

INLINE bool write_too_big4(struct __sk_buff *skb, __u32 mtu)
{
	struct {
		struct iphdr ip;
		struct icmp_header icmp;
		struct iphdr quoted;
	} m = {.icmp = {.type = 3, .code = 4, .mtu = bpf_htonl(mtu)}};

	if (bpf_skb_load_bytes(skb, ETH_HLEN, &m.quoted, sizeof(m.quoted)) || m.quoted.ihl != 5 || m.quoted.protocol != IPPROTO_TCP)
		return false;
	m.ip.version = 4;
	m.ip.ihl = 5;
	m.ip.tot_len = bpf_htons(sizeof(m) + sizeof(struct tcp_header));
	m.ip.ttl = TUNNEL_TTL;
	m.ip.protocol = IPPROTO_ICMP;
	m.ip.saddr = m.quoted.daddr;
	m.ip.daddr = m.quoted.saddr;
	m.ip.check = ip_checksum(&m.ip);
	m.icmp.checksum = fold(sum_words(&m.icmp, sizeof(m) - sizeof(m.ip), 0));
	return quote_segment(skb, sizeof(m.ip)) && !bpf_skb_store_bytes(skb, ETH_HLEN, &m, sizeof(m), BPF_F_RECOMPUTE_CSUM);
}

INLINE bool write_too_big6(struct __sk_buff *skb, __u32 mtu)
{
	struct {
		struct ipv6hdr ip;
		struct icmp_header icmp;
		struct ipv6hdr quoted;
	} m = {.icmp = {.type = 2, .mtu = bpf_htonl(mtu)}};
	const __u32 length = sizeof(m) - sizeof(m.ip) + sizeof(struct tcp_header);

	if (bpf_skb_load_bytes(skb, ETH_HLEN, &m.quoted, sizeof(m.quoted)) || m.quoted.nexthdr != IPPROTO_TCP)
		return false;
	m.ip.version = 6;
	m.ip.payload_len = bpf_htons(length);
	m.ip.nexthdr = IPPROTO_ICMPV6;
	m.ip.hop_limit = TUNNEL_TTL;
	m.ip.saddr = m.quoted.daddr;
	m.ip.daddr = m.quoted.saddr;
	// The addresses, with the length and the protocol, make up the pseudo-header.
	m.icmp.checksum = fold(sum_words(&m.ip.saddr, sizeof(m) - 8, bpf_htons(length + IPPROTO_ICMPV6)));
	return quote_segment(skb, sizeof(m.ip)) && !bpf_skb_store_bytes(skb, ETH_HLEN, &m, sizeof(m), BPF_F_RECOMPUTE_CSUM);
}

// answer_too_big turns the frame into ICMP, and sends it back the way that it came.
INLINE int answer_too_big(struct __sk_buff *skb)
{
	__u32 mtu = settings.mtu - sizeof(struct tunnel);
	__u8 macs[2][ETH_ALEN] = {};

	if (!(skb->protocol == ETH_IPV4 ? write_too_big4(skb, mtu) : write_too_big6(skb, mtu)) ||
	    bpf_skb_load_bytes(skb, 0, macs, sizeof(macs)) || bpf_skb_store_bytes(skb, 0, macs[1], ETH_ALEN, 0) ||
	    bpf_skb_store_bytes(skb, ETH_ALEN, macs[0], ETH_ALEN, 0))
		return DROP;
	return bpf_redirect(settings.link, 0);
}
