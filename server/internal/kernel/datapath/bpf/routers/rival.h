// Under keepalived, a master that hears no peer may have a rival that only the router can reach.
// It sends WHO_SERVES to a VIP by way of the router. That comes back if the router sends clients here.
#pragma once

#include "../liveness/signal.h"

#define AF_INET 2

// A VIP may be this host's own, or on its subnet, so no route would lead to the router.
INLINE int send_by_router(__u32 addr)
{
	struct bpf_redir_neigh router = {.nh_family = AF_INET, .ipv4_nh = bpf_htonl(addr)};
	return bpf_redirect_neigh(settings.link, &router, sizeof(router), 0);
}

// ask_by_router takes a question, whose time is the router and the VIP.
INLINE int ask_by_router(struct __sk_buff *skb, struct signal *s)
{
	return write_signal(skb, s, WHO_SERVES, bpf_htonl(s->who_serves.vip)) ? send_by_router(s->who_serves.router) : DROP;
}

// read_question is for a packet to a VIP.
INLINE bool read_question(struct __sk_buff *skb, struct signal *s)
{
	return skb->protocol == ETH_IPV4 && !bpf_skb_load_bytes(skb, ETH_HLEN, s, sizeof(*s)) && s->kind == WHO_SERVES && is_authentic(s);
}

// One word: until when, since boot, this host leaves the VIPs to its rival. It runs out, so no daemon need end it.
struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, __u64);
} yielding SEC(".maps");

#define ARP_SENDER 14 // the offset of its IPv4 address
#define NEIGHBOUR_ADVERTISEMENT 136

// claims_vip reports whether a frame tells the subnet that a VIP is here.
INLINE bool claims_vip(struct __sk_buff *skb)
{
	struct network n = {};
	struct {
		__u8 type, rest[7];
		union address target;
	} advertisement = {};
	__be32 sender = 0;

	if (skb->protocol == bpf_htons(ETH_P_ARP)) {
		bpf_skb_load_bytes(skb, ETH_HLEN + ARP_SENDER, &sender, sizeof(sender));
		union address from = mapped(sender);
		return is_steered(&from);
	}
	if (!read_network(skb, ETH_HLEN, skb->protocol, &n) || !is_neighbour_discovery(skb, &n))
		return false;
	// A router learns from the source of a solicitation too.
	return is_steered(&n.src) || (!bpf_skb_load_bytes(skb, n.payload, &advertisement, sizeof(advertisement)) &&
				  advertisement.type == NEIGHBOUR_ADVERTISEMENT && is_steered(&advertisement.target));
}

INLINE bool yields(void)
{
	__u32 only = 0;
	__u64 *word = bpf_map_lookup_elem(&yielding, &only), until = word ? READ_ONCE(*word) : 0;
	return until && bpf_ktime_get_boot_ns() < until;
}
