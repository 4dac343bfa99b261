// A gateway that has a successor, and no agent, cannot tell whether a half-open socket's client has since
// connected there. So a repeat that it keeps in goes round, behind a signal: a front sends it to the
// bucket's owner, which passes it back to its holder unless it has heard of that tuple. Only then does it leave.
// A straggler's goes the same way after a doubt, and the owner passes it back if it forwards that tuple to the asker.
// It does not forward a half-open tuple until every holder has answered.
#pragma once

#include "half_open.h"
#include "../failover/side_copies.h"

#define DETOUR_AFTER (2000 * MILLISECOND) // an agent has usually settled it by then
#define DETOUR_HOPS 8
#define CARRIED (ETH_HLEN + sizeof(struct signal))

// may_detour is for a repeat that is kept in.
INLINE bool may_detour(__u64 hash)
{
	__u64 now = bpf_ktime_get_boot_ns();
	struct lease *l = own_lease();
	struct syn *s = syn_place(hash);
	if (s && s->tag == (__u32)hash && READ_ONCE(s->acked))
		return false; // its client has spoken
	// The agent's proof settles nothing about a bucket that has left.
	route_t bucket = bucket_route(hash);
	if (!l || (may_reset(l, now) && route_kind(bucket) != FORWARD && route_kind(bucket) != CEDED))
		return false;
	return now < READ_ONCE(l->until) && last_time(HEARTBEAT_CAME) > last_time(DOUBTED) + DETOUR_AFTER;
}

// begin_detour takes a spun-off repeat.
STEP begin_detour(struct __sk_buff *skb)
{
	struct news *n = own_news();
	struct flow flow = {};
	struct tcp_header tcp = {};
	struct tunnel t = {};
	bool has_data = false;

	if (!n || parse_outbound(skb, ETH_HLEN, &flow, &tcp, &has_data) != STEERED ||
	    !encapsulate_in(skb, &t, 0, sizeof(struct signal)) || !write_frame(skb, &t))
		return DROP;
	struct signal s = {.ip = t.ip, .udp = t.udp, .detour.hash = flow_hash(&flow)};
	return send_signal(skb, &s, ASK, READ_ONCE(n->front));
}

// follow_detour takes an authentic REPEAT.
INLINE int follow_detour(struct __sk_buff *skb, struct signal *s)
{
	struct network n = {};
	struct tcp_header tcp = {};
	__u8 first = 0;

	bpf_skb_load_bytes(skb, CARRIED, &first, 1);
	__be16 type = first >> 4 == 6 ? ETH_IPV6 : ETH_IPV4;
	if (!read_network(skb, CARRIED, type, &n) || n.flaw || n.protocol != IPPROTO_TCP ||
	    bpf_skb_load_bytes(skb, n.payload, &tcp, sizeof(tcp)) || !(tcp.flags & TCP_SYN))
		return DROP;
	struct flow flow = flow_of(n.dst, tcp.dst, n.src, tcp.src);
	__u64 hash = flow_hash(&flow);
	struct syn *syn = syn_place(hash);
	route_t route = bucket_route(hash);
	if (hash != s->detour.hash || !syn)
		return DROP;

	__u32 state = socket_state(skb, &flow, type);
	if (s->detour.asker == settings.addr) {
		const __s32 extra = sizeof(struct signal) - sizeof(struct tunnel);
		if (state != BPF_TCP_NEW_SYN_RECV || bpf_skb_adjust_room(skb, -extra, BPF_ADJ_ROOM_MAC, 0) || !decapsulate(skb, type))
			return DROP;
		return bpf_redirect_neigh(settings.link, NULL, 0, 0); // through the fence, where it passes for a cookie
	}
	route_t *own = trie_find(&flows, flow);
	if (own)
		route = READ_ONCE(*own);
	bool is_askers = own && route_kind(route) == FORWARD && route_peer(route) == s->detour.asker; // its agent listed it, and then stopped
	bool is_unheard_of = !own && has_holder(route) && (state == BPF_TCP_LISTEN || state == BPF_TCP_CLOSE) && syn->tag != (__u32)hash;
	if (is_unheard_of && route_peer(route) == s->detour.asker && holder_at(hash & settings.bucket_mask, route, 1))
		return DROP; // another holder may have its client
	if (!(is_askers || is_unheard_of) || ++s->detour.hops > DETOUR_HOPS)
		return DROP;
	return send_signal(skb, s, REPEAT, bpf_htonl(route_peer(route)));
}
