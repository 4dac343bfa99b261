// Under keepalived, a master that hears no peer may have a rival that only the router can reach.
// It sends WHO_SERVES to a VIP by way of the router. That comes back if the router sends clients here.
#pragma once

#include "signal.h"

#define AF_INET 2

// ask_by_router takes the daemon's question, whose time is the router and the VIP.
// The VIP may be this host's own, or on its subnet, so no route would lead to the router.
INLINE int ask_by_router(struct __sk_buff *skb, struct signal *s)
{
	struct bpf_redir_neigh router = {.nh_family = AF_INET, .ipv4_nh = bpf_htonl(s->time >> 32)};
	if (!write_signal(skb, s, WHO_SERVES, bpf_htonl(s->time)))
		return DROP;
	return bpf_redirect_neigh(settings.link, &router, sizeof(router), 0);
}

// is_own_question is for a packet to a VIP.
INLINE bool is_own_question(struct __sk_buff *skb)
{
	struct signal s = {};
	return skb->protocol == ETH_IPV4 && !bpf_skb_load_bytes(skb, ETH_HLEN, &s, sizeof(s)) && s.kind == WHO_SERVES &&
	       s.ip.saddr == bpf_htonl(settings.addr) && is_authentic(&s);
}
