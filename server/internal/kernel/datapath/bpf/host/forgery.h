// Until the fleet has a key, a gate believes what is tunnelled from a member's address, and any user of a
// member can send UDP from that. So each member keeps such datagrams in. No real one comes from a socket: the
// datapath makes each out of a packet that has arrived. Sockets send only signals, which are signed.
#pragma once

#include "../packet/tunnel.h"

#define IP_OFFSET_BITS 0x1fff

// is_forged_tunnel is for a packet that is leaving by any kind of link.
INLINE bool is_forged_tunnel(struct __sk_buff *skb)
{
	struct iphdr ip;
	struct udphdr udp;
	__u8 first;

	if (skb->ingress_ifindex == skb->ifindex || skb->protocol != ETH_IPV4 ||
	    bpf_skb_load_bytes_relative(skb, 0, &ip, sizeof(ip), BPF_HDR_START_NET) || ip.protocol != IPPROTO_UDP ||
	    ip.saddr != bpf_htonl(settings.addr))
		return false;
	// A first fragment counts, since a router may put the datagram together again.
	__u32 data = ip.ihl * 4 + sizeof(udp);
	if (ip.frag_off & bpf_htons(IP_OFFSET_BITS) || bpf_skb_load_bytes_relative(skb, ip.ihl * 4, &udp, sizeof(udp), BPF_HDR_START_NET) ||
	    udp.dest != bpf_htons(TUNNEL_PORT))
		return false;
	// A batch could hide one behind a harmless first datagram.
	if (skb->gso_size)
		return true;
	// A big datagram's data lies in pages, where only the frame's offsets reach. Such a frame has no padding.
	return (bpf_skb_load_bytes_relative(skb, data, &first, 1, BPF_HDR_START_NET) &&
		bpf_skb_load_bytes(skb, skb->len - bpf_ntohs(ip.tot_len) + data, &first, 1)) || is_tunnel_version(first);
}

// is_forged_elsewhere is for the host's other links, to which any user may bind a socket.
// Real tunnelled packets may cross one that lies beneath the datapath's.
INLINE bool is_forged_elsewhere(struct __sk_buff *skb) { return !skb->ingress_ifindex && is_forged_tunnel(skb); }
