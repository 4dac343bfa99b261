// A leap of some node's clock puts off every reset until the agent has read the store (lease.h). A dead
// gateway's client may not try again for a minute. So the gate keeps those resets, and a heartbeat sends them.
// That is as if the client's packet had been slow: there must still be no socket, and every fence holds.
#pragma once

#include "../liveness/lease.h"
#include "../handoff/ended.h"
#include "../handoff/probes.h"
#include "successor.h"

#define RESET_KEPT_FOR (2000 * MILLISECOND)
#define HOP_COSTS_MS 60 // so that none is passed round for long
#define LAST_TURN 1 // a word of its header that a reset does not use

struct {
	__uint(type, BPF_MAP_TYPE_QUEUE);
	__uint(max_entries, 1 << 16); // what the agent can add between two heartbeats: see waiters.h
	__type(value, struct kept_probe);
} kept_resets SEC(".maps");

INLINE void queue_reset(const struct flow *flow, __be32 seq, __u64 life)
{
	struct kept_probe kept = {
		.flow = *flow,
		.header.tcp = {.src = flow->service_port, .dst = flow->client_port, .seq = seq, .offset = sizeof(struct tcp_header) / 4 << 4, .flags = TCP_RST},
		.until = bpf_ktime_get_boot_ns() + life,
	};
	bpf_map_push_elem(&kept_resets, &kept, BPF_EXIST);
}

INLINE bool had_proof_lately(void)
{
	struct lease *l = own_lease();
	return l && bpf_ktime_get_boot_ns() < READ_ONCE(l->resets_until) + RESET_KEPT_FOR;
}

// keep_reset takes a bare reset that was unproven, and keeps it if only a leap, or a slow store, was in its way.
INLINE void keep_reset(const struct flow *flow, const struct tcp_header *tcp, route_t bucket)
{
	if (had_proof_lately() && knows_every_tuple(bucket))
		queue_reset(flow, tcp->seq, RESET_KEPT_FOR);
}

// plan_reset has a clone of a heartbeat come back for the next one.
INLINE void plan_reset(struct __sk_buff *skb)
{
	struct lease *l = own_lease();
	struct kept_probe kept = {};
	if (l && may_reset(l, bpf_ktime_get_boot_ns()) && !bpf_map_peek_elem(&kept_resets, &kept))
		spin_off(skb, MARK_RESET);
}

// A passed_reset follows a tunnel's header in place of a packet. A gate of an earlier build drops it as malformed.
struct passed_reset {
	__u32 zero;
	__be32 seq;
	struct flow flow;
	__be32 milliseconds; // for which it is still to be kept
};

// pass_reset turns a clone of a heartbeat into that. Only a bucket's owner can know that a tuple has no socket.
INLINE int pass_reset(struct __sk_buff *skb, const struct kept_probe *kept, __u64 left, __u32 owner)
{
	struct passed_reset r = {.seq = kept->header.tcp.seq, .flow = kept->flow, .milliseconds = bpf_htonl(left / MILLISECOND)};
	struct tunnel t = {};
	if (!is_tunnelled(skb, &t))
		return DROP;
	t.version = TUNNEL_VERSION;
	t.hops = 1; // it keeps no lease alive
	t.ip.tot_len = bpf_htons(sizeof(t) + sizeof(r));
	t.udp.len = bpf_htons(sizeof(t) + sizeof(r) - sizeof(t.ip));
	bpf_skb_change_tail(skb, INNER_OFFSET + sizeof(r), 0);
	if (bpf_skb_store_bytes(skb, INNER_OFFSET, &r, sizeof(r), 0) || !address_to(skb, &t, owner, 0, SLOT_COPY))
		return DROP;
	return send_out(t.ip.daddr);
}

// take_reset reports whether a member's tunnelled frame was a passed_reset. It is kept like one of this gate's own.
INLINE bool take_reset(struct __sk_buff *skb)
{
	struct passed_reset r = {};
	if (bpf_skb_load_bytes(skb, INNER_OFFSET, &r, sizeof(r)) || r.zero || !r.milliseconds || bpf_ntohl(r.milliseconds) > RESET_KEPT_FOR / MILLISECOND)
		return false;
	if (bpf_ntohl(r.milliseconds) > HOP_COSTS_MS) {
		queue_reset(&r.flow, r.seq, (bpf_ntohl(r.milliseconds) - HOP_COSTS_MS) * MILLISECOND);
		plan_reset(skb);
	}
	return true;
}

STEP send_kept_reset(struct __sk_buff *skb)
{
	struct kept_probe kept = {};
	if (bpf_map_pop_elem(&kept_resets, &kept))
		return DROP;
	__s64 left = kept.until - bpf_ktime_get_boot_ns();
	route_t bucket = bucket_route(flow_hash(&kept.flow));
	if (left > 0 && route_kind(bucket) == IN_HANDOFF && !knows_every_tuple(bucket)) {
		// It goes to the back. Once the whole queue has come round, the next heartbeat goes on.
		__u32 turn = (bpf_ktime_get_boot_ns() >> 27) + 1, last_turn = kept.header.timestamps[LAST_TURN];
		kept.header.timestamps[LAST_TURN] = turn;
		bpf_map_push_elem(&kept_resets, &kept, BPF_EXIST);
		if (turn != last_turn)
			plan_reset(skb);
		return DROP;
	}
	kept.header.timestamps[LAST_TURN] = 0;
	plan_reset(skb);
	if (left < (__s64)MILLISECOND)
		return DROP;
	if (route_kind(bucket) == FORWARD || route_kind(bucket) == CEDED)
		return pass_reset(skb, &kept, left, route_peer(bucket));
	// The route comes before the socket, as for a client's packet. The fences may be much later, after a wait for a neighbour.
	if (!knows_every_tuple(bucket) || trie_find(&flows, kept.flow) || ended_at(&kept.flow, bpf_ntohl(kept.header.tcp.seq)))
		return DROP;
	__u32 state = socket_state(skb, &kept.flow, is_mapped(&kept.flow.service) ? ETH_IPV4 : ETH_IPV6);
	return state == BPF_TCP_CLOSE || state == BPF_TCP_LISTEN ? send_segment(skb, &kept.flow, &kept.header) : DROP;
}
